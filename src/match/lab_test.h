// Two sites whose probes see exactly what a test says, sliced by the probe's own code.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "batch/slicer.h"
#include "match/matcher.h"

namespace sojourn::match::lab {

/// A test's times count from this second.
inline constexpr Second start = 1'767'225'600;
/// Every probe has a batch for each of these slots.
inline constexpr SlotRange slots{first_slot_of(start - 30), first_slot_of(start + 20)};

/// A packet from site a to site b. Two with the same members have identical bytes.
struct Bytes {
  uint64_t id = 0;
  uint16_t src_port = 1000;
  uint16_t dst_port = 443;
  uint16_t check = 0;
  bool backwards = false;
  bool watch_only = false;
  uint8_t host = 1;  ///< At site a.
  uint8_t dscp = 0;
  uint8_t server = 1;  ///< The host at site b.
  uint8_t hop_limit = 64;
  uint16_t numbers = 0;  ///< TCP's, which are no part of its core.

  [[nodiscard]] uint64_t digest() const {
    const uint64_t mixed = (id + 1) * 0x9e3779b97f4a7c15;
    return (mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9 ^ uint64_t { numbers } << (64 - packet::portable_bits);
  }
};

/// Sums of rows.
struct Sum {
  Counts counts;                   ///< Up to `repeats`.
  Counts details;                  ///< The members after it.
  std::vector<int32_t> delays_us;  ///< In order.
  std::vector<Cause> causes;       ///< In order, each once.

  void add(const Entry& entry, const Tally& tally) {
    for (const auto count :
         {&Counts::delivered, &Counts::lost, &Counts::unknown, &Counts::pending, &Counts::duplicates, &Counts::repeats})
      counts.*count += tally.counts.*count;
    for (const auto count : {&Counts::unseen, &Counts::missed, &Counts::fragments, &Counts::lost_fragments})
      details.*count += tally.counts.*count;
    std::copy_n(entry.delays_us.begin() + tally.first_delay, tally.timed, std::back_inserter(delays_us));
    std::ranges::sort(delays_us);
    std::ranges::copy(entry.circumstances.at(tally.circumstances).unknown_because, std::back_inserter(causes));
    std::ranges::sort(causes);
    causes.erase(std::unique(causes.begin(), causes.end()), causes.end());
  }
};

class Lab {
 public:
  /// A name is its site, then e for an edge or h for a hand-off, then anything. Sites other than a and b are on the
  /// way. What follows a hyphen is the value of each of `keys`, such as "carrier". Clocks are perfect.
  explicit Lab(const std::vector<std::string>& probes = {"ah", "bh"}, uint32_t one_in = 1,
               const std::vector<std::string>& keys = {}) {
    std::set<char> hubs;
    for (const std::string& name : probes) {
      if (name[0] > 'b') hubs.insert(name[0]);
    }
    std::string text = fmt::format("[sampling]\none_in = {}\n", one_in);
    std::string via;
    for (const char hub : hubs) {
      text += fmt::format("[[site]]\nname = '{}'\nprefixes = ['10.{}.0.0/16']\n", hub, int{hub});
      via += fmt::format("'{}',", hub);
    }
    text += "[[site]]\nname = 'a'\nprefixes = ['10.1.0.0/16']\n[[site]]\nname = 'b'\nprefixes = ['10.2.0.0/16']\n";
    if (!via.empty()) text += fmt::format("via = [{}]\n", via);
    for (const std::string& name : probes) {
      text += fmt::format("[[probe]]\nname = '{}'\nsite = '{}'\nposition = '{}'\n", name, name[0],
                          name[1] == 'e' ? "edge" : "handoff");
      text += "clock = { source = 'declared', max_error_us = 25 }\n";
      if (const size_t hyphen = name.find('-'); hyphen != std::string::npos) {
        for (const std::string& key : keys) text += fmt::format("{} = '{}'\n", key, name.substr(hyphen + 1));
      }
    }
    network = or_throw(config::parse_network(text, "lab.toml"));
  }

  void see(const std::string& probe, Nanos time, const Bytes& bytes) {
    const Nanos stamp = std::chrono::seconds(start) + time;
    FlowKey flow{or_throw(parse_address("10.1.0.1")), or_throw(parse_address("10.2.0.1")), bytes.src_port,
                 bytes.dst_port, 6};
    flow.src.back() = bytes.host;
    flow.dst.back() = bytes.server;
    flow.dscp = bytes.dscp;
    if (bytes.backwards) std::swap(flow.src, flow.dst);
    const bool outbound = (probe[0] == 'a') != bytes.backwards;
    const bool watched = bytes.dst_port == watched_port;
    samples_[{config::id_of(probe), slot_at(stamp)}].push_back(
        {stamp, bytes.digest() ^ packet::flow_mark(flow), flow, bytes.check, config::id_of(probe[0] == 'a' ? "b" : "a"),
         outbound ? packet::Direction::outbound : packet::Direction::inbound,
         static_cast<uint8_t>(watched ? 0 : std::countr_zero(network->one_in)), bytes.watch_only, bytes.hop_limit});
    if (probe[0] <= 'b') return;
    packet::Sample& passing = samples_[{config::id_of(probe), slot_at(stamp)}].back();
    passing.direction = packet::Direction::through;
    passing.peer =
        packet::peer_between(config::id_of(bytes.backwards ? "b" : "a"), config::id_of(bytes.backwards ? "a" : "b"));
  }

  void cross(Nanos time, Nanos delay, const Bytes& bytes) {
    see(bytes.backwards ? "bh" : "ah", time, bytes);
    see(bytes.backwards ? "ah" : "bh", time + delay, bytes);
  }

  /// 100 distinct packets a second from ah to bh for the first 8 seconds, which take 20 to 21 ms.
  void add_background(bool backwards = false) {
    for (uint64_t n = 0; n < 800; ++n) {
      cross(n * 10ms + 3ms, 20ms + n % 11 * 100us, {.id = 1'000'000 + n, .src_port = 9, .backwards = backwards});
    }
  }

  /// Changes a probe's batches once they are made.
  void tamper(const std::string& probe, std::function<void(batch::Batch&)> change) {
    changes_.emplace(config::id_of(probe), std::move(change));
  }

  void blind(const std::string& probe, Nanos from, Nanos until, Reason reason = Reason::capture_drops) {
    tamper(probe, [=](batch::Batch& batch) {
      const Nanos begin = start_of(batch.header.slot) - std::chrono::seconds(start);
      if (until <= begin || from >= begin + slot_length) return;
      batch.header.unhealthy.push_back({static_cast<uint32_t>(std::max(from - begin, 0ns) / 1us),
                                        static_cast<uint32_t>(std::min(until - begin, slot_length) / 1us), reason});
    });
  }

  /// In order of slot.
  [[nodiscard]] std::vector<batch::Batch> batches() const {
    std::vector<batch::Batch> batches;
    std::map<config::ProbeId, batch::Slicer> slicers;
    for (Slot slot = slots.begin; slot < slots.end; ++slot) {
      for (const config::Probe& probe : network->probes) {
        batch::Batch& batch = batches.emplace_back();
        batch.header = {.probe = probe.id,
                        .site = probe.site,
                        .slot = slot,
                        .one_in_log2 = static_cast<uint8_t>(std::countr_zero(network->one_in)),
                        .clock = {.start = start_of(slot), .axis_error = 25us, .anchor = batch::Anchor{.error = 25us}}};
        const auto seen = samples_.find({probe.id, slot});
        slicers[probe.id].fill(batch, seen == samples_.end() ? std::span<const packet::Sample>() : seen->second,
                               SIZE_MAX);
        for (auto [change, end] = changes_.equal_range(probe.id); change != end; ++change) change->second(batch);
      }
    }
    return batches;
  }

  [[nodiscard]] Matcher matcher() const {
    Matcher matcher(network);
    for (const batch::Batch& batch : batches()) matcher.add(batch);
    return matcher;
  }

  /// The verdict from a to b on one segment.
  static Verdict judge(Matcher& matcher, Second second, Segment segment = Segment::wan) {
    return matcher.judge(lane(), start + second, segment_bit(direction(), segment)).verdicts.at(direction());
  }

  /// Over the seconds from `first` up to `end`: the path rows, or the rows of one source port.
  [[nodiscard]] Sum sum(Segment segment = Segment::wan, std::optional<uint16_t> src_port = {}, Second first = -1,
                        Second end = 12) const {
    Matcher whole = matcher();
    Sum sum;
    for (Second second = first; second < end; ++second) {
      const Verdict verdict = judge(whole, second, segment);
      for (const Entry& entry : verdict.segments.at(0).entries) {
        if (!src_port) sum.add(entry, entry.path);
        for (const Tally& tally : entry.flows) {
          if (verdict.flows.at(tally.flow).src_port == src_port) sum.add(entry, tally);
        }
      }
    }
    return sum;
  }
  [[nodiscard]] Sum flow(uint16_t src_port = Bytes().src_port) const { return sum(Segment::wan, src_port); }

  static config::Lane lane() { return config::Lane::between(config::id_of("a"), config::id_of("b")); }
  static int direction() { return lane().low == config::id_of("a") ? 0 : 1; }

  static constexpr uint16_t watched_port = 7001;
  config::NetworkPtr network;

 private:
  std::map<std::pair<config::ProbeId, Slot>, std::vector<packet::Sample>> samples_;
  std::multimap<config::ProbeId, std::function<void(batch::Batch&)>> changes_;
};

inline Sum path_rows(Matcher& matcher, Second second, Segment segment) {
  Sum sum;
  const Verdict verdict = Lab::judge(matcher, second, segment);
  for (const Entry& entry : verdict.segments.at(0).entries) sum.add(entry, entry.path);
  return sum;
}

/// The most packets that can have been sent.
inline uint32_t most_sent(const Counts& counts) { return counts.sent() + counts.repeats; }

/// Whether each of `found` is within rounding of a different one of `truth`. Both are in order.
inline bool among(const std::vector<int32_t>& found, const std::vector<int32_t>& truth) {
  auto next = truth.begin();
  return std::ranges::all_of(found, [&](int32_t delay) {
    next = std::lower_bound(next, truth.end(), delay - 1);
    if (next == truth.end()) return false;
    return *next++ <= delay + 1;
  });
}

/// Decodes, changes and encodes each slice of a batch.
inline void edit_slices(batch::Batch& batch, const std::function<void(batch::Slice&)>& edit) {
  for (batch::EncodedSlice& encoded : batch.slices) {
    batch::Slice slice;
    or_throw(batch::decode_slice(encoded.bytes.view(), slice));
    edit(slice);
    encoded.bytes = batch::encode_slice(slice);
  }
}

}  // namespace sojourn::match::lab

namespace sojourn::match {

inline void PrintTo(const Counts& counts, std::ostream* out) {
  *out << fmt::format("{} delivered, {} lost, {} unknown, {} pending, {} duplicates, {} repeats", counts.delivered,
                      counts.lost, counts.unknown, counts.pending, counts.duplicates, counts.repeats);
}
inline void PrintTo(const Cause& cause, std::ostream* out) { *out << name_of(cause.reason) << " at " << cause.probe; }

}  // namespace sojourn::match
