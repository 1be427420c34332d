// A traceroute's packets are meant to die on the way.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Makes unknown the missing packets that left with a low hop limit, unless other packets show that it was enough.
void excuse_expired(const Window& window, std::span<Packet> packets);

}  // namespace sojourn::match
