// A NAT also translates the header that an ICMP error quotes, which at level 1 is part of its core. So the error
// arrives as another packet, and sampling draws for it afresh. A record does not tell an error from an echo
// (journal/bugs/rates-1.md).
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// Makes unknown the missing ICMP packets that may have arrived so, or that the two stages hashed at different levels.
void excuse_translated_errors(const Window& window, const std::function<PacketBalance&()>& balance,
                              std::span<Packet> packets);

}  // namespace sojourn::match
