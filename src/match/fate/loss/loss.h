// Decides which missing packets are lost.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// A missing or late packet becomes lost if every probe of the far stage vouches for its whole wait and nothing else
/// can account for it. Otherwise it becomes unknown. No packet may be pending.
void decide_losses(Window& window, std::span<Packet> packets);

}  // namespace sojourn::match
