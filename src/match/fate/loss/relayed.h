// A relay within the far site may change a packet's data and send it on from a local address, as one for logs does.
// If nothing answers, that leaves no trace and no stranger. It shows only as local frames to the same port that get no
// answer either, which probes count (packet/unanswered.h).
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// Makes unknown the missing packets to a port that gets none through, whenever such a frame came in time.
void excuse_relayed(const Window& window, const std::function<PacketBalance&()>& forth, std::span<Packet> packets);

}  // namespace sojourn::match
