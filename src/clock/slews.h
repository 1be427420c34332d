// Clocks that run fast or slow for a while, as a time daemon makes them, found in the traffic itself
// (journal/slews.md).
#pragma once

#include "clock/floors.h"

namespace sojourn::clock {

/// When the clock under suspicion may have run fast, or slow, beyond its drift.
struct Slew {
  Us from = unbounded;    ///< The first such time after the start of the span in use.
  Us until = -unbounded;  ///< The last before its end.
};

struct Slews {
  Slew fast;
  Slew slow;
  Us size = 0;  ///< How far it moved, if it may have within the span in use.
  Us blur = 0;  ///< The same, unless it moved at one instant: how far it may be from any line through the limits.
  Us widest_shift = 0;     ///< Of either direction's floor, anywhere in the window.
  bool is_sure = false;    ///< Both directions show it.
  bool has_signs = false;  ///< Of any slew, anywhere in the window. Without them every limit holds.
};

/// A slew is a step with no one instant, so every instant is suspect that the traffic does not clear. Either list may
/// be empty.
[[nodiscard]] Slews find_slews(LimitLists outward, LimitLists inward, double drift, Span used);
/// Keeps the limits that hold throughout the span in use: the direction that seems to speed up keeps those from before
/// the slew, and the other those from after it. If that leaves none, and the floors barely moved, all are loosened
/// instead.
void keep_clear_of(const Slews& slews, Us Limit::*clock, std::vector<Limit>& limits);

}  // namespace sojourn::clock
