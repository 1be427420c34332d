// A connection that loses packets may stop and wait for its timeout, and a tap that has little else falls silent. The
// tap cannot tell that from blindness on all its lanes at once. But a lane can: had it been blind, the near stage
// would have had the answers that it missed.
#pragma once

#include "match/fate/loss/ledger.h"

namespace sojourn::match {

/// Drops from `blind`, which is the far stage's, the brief silences in which the lane's steady answers stopped too. On
/// the axis, an answer may arrive up to `lead` before it left.
void discount_pauses(Window& window, Time lead, std::vector<Blindness>& blind);

}  // namespace sojourn::match
