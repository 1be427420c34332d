// Multicast that a receiver lacks because it has left the group (docs/routes.md#multicast).
#pragma once

#include "match/fate/loss/suspects.h"

namespace sojourn::match {

/// Makes such packets unknown, from a leave until anyone at the site joins or the group goes on arriving.
void excuse_left_groups(Window& window, std::span<Packet> packets);

/// A group that the far stage has lately seen arrive, or be joined, in the clear is in no tunnel of long standing.
void leave_out_plain_groups(const Window& window, const Ledger& ledger, std::vector<Suspect>& suspects);

/// The far taps by which the receiver takes this flow's group, or last did. Empty if it is no multicast, or no tap has
/// seen a sign of it. A source sends the group on other circuits too, for other receivers.
[[nodiscard]] NodeSet taps_that_take(const Window& window, FlowId flow);

}  // namespace sojourn::match
