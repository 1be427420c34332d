// A NAT or load balancer at the far site makes a lane's packets local there. But nearly every server has local clients
// too, so local frames speak for a missing packet only if the answers bear that out, or if nothing answers them.
#pragma once

#include "match/fate/loss/outside_traffic.h"

namespace sojourn::match {

/// Tells `outside`, which counts the local frames to every server, which local frames may be the missing packets.
void choose_local_frames(const Window& window, Outside& outside, const std::function<Ledger&()>& forth,
                         const std::function<Ledger&()>& back, std::span<const Packet> packets);

}  // namespace sojourn::match
