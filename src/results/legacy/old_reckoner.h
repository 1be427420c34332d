// Availability in the seconds that turned final under 0.6.0 or earlier.
//
// Those did not record whether an unsampled packet got through, so silence could mean three things, and this guesses
// which. Final sums must never change, so it is frozen: mend nothing here, and use it for no newer time.
#pragma once

#include "results/availability/reckoning.h"

namespace sojourn::results {

struct OldRules {
  uint32_t one_in = 1;         ///< Unless it is 1, a silence may hide packets that were sent and lost.
  bool doubts_chance = false;  ///< Outages that may be chance are suspect time. 0.6.0 began that.
};

/// As reckon_seconds().
[[nodiscard]] Reckoning reckon_old_seconds(const SecondStates& seconds, Second end, const RangeSet& cut,
                                           OldRules rules);

}  // namespace sojourn::results
