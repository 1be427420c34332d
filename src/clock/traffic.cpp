#include "clock/traffic.h"

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <tuple>

#include "clock/floors.h"

namespace sojourn::clock {
namespace {

constexpr int bin_shift = 13;
constexpr uint32_t bins_per_slot = 32;

struct Bin {
  Us lead;
  const Crossing* crossing;
};

uint32_t bin_of(const Crossing& crossing) { return std::min(crossing.sent.offset_us >> bin_shift, bins_per_slot - 1); }

/// One pair's crossings, in a bin for each 8 ms. Most bins stay empty, so only a bit says which are in use.
struct PairBins {
  std::unique_ptr<std::array<Bin, bins_per_slot>[]> bins;  // NOLINT(*-avoid-c-arrays): left uninitialised.
  std::vector<uint32_t> used;                              // Both by slot.
  size_t count = 0;
  Span departures;
  Span arrivals;
  Span leads;
  Bin first{unbounded, nullptr};  ///< To arrive.
  Us first_arrival = unbounded;
  Bin last{unbounded, nullptr};
  Us last_arrival = -unbounded;

  template <typename Visit>
  void for_each_bin(Visit&& visit) const {
    for (size_t slot = 0; slot < used.size(); ++slot) {
      for (uint32_t left = used[slot]; left != 0; left &= left - 1) visit(bins[slot][std::countr_zero(left)]);
    }
  }

  [[gnu::always_inline]] void add(const Crossing& crossing, size_t slot, Us arrival, Us lead) {
    if (arrival > last_arrival || (arrival == last_arrival && lead > last.lead)) {
      last = {lead, &crossing};
      last_arrival = arrival;
    }
    if (arrival <= first_arrival && (arrival < first_arrival || lead > first.lead)) {
      first = {lead, &crossing};
      first_arrival = arrival;
    }
    const uint32_t index = bin_of(crossing);
    Bin& bin = bins[slot][index];
    if ((used[slot] >> index & 1) == 0) {
      used[slot] |= 1U << index;
      ++count;
      bin = {lead, &crossing};
    } else if (lead < bin.lead || (lead == bin.lead && crossing.sent.offset_us < bin.crossing->sent.offset_us)) {
      bin = {lead, &crossing};
    }
  }
};

inline bool is_timed(std::span<const Timeline> timelines, const Crossing& crossing) {
  return timelines[crossing.from].header(crossing.sent.slot) != nullptr &&
         timelines[crossing.to].header(crossing.received.slot) != nullptr;
}

/// After a sender steps back, its packets share their bins with earlier ones that seem faster. If the traffic ends soon
/// after, the only sign is that all the slow packets arrived after all the fast ones.
bool ends_hidden(std::span<const Timeline> timelines, const PairBins& pair, Us fastest,
                 std::span<const Crossing> crossings) {
  if (pair.last.lead - fastest < 1 << bin_shift) return false;
  bool holds_last = false;
  pair.for_each_bin([&](const Bin& bin) { holds_last |= bin.crossing == pair.last.crossing; });
  if (holds_last) return false;
  Span fast;
  Span slow;
  for (const Crossing& crossing : crossings) {
    if (crossing.from != pair.last.crossing->from || crossing.to != pair.last.crossing->to) continue;
    if (!is_timed(timelines, crossing)) continue;
    Span& arrivals = lead_of(timelines, crossing) < (fastest + pair.last.lead) / 2 ? fast : slow;
    arrivals.include(timelines[crossing.to].reading(crossing.received));
  }
  return fast.high < slow.low;
}

/// Whether a hop's first or last packet lost its bin to a faster one. It may be all that shows a slew.
bool is_hidden_slow_end(std::span<const Timeline> timelines, const PairBins& pair, const Bin& end) {
  const Timeline& from = timelines[end.crossing->from];
  const Timeline& to = timelines[end.crossing->to];
  const auto may_slew_unseen = [](const Timeline& tap) { return !tap.has_anchors() && !tap.is_on_crystal(); };
  const Bin& kept = pair.bins[end.crossing->sent.slot - from.slots().begin][bin_of(*end.crossing)];
  return end.lead - kept.lead > least_step && from.probe().site == to.probe().site &&
         (may_slew_unseen(from) || may_slew_unseen(to));
}

/// How far the second's slowest packet and its fastest stand out from those that one step cannot have moved too.
Us lone_excess(std::span<const Timeline> timelines, Second second, Pair pair, Span leads,
               std::span<const Crossing> crossings) {
  constexpr Us least_excess = 200;
  // After a step back, a tap's late copies of several packets may have earlier stamps than the packets themselves.
  constexpr Us together = longest_overlap;
  const Timeline& from = timelines[pair.first];
  const Timeline& to = timelines[pair.second];
  if (leads.width() < least_excess || from.probe().site != to.probe().site || from.has_anchors() || to.has_anchors())
    return 0;
  std::vector<Lowest> packets;
  for (const Crossing& crossing : crossings) {
    if (Pair(crossing.from, crossing.to) == pair && second_of(crossing.sent.slot) == second &&
        is_timed(timelines, crossing))
      packets.push_back({lead_of(timelines, crossing), from.reading(crossing.sent)});
  }
  const auto [fastest, slowest] =
      std::ranges::minmax(packets, {}, [](const Lowest& one) { return std::pair(one.lead, one.time); });
  // With no others, all of the difference may be a step.
  Span others{slowest.lead, fastest.lead};
  for (const Lowest& one : packets) {
    if (std::abs(one.time - fastest.time) > together) others.low = std::min(others.low, one.lead);
    if (std::abs(one.time - slowest.time) > together) others.high = std::max(others.high, one.lead);
  }
  const Us excess = std::max(others.low - fastest.lead, slowest.lead - others.high);
  return excess < least_excess ? 0 : excess;
}

}  // namespace

Traffic summarise(std::span<const Timeline> timelines, Second second, std::span<const Crossing> crossings,
                  std::span<const Crossing> hops) {
  const size_t nodes = timelines.size();
  std::vector<PairBins> pairs(nodes * nodes);
  for (const bool to_be_timed : {true, false}) {
    for (const Crossing& crossing : to_be_timed ? crossings : hops) {
      const Timeline& from = timelines[crossing.from];
      const Timeline& to = timelines[crossing.to];
      if (!is_timed(timelines, crossing)) continue;
      PairBins& pair = pairs[crossing.from * nodes + crossing.to];
      if (!pair.bins) [[unlikely]] {
        pair.used.resize(from.slots().end - from.slots().begin);
        pair.bins = std::make_unique_for_overwrite<std::array<Bin, bins_per_slot>[]>(pair.used.size());  // NOLINT
      }
      const Us departure = from.reading(crossing.sent);
      const Us arrival = to.reading(crossing.received);
      if (to_be_timed && second_of(crossing.sent.slot) == second) {
        pair.departures.include(departure);
        pair.arrivals.include(arrival);
        pair.leads.include(arrival - departure);
      }
      pair.add(crossing, crossing.sent.slot - from.slots().begin, arrival, arrival - departure);
    }
  }

  Traffic traffic;
  for (size_t i = 0; i < pairs.size(); ++i) {
    const PairBins& pair = pairs[i];
    if (!pair.bins) continue;
    const Pair ends(i / nodes, i % nodes);
    PairTraffic& kept = traffic[ends] = {{}, pair.departures, pair.arrivals, pair.leads};
    kept.lone_excess = lone_excess(timelines, second, ends, pair.leads, crossings);
    kept.fastest.reserve(pair.count + 2);
    if (is_hidden_slow_end(timelines, pair, pair.first)) kept.fastest.push_back(*pair.first.crossing);
    Us fastest = unbounded;
    pair.for_each_bin([&](const Bin& bin) {
      kept.fastest.push_back(*bin.crossing);
      fastest = std::min(fastest, bin.lead);
    });
    if (is_hidden_slow_end(timelines, pair, pair.last) || ends_hidden(timelines, pair, fastest, crossings))
      kept.fastest.push_back(*pair.last.crossing);
  }
  return traffic;
}

}  // namespace sojourn::clock
