#include "match/fate/loss/misplaced_handoffs.h"

#include "match/circuits.h"
#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

void await_misplaced_handoffs(Window& window, std::span<const Packet> packets) {
  const Route& route = window.route;
  const NodeSet on_other_circuits = route.unusable & route.taps[first_of(route.arrivals())].site;
  if (on_other_circuits == 0) return;
  std::map<Node, Time> last_lost;  // By the probe where it left.
  for (const Packet& packet : packets) {
    if (packet.fate != Fate::lost) continue;
    Time& last = last_lost.try_emplace(packet.sent->node, packet.sent->at()).first->second;
    last = std::max(last, packet.sent->at());
  }
  for (const auto& [exit, sent] : last_lost) {
    const SlotRange afterwards{slot_holding(sent + std::min(usual_longest_delay, window.loss_wait / 2)) + 1,
                               window.slots.end};
    const NodeSet ends = reach_of(route, exit);
    const auto is_on_its_circuit = [&](const Block& block) { return ends.contains(block.node); };
    if (std::ranges::none_of(route.track->blocks(window.to, afterwards), is_on_its_circuit))
      window.require(on_other_circuits, window.slots);
  }
}

}  // namespace sojourn::match
