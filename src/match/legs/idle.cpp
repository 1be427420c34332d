#include "match/legs/idle.h"

#include "match/circuits.h"
#include "match/quiet.h"
#include "match/segment.h"

namespace sojourn::match {

bool source_would_see(const Route& route, Second second) {
  bool all = true;
  for_each_node(route.departures() & ~route.unusable, [&](Node node) {
    all = all && would_see_departures(*route.network, *route.taps[node].holdings, second);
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
