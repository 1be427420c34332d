// A path does without the far hand-offs that the network file puts on other circuits, unless they report its packets.
// If the file is wrong, the path looks like an outage until they do.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Requires those hand-offs, if a packet is lost and nothing arrives by its circuit afterwards.
void await_misplaced_handoffs(Window& window, std::span<const Packet> packets);

}  // namespace sojourn::match
