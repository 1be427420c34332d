// Multicast that a receiver lacks because it has left the group (docs/routes.md#multicast).
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Makes such packets unknown, from a leave until anyone at the site joins or the group goes on arriving.
void excuse_left_groups(Window& window, std::span<Packet> packets);

}  // namespace sojourn::match
