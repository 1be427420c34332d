// Multicast that a receiver lacks because it has left the group (docs/routes.md#multicast).
#pragma once

#include <functional>

#include "match/fate/loss/suspects.h"

namespace sojourn::match {

/// Makes such packets unknown, from a leave until anyone at the site joins or the group goes on arriving.
void excuse_left_groups(Window& window, std::span<Packet> packets);

/// Whether that rule would excuse a packet of the flow that was sent then, and is missing.
[[nodiscard]] std::function<bool(FlowId, Time)> test_of_leaves(Window& window);

/// A group that the far stage has lately seen arrive, or be joined, in the clear is in no tunnel of long standing.
void leave_out_plain_groups(const Window& window, const PacketBalance& balance, std::vector<Suspect>& suspects);

}  // namespace sojourn::match
