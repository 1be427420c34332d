#include "match/legs/idle.h"

#include "batch/unseen_departures.h"
#include "match/circuits.h"
#include "match/quiet.h"
#include "match/segment.h"

namespace sojourn::match {
namespace {

/// Until the next has surely reached the probe.
constexpr Slot word_lasts_slots = 4 * slots_per_second;

/// A lane that is asleep waits for no review, so only a caller that scouts ahead of every verdict may read one.
bool has_word_in_its_review(const Route& route, Node node, Second second) {
  if (route.reviews == nullptr || route.open_review != OpenReview::none) return false;
  const auto review = route.reviews->find(route.taps[node].probe->id);
  return review != route.reviews->end() &&
         std::ranges::any_of(review->second.doubts_in(second), batch::is_of_unseen_departures<TapDoubt>);
}

}  // namespace

void scout_hubs(const Route& route, Second second, Scouting& found) {
  const SlotRange own{first_slot_of(second), first_slot_of(second + 1)};
  if (route.on_the_way == 0 || route.through->blocks(passing_stage, own).empty()) return;
  Window ends(route, route.departure_stage(), route.arrival_stage(), second, first_horizon(second));
  if (has_traffic(ends)) return;
  const NodeSet sources = route.departures() & ~route.unusable;
  if (!ends.require(sources, ends.slots)) {
    return for_each_node(ends.lacking(), [&](Node node) {
      found.awaited.emplace_back(route.taps[node].probe->id, ends.first_lacking(node));
    });
  }
  const batch::Notice word = batch::word_of_unseen_departures({own.begin, own.end + word_lasts_slots});
  for_each_node(sources, [&](Node node) { found.notices.push_back({route.taps[node].probe->id, word}); });
}

bool source_would_see(const Route& route, Second second) {
  bool all = true;
  for_each_node(route.departures() & ~route.unusable, [&](Node node) {
    all = all && would_see_departures(*route.network, *route.taps[node].holdings, second) &&
          !has_word_in_its_review(route, node, second);
  });
  return all;
}

Idleness idleness_of(const Route& route, Second second) {
  Window ends(route, route.departure_stage(), route.arrival_stage(), second, first_horizon(second));
  if (has_traffic(ends) || !source_would_see(route, second)) return {};

  NodeSet late = 0;
  Time error = 0;
  for_each_node(route.on_the_way & ~route.unusable, [&](Node node) {
    const Holdings& hub = *route.taps[node].holdings;
    late |= hub.first_lacking(ends.own_slots) != ends.own_slots.end ? only(node) : 0;
    error = std::max(error, late.contains(node) ? most_axis_error : hub.axis_error(ends.own_slots).largest);
  });
  const bool is_seen = !route.through->blocks(passing_stage, ends.own_slots).empty();
  if (late == 0 && !is_seen) return {.is_idle = true};

  const Time slack = error + ends.axis_error(ends.from).largest;
  // A hub's clock may be further behind than it knows.
  const Time lead = std::max(slack, most_axis_error);
  const SlotRange left_in{slot_holding(time_of(ends.own_slots.begin) - ends.loss_wait - slack),
                          slot_holding(time_of(ends.own_slots.end) + lead) + 1};
  NodeSet reached = 0;
  for (const Block& block : route.track->blocks(ends.from, left_in)) reached |= reach_of(route, block.node);
  if (is_seen && late == 0 && reached != 0) return {};
  ends.require(route.departures() & ~route.unusable, left_in);
  ends.require(is_seen && reached != 0 ? late : late & reached, ends.own_slots);
  Idleness idleness{.is_idle = true};
  for_each_node(ends.lacking(), [&](Node node) {
    idleness.awaited.emplace_back(route.taps[node].probe->id, ends.first_lacking(node));
  });
  return idleness;
}

}  // namespace sojourn::match
