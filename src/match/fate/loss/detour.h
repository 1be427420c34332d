// Traffic that moves onto a public NAT or a tunnel, as in a failover to the Internet, or back. Its hosts still have
// matches in the window, but packets go missing just while the far stage's outside traffic surges.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Makes unknown the missing packets that left during such a surge.
void excuse_detoured(Window& window, std::span<Packet> packets);

}  // namespace sojourn::match
