#include "match/fate/loss/renamed_at_hubs.h"

#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

bool shows_a_hubs_nat(const Window& window, const StageTraces& traces) {
  const Track& track = *window.route.track;
  const StageTraces others = traces.without_hubs();
  bool is_found = false;
  track.groups().find_irregular(window.slots, any_scatter, [&](const Group& group) {
    const auto near = group.within(window.from, window.slots);
    if (near.empty() || !group.within(window.to, window.slots).empty()) return false;
    return is_found = traces.find(track, group, near[0], window.slots).is_sure &&
                      !others.find(track, group, near[0], window.slots).is_sure;
  });
  return is_found;
}

}  // namespace

void excuse_untraced_at_hubs(const Window& window, const StageTraces& traces,
                             const std::function<PacketBalance&()>& balance, std::span<Packet> packets) {
  std::optional<bool> has_a_nat;
  for (Packet& packet : packets) {
    if (!may_be_disguised(window, packet) || traces.would_list_from_a_hub(*packet.group, *packet.sent)) continue;
    if (!has_a_nat) has_a_nat = shows_a_hubs_nat(window, traces);
    if (!*has_a_nat) return;
    const Account& account = balance().account_of(packet.group->flow);
    if (account.is_rewritten || account.trail.matched.empty())
      packet.mark_unknown(Reason::inconclusive, window.route.stages[window.to]);
  }
}

void doubt_steps_off_the_lane(Window& window, std::span<Packet> steps) {
  const Route& route = window.route;
  const SlotRange slots = window.slots;
  boost::unordered_flat_map<FlowId, NodeSet> traced_at;
  for (const Packet& step : steps) {
    if (step.fate == Fate::lost) traced_at.try_emplace(step.group->flow, 0);
  }
  if (traced_at.empty()) return;
  const StageTraces traces(window, route.on_the_way, slots);
  const StageTraces far_traces(route, route.arrivals() & ~route.on_the_way, slots);
  for (Packet& step : steps) {
    const auto flow = traced_at.find(step.group->flow);
    if (flow == traced_at.end() || step.fate == Fate::delivered) continue;
    // A step of a flow that a hub renamed on the lane has a group with no sightings.
    const auto left = step.group->within(route.departure_stage(), slots);
    if (left.empty()) continue;
    // `wan` has weighed such a trace, with more to go by, and still found the packet lost.
    if (step.fate == Fate::lost && !route.on_the_way.contains(step.sent->node) &&
        far_traces.find(*route.track, *step.group, left.front(), slots).is_sure)
      continue;
    const StageTraces::Found found = traces.find(*route.track, *step.group, left.front(), slots);
    if (!found.is_sure) continue;
    flow->second |= found.node;
    if (step.fate == Fate::lost) step.mark_unknown(Reason::packets_rewritten, found.node);
  }
  for (Packet& step : steps) {
    if (step.fate != Fate::lost || traces.would_list_from_a_hub(*step.group, *step.sent)) continue;
    if (const NodeSet nodes = traced_at.at(step.group->flow); nodes != 0)
      step.mark_unknown(Reason::inconclusive, nodes);
  }
}

}  // namespace sojourn::match
