#include "clock/solver.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>

#include "clock/hops.h"
#include "clock/timekeeper.h"

namespace sojourn::clock {
namespace {

/// A lane with many crossings within its sites bounds its own hops, and needs few hop samples for its quieter pairs.
size_t hop_depth(std::span<const Timeline> timelines, std::span<const Crossing> crossings) {
  constexpr ptrdiff_t ample = 384;
  constexpr size_t thin_depth = 2;
  const auto within_a_site = [&](const Crossing& crossing) {
    return timelines[crossing.from].probe().site == timelines[crossing.to].probe().site;
  };
  const bool is_bounded =
      std::ranges::count_if(crossings, within_a_site) >= ample && !has_unanswered_slow_hop(timelines, crossings);
  return is_bounded ? thin_depth : batch::most_hop_samples;
}

bool breaks_causality(const config::Network& network, std::span<const Timeline> timelines, const Crossing& crossing) {
  const Timeline& from = timelines[crossing.from];
  const Timeline& to = timelines[crossing.to];
  if (from.header(crossing.sent.slot) == nullptr || to.header(crossing.received.slot) == nullptr) return false;
  const auto sent = from.true_time(crossing.sent);
  const auto received = to.true_time(crossing.received);
  return sent && received && received->high - sent->low < min_delay_between(network, from, to);
}

/// The usual case, which needs no graph: every probe stands alone, and no packet says otherwise.
bool anchors_suffice(const config::Network& network, Second second, std::span<const Timeline> timelines,
                     std::span<const Crossing> crossings) {
  if (!std::ranges::all_of(timelines, &Timeline::stands_alone) || disputed_sources(timelines).any()) return false;
  // A packet that takes this long on the axis cannot contradict anything, which spares nearly all a closer look.
  boost::container::small_vector<int64_t, 16> safe_delays_us;
  for (const Timeline& from : timelines) {
    for (const Timeline& to : timelines) {
      const Us safe = min_delay_between(network, from, to) + from.anchor_stray() + to.anchor_stray();
      safe_delays_us.push_back(static_cast<int64_t>(std::ceil(std::min(safe, 1e15))));
    }
  }
  const auto breaks = [&, size = timelines.size()](const Crossing& crossing) {
    const int64_t delay_us = (crossing.received.slot - crossing.sent.slot) * (slot_length / 1us) +
                             crossing.received.offset_us - crossing.sent.offset_us;
    return delay_us < safe_delays_us[crossing.from * size + crossing.to] &&
           breaks_causality(network, timelines, crossing);
  };
  if (std::ranges::any_of(crossings, breaks) || std::ranges::any_of(spot_check_hops(timelines, second), breaks))
    return false;
  return !has_unanswered_slow_hop(timelines, crossings) ||
         std::ranges::none_of(hop_crossings(timelines, second, batch::most_hop_samples), breaks);
}

/// Whether a probe at the sender's stage was missing frames shortly before, so that the arrival may be that of a twin
/// or a copy which passed unseen.
bool follows_a_blind_spell(std::span<const Timeline> timelines, const Crossing& crossing) {
  constexpr Slot longest_trip = 2 * slots_per_second;
  const Timeline& from = timelines[crossing.from];
  const Slot first = std::max(std::min(crossing.received.slot, crossing.sent.slot) - longest_trip, from.slots().begin);
  return std::ranges::any_of(timelines, [&](const Timeline& tap) {
    return tap.shares_stage_with(from) && !tap.saw_all({first, crossing.sent.slot + 1});
  });
}

/// Whether another hand-off may have missed a copy that came just before, which the edge folded into one record with
/// this. A tap that leaks does not say so.
bool may_be_the_second_copy(std::span<const Timeline> timelines, const Crossing& crossing) {
  const Timeline& from = timelines[crossing.from];
  const Timeline& to = timelines[crossing.to];
  const auto is_sibling = [&](const Timeline& tap) { return &tap != &from && tap.shares_stage_with(from); };
  return from.probe().site == to.probe().site && from.probe().position == config::Position::handoff &&
         std::ranges::any_of(timelines, is_sibling) &&
         from.true_time(crossing.sent)->low - to.true_time(crossing.received)->high <= in_us(batch::fold_window);
}

/// Leaves out the packets that seem to disprove a source, and that a missed frame explains. A wrong clock moves every
/// packet, so where several and most do so, they count.
/// Gives those that are kept, or nothing if no packet is in question, which spares a copy.
std::optional<std::vector<Crossing>> spare_sources(const config::Network& network, std::span<const Timeline> timelines,
                                                   std::span<const Crossing> crossings) {
  constexpr size_t several = 3;
  const auto is_explained = [&](const Crossing& crossing) {
    return timelines[crossing.from].has_anchors() && timelines[crossing.to].has_anchors() &&
           breaks_causality(network, timelines, crossing) &&
           (follows_a_blind_spell(timelines, crossing) || may_be_the_second_copy(timelines, crossing));
  };
  if (std::ranges::none_of(crossings, is_explained)) return std::nullopt;
  std::map<Pair, std::pair<size_t, size_t>> early_of_all;
  for (const Crossing& crossing : crossings) {
    auto& [early, all] = early_of_all[{crossing.from, crossing.to}];
    early += is_explained(crossing) ? 1 : 0;
    ++all;
  }
  std::vector<Crossing> kept(crossings.begin(), crossings.end());
  std::erase_if(kept, [&](const Crossing& crossing) {
    const auto [early, all] = early_of_all.at({crossing.from, crossing.to});
    return (early < several || 4 * early < 3 * all) && is_explained(crossing);
  });
  return kept;
}

Traffic traffic_of(const config::Network& network, Second second, std::span<const Timeline> timelines,
                   std::span<const Crossing> crossings) {
  const std::vector<Crossing> hops = hop_crossings(timelines, second, hop_depth(timelines, crossings));
  const auto is_anchored = [](const Timeline& tap) { return tap.has_anchors(); };
  if (std::ranges::count_if(timelines, is_anchored) < 2) return summarise(timelines, second, crossings, hops);
  const auto fewer_packets = spare_sources(network, timelines, crossings);
  const auto fewer_hops = spare_sources(network, timelines, hops);
  return summarise(timelines, second, fewer_packets ? *fewer_packets : crossings, fewer_hops ? *fewer_hops : hops);
}

}  // namespace

bool has_unanswered_slow_hop(std::span<const Timeline> timelines, std::span<const Crossing> crossings) {
  constexpr Us slow = 5000;
  enum class Hop : uint8_t { unseen, slow, quick, not_asked };
  const size_t nodes = timelines.size();
  boost::container::small_vector<Hop, 64> hops;
  for (const Timeline& from : timelines) {
    for (const Timeline& to : timelines) {
      const bool is_asked = from.stands_alone() && to.stands_alone() && from.probe().site == to.probe().site;
      hops.push_back(is_asked ? Hop::unseen : Hop::not_asked);
    }
  }
  for (const Crossing& crossing : crossings) {
    Hop& hop = hops[crossing.from * nodes + crossing.to];
    if (hop >= Hop::quick) continue;
    const Timeline& from = timelines[crossing.from];
    const Timeline& to = timelines[crossing.to];
    if (from.header(crossing.sent.slot) == nullptr || to.header(crossing.received.slot) == nullptr) continue;
    const auto sent = from.true_time(crossing.sent);
    const auto received = to.true_time(crossing.received);
    if (sent && received) hop = received->low - sent->high > slow ? Hop::slow : Hop::quick;
  }
  for (size_t pair = 0; pair < hops.size(); ++pair) {
    if (hops[pair] == Hop::slow && hops[pair % nodes * nodes + pair / nodes] == Hop::unseen) return true;
  }
  return false;
}

struct Solution::State {
  State(const config::Network& network, Second second, std::span<const Timeline> timelines,
        std::span<const Crossing> crossings)
      : timelines(timelines),
        anchors_sufficed(anchors_suffice(network, second, timelines, crossings)),
        traffic(anchors_sufficed ? Traffic() : traffic_of(network, second, timelines, crossings)),
        solved(consistent_graph(network, timelines, traffic)),
        timekeeper(network, timelines, traffic, solved) {}

  const Timed& answer(Node from, Node to) {
    for (const auto& [pair, timed] : answers) {
      if (pair == Pair(from, to)) return timed;
    }
    return answers.emplace_front(Pair(from, to), timekeeper.time(from, to)).second;
  }

  std::span<const Timeline> timelines;
  bool anchors_sufficed;
  Traffic traffic;
  Consistent solved;
  Timekeeper timekeeper;
  std::forward_list<std::pair<Pair, Timed>> answers;
};

Solution::Solution(const config::Network& network, Second second, std::span<const Timeline> timelines,
                   std::span<const Crossing> crossings)
    : state_(std::make_unique<State>(network, second, timelines, crossings)) {}
Solution::Solution(Solution&&) noexcept = default;
Solution& Solution::operator=(Solution&&) noexcept = default;
Solution::~Solution() = default;

bool Solution::anchors_sufficed() const { return state_->anchors_sufficed; }
const PairBound& Solution::bound(Node from, Node to) const { return state_->answer(from, to).bound; }
const Stopwatch& Solution::stopwatch(Node from, Node to) const { return state_->answer(from, to).stopwatch; }

}  // namespace sojourn::clock
