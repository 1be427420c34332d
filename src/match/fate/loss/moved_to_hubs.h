// A host may move to a hub just before an outage of both directions takes its answers. The path's two ends then see
// what they would if the outage had begun a moment sooner. Only the hub saw the packets arrive, so it is asked about
// the first ones of such an outage, and about no later ones (journal/hosts-elsewhere.md).
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// Makes unknown the missing packets that came to a hub just before an outage, and may have ended at a host there.
void excuse_moved_to_hubs(Window& window, const std::function<PacketBalance&()>& forth, std::span<Packet> packets);

}  // namespace sojourn::match
