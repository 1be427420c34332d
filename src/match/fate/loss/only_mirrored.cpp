#include "match/fate/loss/only_mirrored.h"

#include "packet/mirrored_end.h"

namespace sojourn::match {

void excuse_only_mirrored(const Window& window, const std::function<PacketBalance&()>& balance,
                          std::span<Packet> packets) {
  std::vector<std::pair<Node, const Held*>> batches;
  for_each_node(window.route.stages[window.to], [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches(window.slots)) {
      if (held.header->outside.names(packet::any_mirrored_end)) batches.emplace_back(node, &held);
    }
  });
  if (batches.empty()) return;
  for (Packet& packet : packets) {
    if (packet.fate != Fate::missing) continue;
    const Time sent = packet.sent->at();
    const uint32_t end = packet::mirrored_end(window.route.track->flow(packet.group->flow), packet.group->leading_zeros,
                                              window.route.track->groups().digest_of(*packet.group, *packet.sent));
    const Time delay = std::max(balance().delays().most, usual_longest_delay);
    // A batch that is being steered takes the outside frames of its neighbour.
    const SlotRange due{slot_holding(sent - window.slack) - 1, slot_holding(sent + delay + window.slack) + 2};
    NodeSet nodes = 0;
    for (const auto& [node, held] : batches)
      nodes |= due.contains(held->slot) && held->header->outside.may_hold(end) ? only(node) : 0;
    // A flow that gets through passes a partner tap, which would have seen this packet too.
    const Account& flow = balance().account_of(packet.group->flow);
    if (nodes != 0 && (flow.is_rewritten || !flow.trail.matched_before(sent) || !flow.trail.matched_after(sent)))
      packet.mark_unknown(Reason::inconclusive, nodes);
  }
}

}  // namespace sojourn::match
