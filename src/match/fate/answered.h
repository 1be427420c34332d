// What traffic in the other direction says about missing packets.
//
// An answer that reaches the near stage must have passed the far one. If that has no record of it, the far stage was
// blind without knowing it, or saw the packet under an address of no site, as behind a NAT. No outage does that.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Makes unknown the missing packets that such answers put in doubt. An answer may arrive up to `lead` before it left.
void excuse_answered(const Window& window, Time lead, std::span<Packet> packets);

}  // namespace sojourn::match
