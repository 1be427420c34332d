#include "match/legs/flaps.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/pauses.h"
#include "match/ways/chains.h"

namespace sojourn::match {
namespace {

/// How many unicast packets of the tap's own flows arrived, though no hub saw them, and it paused while they crossed.
size_t missed_in(const Route& route, SlotRange slots, const Shedding& shedding, Node tap,
                 std::span<const Blindness> pauses) {
  boost::unordered_flat_set<FlowId> passing_flows;
  for (const Block& block : route.through->blocks(passing_stage, slots)) {
    if (block.node != tap) continue;
    for (const Group* group : block.groups) passing_flows.insert(group->flow);
  }
  boost::unordered_flat_set<FlowKey> flows;
  for (const FlowId flow : passing_flows) flows.insert(route.through->flow(flow));
  size_t missed = 0;
  for (const Block& block : route.track->blocks(route.departure_stage(), flows.empty() ? SlotRange() : slots)) {
    for (const Group* group : block.groups) {
      const Sighting& sent = group->within(route.departure_stage(), slots).front();
      const auto arrived = group->within(route.arrival_stage(), slots);
      if (arrived.empty() || !block.holds(sent)) continue;
      const auto covers_it = [&](const Blindness& pause) { return pause.touches(sent.at(), arrived.front().at()); };
      if (std::ranges::none_of(pauses, covers_it) || !shedding.keeps(*group, sent)) continue;
      const Group* passing = route.through->groups().find(group->key);
      const bool is_unseen = passing == nullptr || passing->within(passing_stage, slots).empty();
      missed +=
          is_unseen && !is_multicast(route, group->flow) && flows.contains(route.track->flow(group->flow)) ? 1 : 0;
    }
  }
  return missed;
}

}  // namespace

std::vector<Blindness> flaps_at_hubs(const Route& route, const Window& way, const Shedding& shedding) {
  std::vector<Blindness> flaps;
  for_each_node(route.on_the_way, [&](Node tap) {
    const std::vector<Blindness> pauses = listed_pauses(way, tap);
    if (pauses.empty() || missed_in(route, way.slots, shedding, tap, pauses) < more_than_strays) return;
    for (const Blindness& pause : pauses) flaps.push_back({pause.begin, pause.end, Reason::tap_silent, only(tap)});
  });
  return flaps;
}

}  // namespace sojourn::match
