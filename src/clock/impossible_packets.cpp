#include "clock/impossible_packets.h"

#include <algorithm>

#include "clock/steadiness.h"

namespace sojourn::clock {
namespace {

/// For each of `leads`, whether one of `back` that passed over `margin` earlier makes its round trip negative. Both are
/// in order of time.
std::vector<bool> contradicted_from_before(std::span<const Lowest> leads, std::span<const Lowest> back, double drift,
                                           Us margin) {
  std::vector<bool> contradicted;
  contradicted.reserve(leads.size());
  Us tightest = unbounded;  // Less the drift up to its time.
  for (const Lowest& one : leads) {
    for (; !back.empty() && back.front().time < one.time - margin; back = back.subspan(1))
      tightest = std::min(tightest, back.front().lead - drift * back.front().time);
    contradicted.push_back(one.lead + tightest + drift * one.time < 0);
  }
  return contradicted;
}

}  // namespace

Us movement_shown_by_impossible_packets(const Leg& leg, const Leg& back, double drift, Span used, Us briefest) {
  constexpr size_t most_neighbours = 16;
  if (leg.limits.empty() || back.limits.empty()) return 0;
  const Us shortfall = -least_lead(leg.limits) - least_lead(back.limits);
  if (shortfall <= 0) return 0;
  const Course own(leg);
  const Course other(back);
  const std::span leads(own.leads);
  // A step that lasts contradicts only one side, and is left to the search for steps. But the packets that are under
  // way across a WAN as it is made seem to lie on both.
  const Us margin = leg.is_hop ? 0 : longest_overlap + shortfall;
  const std::vector<bool> before = contradicted_from_before(leads, other.leads, drift, margin);
  const std::vector<bool> after = contradicted_from_before(own.mirrored, other.mirrored, drift, margin);
  const auto is_impossible = [&](size_t i) { return before[i] && after[leads.size() - 1 - i]; };

  Us movement = 0;
  for (size_t first = 0, end = 0; first < leads.size(); first = end + 1) {
    for (end = first; end < leads.size() && is_impossible(end);) ++end;
    if (end == first) continue;
    const Span hidden{first > 0 ? leads[first - 1].time : -unbounded, end < leads.size() ? leads[end].time : unbounded};
    if (hidden.width() < briefest || hidden.high < used.low || hidden.low > used.high) continue;
    // The step also hid the packets' own waits. The slowest of their neighbours stands for those.
    const size_t from = first - std::min(first, most_neighbours);
    const auto around = leads.subspan(from, std::min(leads.size(), end + most_neighbours) - from);
    const Us fastest = std::ranges::min(leads.subspan(first, end - first), {}, &Lowest::lead).lead;
    movement = std::max(movement, std::ranges::max(around, {}, &Lowest::lead).lead - fastest);
  }
  return movement;
}

}  // namespace sojourn::clock
