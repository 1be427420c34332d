#include "match/fate/loss/busy_standbys.h"

#include "match/circuits.h"
#include "match/fate/loss/packet_balance.h"
#include "match/fate/loss/partners.h"

namespace sojourn::match {
namespace {

bool may_hold(const Window& window, NodeSet taps, std::span<const Packet* const> lost) {
  uint64_t frames = 0;
  for_each_node(taps, [&](Node tap) {
    for (const Held& held : window.route.taps[tap].holdings->batches({window.own_slots.begin - 1, window.slots.end})) {
      for (const batch::Tunnel& tunnel : held.header->tunnels) frames += tunnel.frames;
    }
  });
  uint64_t missing = 0;
  for (const Packet* packet : lost) missing += uint64_t{1} << packet->sent->one_in_log2;
  const StageTraces traces(window.route, taps, window.slots);
  return like_numbers * frames >= missing || std::ranges::any_of(lost, [&](const Packet* packet) {
           return traces.find(*window.route.track, *packet->group, *packet->sent, window.slots).node != 0;
         });
}

}  // namespace

NodeSet busy_standbys(Window& window, NodeSet left_out, std::span<const Packet> packets) {
  const Route& route = window.route;
  NodeSet busy = 0;
  for_each_node(left_out, [&](Node far) {
    std::vector<const Packet*> lost;
    for (const Packet& packet : packets) {
      if (packet.fate == Fate::lost && reach_of(route, packet.sent->node).contains(far)) lost.push_back(&packet);
    }
    const auto clears_it = [&](NodeSet taps) {
      bool is_held = true;
      for_each_node(taps, [&](Node tap) {
        is_held &= route.taps[tap].holdings->first_lacking(window.slots) == window.slots.end;
      });
      return is_held && !may_hold(window, taps, lost);
    };
    const NodeSet near = route.taps[far].partners;
    if (lost.empty() || clears_it(near) || clears_it(only(far))) return;
    if (window.require(near | only(far), window.slots)) busy |= only(far);
  });
  return busy;
}

}  // namespace sojourn::match
