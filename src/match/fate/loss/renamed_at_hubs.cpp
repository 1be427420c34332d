#include "match/fate/loss/renamed_at_hubs.h"

#include "match/fate/loss/partners.h"

namespace sojourn::match {

void doubt_steps_off_the_lane(const Route& route, SlotRange slots, std::span<Packet> steps) {
  boost::unordered_flat_map<FlowId, NodeSet> traced_at;
  for (const Packet& step : steps) {
    if (step.fate == Fate::lost) traced_at.try_emplace(step.group->flow, 0);
  }
  if (traced_at.empty()) return;
  const StageTraces traces(route, route.on_the_way, slots);
  for (Packet& step : steps) {
    const auto flow = traced_at.find(step.group->flow);
    if (flow == traced_at.end() || step.fate == Fate::delivered) continue;
    // A step of a flow that a hub renamed on the lane has a group with no sightings.
    const auto left = step.group->within(route.departure_stage(), slots);
    if (left.empty()) continue;
    const StageTraces::Found found = traces.find(*route.track, *step.group, left.front(), slots);
    if (!found.is_sure) continue;
    flow->second |= found.node;
    if (step.fate == Fate::lost) step.give_up(Reason::packets_rewritten, found.node);
  }
  for (Packet& step : steps) {
    if (step.fate != Fate::lost || traces.would_list_from_a_hub(*step.group, *step.sent)) continue;
    if (const NodeSet nodes = traced_at.at(step.group->flow); nodes != 0) step.give_up(Reason::inconclusive, nodes);
  }
}

}  // namespace sojourn::match
