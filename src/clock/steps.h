// Steps that no probe could notice, such as those in a capture file, found in the traffic itself.
#pragma once

#include "clock/envelope.h"

namespace sojourn::clock {

/// A step makes one direction slower and the other faster at the same instant, and limits from its two sides do not
/// mix. `outward` runs from the clock under suspicion and `inward` to it; `used` is what that clock read while the
/// packets to be timed passed. Keeps only limits that hold throughout `used`. Returns the size of a step within it, or
/// 0.
[[nodiscard]] Us keep_limits_clear_of_step(std::vector<Limit>& outward, std::vector<Limit>& inward, Span used,
                                           double drift);

}  // namespace sojourn::clock
