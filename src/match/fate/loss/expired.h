// A traceroute's packets are meant to die on the way.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Makes unknown the missing packets that left with a low hop limit, unless other packets show that it was enough.
void excuse_expired(Window& window, std::span<Packet> packets);

/// Those that have such a packet in the window, each once or more.
[[nodiscard]] std::vector<FlowId> flows_that_may_expire(const Window& window);

}  // namespace sojourn::match
