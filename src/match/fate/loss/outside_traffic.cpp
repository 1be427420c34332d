#include "match/fate/loss/outside_traffic.h"

#include <numeric>

#include "match/fate/loss/suspects.h"
#include "packet/local_end.h"

namespace sojourn::match {
namespace {

/// So many samples may stand for no more frames than themselves, by chance or because they are one heartbeat.
constexpr uint64_t lucky_samples = 24;
constexpr int untagged_bits = 16;
/// Made-up ends measure the chance of a hit. Steps of the golden ratio spread them evenly.
constexpr uint32_t decoys = 256;
constexpr uint32_t decoy_step = 0x9e3779b1;
/// One flow's packets share their luck, so hits vary more than a count of independent ones.
constexpr double room_for_shared_luck = 1.25;

/// At most.
uint64_t frames_with(const batch::OutsideTraffic& traffic, uint32_t end, bool is_tag, bool& is_named) {
  const int unknown_bits = is_tag ? untagged_bits : 0;
  const uint32_t least = std::max<uint32_t>(end >> unknown_bits << unknown_bits, packet::hidden_end + 1);
  const auto named = std::ranges::lower_bound(traffic.ends, least, {}, &batch::OutsideTraffic::End::hash);
  if (named == traffic.ends.end()) return traffic.may_hold(least) ? traffic.unnamed_frames : 0;
  if (named->hash >> unknown_bits != end >> unknown_bits) return 0;
  is_named = true;
  return named->frames;
}

/// Leaves out the named ends below `least`.
uint64_t frames_of(const batch::OutsideTraffic& traffic, uint32_t least = 0) {
  uint64_t frames = traffic.unnamed_frames;
  for (const batch::OutsideTraffic::End end : traffic.ends) frames += end.hash >= least ? end.frames : 0;
  return frames;
}

/// Local traffic can be a lane's only where that has reached the far site, so it never explains an outage.
bool may_be_local(Window& window, std::span<const Packet> packets, const Outside& outside,
                  const Outside::MayWork& may_work) {
  const Stage stage = window.to;
  if (stage < 2 || (stage == 2 && window.route.stages[3] != 0)) return false;
  if (stage == 3 && window.route.stages[2] != 0) {
    return window.require(2) && std::ranges::any_of(packets, [&](const Packet& packet) {
             return packet.fate == Fate::missing &&
                    (!packet.group->within(2, window.slots).empty() || !window.blindness(2, window.slots).empty());
           });
  }
  const SlotRange due{window.own_slots.begin, std::min(window.own_slots.end + 2, window.slots.end)};
  return records_in(window.route.track->blocks(stage, due)) > 0 || (may_work && may_work(outside, due));
}

}  // namespace

Ends::Ends(const FlowKey& flow)
    : server(end_of(flow, packet::Side::destination)),
      client(end_of(flow, packet::Side::source)),
      service(flow.dst_port == 0 ? 0 : packet::one_way_end(flow)),
      may_answer(flow.src_port < flow.dst_port) {}

Ends::Ends(const Account& account) : Ends(account.flow) {
  if (account.has_addresses) return;
  server = client = account.server << untagged_bits;
  may_answer = is_tag = true;
}

Outside::Outside(const Window& window, Stage stage, SlotRange slots)
    : range_(slots), slots_(range_.end - range_.begin) {
  const auto has_frames = [](const batch::OutsideTraffic& some) {
    return !some.ends.empty() || some.unnamed_frames > 0;
  };
  for_each_node(window.route.stages[stage], [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches(range_)) {
      if (!has_frames(held.header->outside) && !has_frames(held.header->outside_answers)) continue;
      slots_[held.slot - range_.begin].emplace_back(node, held.header.get());
      nodes_ |= only(node);
    }
  });
}

Outside Outside::at_far_stage(Window& window, std::span<const Packet> packets, const MayWork& may_work) {
  Outside outside(window, window.to);
  outside.counts_local_ = outside.nodes_ != 0 && may_be_local(window, packets, outside, may_work);
  return outside;
}

Heard Outside::gather(SlotRange slots, auto frames_in) const {
  Heard heard;
  std::array<uint64_t, slots_per_second> last{};
  for (Slot slot = std::max(slots.begin, range_.begin); slot < std::min(slots.end, range_.end); ++slot) {
    uint64_t sum = 0;
    for (const auto& [node, header] : slots_[slot - range_.begin]) {
      const uint64_t frames = frames_in(*header, heard.is_named);
      heard.nodes |= frames > 0 ? only(node) : 0;
      sum += frames;
    }
    heard.frames += sum;
    heard.busiest_slot = std::max(heard.busiest_slot, sum);
    last[(slot - range_.begin) % slots_per_second] = sum;
    heard.busiest_second = std::max(heard.busiest_second, std::reduce(last.begin(), last.end()));
    heard.slots += sum > 0 ? 1 : 0;
  }
  return heard;
}

Heard Outside::at(const Ends& ends, SlotRange slots) const {
  return gather(slots, [&](const batch::Header& header, bool& is_named) {
    const auto local = [&](uint32_t end) { return frames_with(header.outside_answers, end, false, is_named); };
    return frames_with(header.outside, ends.server, ends.is_tag, is_named) +
           (ends.is_tag ? 0 : frames_with(header.outside, ends.client, false, is_named)) +
           (ends.may_answer ? frames_with(header.outside_answers, ends.server, ends.is_tag, is_named) : 0) +
           std::max(counts_local_ ? local(packet::local_end(ends.server)) : 0,
                    one_way_services_.contains(ends.service) ? local(ends.service) : 0);
  });
}

uint64_t Outside::local_frames(uint32_t end, SlotRange slots) const {
  const auto frames_in = [&](const batch::Header& header, bool& is_named) {
    return frames_with(header.outside_answers, end, false, is_named);
  };
  const Heard heard = gather(slots, frames_in);
  return heard.is_named ? heard.frames : 0;
}

Heard Outside::encrypted(SlotRange slots) const {
  return gather(slots, [](const batch::Header& header, bool& /*is_named*/) {
    return header.outside.names(packet::hidden_end) ? header.outside.ends.front().frames : 0;
  });
}

Heard Outside::all(SlotRange slots) const {
  return gather(slots, [](const batch::Header& header, bool& /*is_named*/) {
    return frames_of(header.outside) + frames_of(header.outside_answers, packet::last_local_end + 1);
  });
}

double Outside::chance(const Ends& like, SlotRange slots) const {
  const auto [known, is_new] = chances_.try_emplace({slots.begin, slots.end, like.may_answer, like.is_tag});
  if (!is_new) return known->second;
  Ends decoy = like;
  for (uint32_t count = 1; count <= decoys; ++count) {
    decoy.server = count * decoy_step;
    decoy.client = decoy.server * decoy_step;
    known->second += at(decoy, slots) ? 1.0 / decoys : 0;
  }
  return known->second;
}

Heard Hearings::add(const Ends& ends, SlotRange slots) {
  Heard heard = outside_.at(ends, slots);
  heard.is_named &= !ends.is_tag;
  heard_ += heard ? 1 : 0;
  named_ += heard.is_named ? 1 : 0;
  if (!heard.is_named) unnamed_.push_back({ends, slots, static_cast<bool>(heard)});
  return heard;
}

bool Hearings::beat_chance() const {
  if (heard_ == named_) return false;
  double lucky = 0;
  for (const Question& one : unnamed_) {
    const double chance = one.is_heard ? 0 : outside_.chance(one.ends, one.slots);
    lucky += chance / std::max(1 - chance, 1.0 / decoys);
  }
  return lucky == 0 || is_beyond_chance(heard_ - named_, room_for_shared_luck * lucky, 1e-2);
}

bool Hearings::are_mostly_unheard() const {
  auto could_be_unheard = static_cast<double>(named_ + unnamed_.size());
  const double unheard = could_be_unheard - static_cast<double>(heard_);
  if (heard_ > named_) {
    for (const Question& one : unnamed_) could_be_unheard -= outside_.chance(one.ends, one.slots);
  }
  return like_numbers * (could_be_unheard - unheard) < could_be_unheard && unheard >= more_than_strays;
}

bool can_hide(uint64_t frames, uint64_t samples, unsigned one_in_log2) {
  return frames * like_numbers >= std::max(samples, (samples - std::min(samples, lucky_samples)) << one_in_log2);
}

}  // namespace sojourn::match
