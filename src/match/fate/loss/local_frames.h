// A NAT or load balancer at the far site makes a lane's packets local there. But nearly every server has local clients
// too, so local frames speak for a missing packet only if the answers bear that out, or if nothing answers them.
#pragma once

#include "match/fate/loss/outside_traffic.h"

namespace sojourn::match {

/// Tells `outside`, which counts the local frames to every server, which local frames may be the missing packets.
void choose_local_frames(const Window& window, Outside& outside, const std::function<Ledger&()>& forth,
                         const std::function<Ledger&()>& back, std::span<const Packet> packets);

/// Makes unknown the few missing packets to a port of which nothing gets through, if about as few local frames to that
/// port got no answer, one when each was due. Such a flow is too thin for the signs that choose_local_frames() asks.
void excuse_thin_services(const Window& window, const Outside& outside, const std::function<Ledger&()>& forth,
                          std::span<Packet> packets);

}  // namespace sojourn::match
