// A NAT or load balancer at the far site makes a lane's packets local there. But nearly every server has local clients
// too, so local frames speak for a missing packet only if the answers bear that out, or if nothing answers them.
#pragma once

#include "match/fate/loss/outside_traffic.h"

namespace sojourn::match {

/// Whether a lane with no far record in the slots `due` shows no outage then: a witness crossed, or all that went
/// missing between the matches around them could be a proxy's.
[[nodiscard]] bool is_merely_quiet(const Window& window, const Outside& outside, const std::function<Ledger&()>& forth,
                                   SlotRange due);

/// Tells `outside`, which counts the local frames to every server, which local frames may be the missing packets.
void choose_local_frames(const Window& window, Outside& outside, const std::function<Ledger&()>& forth,
                         const std::function<Ledger&()>& back, std::span<const Packet> packets);

/// Makes unknown a missing packet to a port of which nothing gets through, if a local frame to that port came when it
/// was due and got no answer, and such frames keep time with the port's packets. It is for flows that have too few
/// samples for the signs that choose_local_frames() asks.
void excuse_thin_services(const Window& window, const Outside& outside, const std::function<Ledger&()>& forth,
                          const std::function<Ledger&()>& back, std::span<Packet> packets);

}  // namespace sojourn::match
