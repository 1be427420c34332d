// An answer that reaches the near stage should have passed the far one. If that has no record of the answer or of the
// questions, the host is not behind it: its subnet has moved, or it is a router before the tap. No outage does that.
#pragma once

#include "match/fate/loss/ledger.h"

namespace sojourn::match {

/// Makes unknown the missing packets to hosts that answer although nothing to or from them matches any longer, or yet.
void excuse_answered(const Window& window, Ledger& forth, const Ledger& back, std::span<Packet> packets);
/// The same for pings, whose answers are too few for the window to hold a sampled one. The far site must be held.
void excuse_pings(Window& window, std::span<Packet> packets);

}  // namespace sojourn::match
