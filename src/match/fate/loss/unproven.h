// A few rewritten packets can leave no stranger, since the far stage samples them afresh. The records are then those of
// a few losses, but for one thing: the far stage had packets that it does not list. An outage leaves none.
#pragma once

#include <functional>

#include "match/fate/loss/ledger.h"

namespace sojourn::match {

/// Makes unknown the missing packets that were due among such packets, unless a match proves that the path leaves their
/// kind alone, or so many are missing that a rewrite would have shown. Where few packets arrive, it also asks the
/// deep slots and the exact counts for a middlebox on some flows.
void excuse_unproven(Window& window, const std::function<Ledger&()>& ledger, std::span<Packet> packets);

}  // namespace sojourn::match
