// A subnet that gets none of its packets is down, or is not behind the far tap. Only its answers can tell which, so its
// packets are lost only if no answer came and one would have been recognised (journal/hosts-elsewhere.md).
#pragma once

#include <functional>

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// Makes unknown the missing packets to a subnet that has moved, or may have, and the pings that a router took.
/// `back` gives the balance of the other direction.
void excuse_cut_off(Window& window, const std::function<PacketBalance&()>& back, std::span<Packet> packets);

}  // namespace sojourn::match
