// Steps that no probe could notice, such as those in a capture file, found in the traffic itself.
//
// A step makes one direction slower and the other faster at the same instant, and limits from its two sides do not mix.
#pragma once

#include <span>

#include "clock/envelope.h"

namespace sojourn::clock {

/// Times are on the clock under suspicion.
struct Step {
  Span when;
  Us evidence = 0;  ///< The part of its size that both directions show, and that drift cannot account for.
  Us size = 0;      ///< It was no larger than this.
  bool forward = false;
  bool shown_both_ways = false;  ///< Otherwise a queue or a new route would look the same.

  [[nodiscard]] bool within(Span span) const { return when.low <= span.high && when.high >= span.low; }
};

/// The limits of several pairs of probes, taken together.
using LimitLists = std::span<const std::span<const Limit>>;

/// `outward` runs from the clock under suspicion to one other clock, and `inward` back.
[[nodiscard]] std::optional<Step> find_step(LimitLists outward, LimitLists inward, double drift);

/// Keeps the limits that hold throughout `used`. `clock` is the end of each limit at which the step was made.
void keep_clear_of(const Step& step, Span used, Us Limit::*clock, std::vector<Limit>& limits);

/// When the clock under suspicion may have run fast, or slow, beyond its drift.
struct Slew {
  Us from = unbounded;    ///< The first such time after the start of the span in use.
  Us until = -unbounded;  ///< The last before its end.
};

struct Slews {
  Slew fast;
  Slew slow;
  Us size = 0;  ///< How far it moved, if both directions show that it may have within the span in use.
  Us blur = 0;  ///< The same, unless it moved at one instant: how far it may be from any line through the limits.
};

/// A slew is a step with no one instant, so every instant is suspect that the traffic does not clear. Either list may
/// be empty.
[[nodiscard]] Slews find_slews(LimitLists outward, LimitLists inward, double drift, Span used);
/// Keeps the limits that hold throughout the span in use: the direction that seems to speed up keeps those from before
/// the slew, and the other those from after it.
void keep_clear_of(const Slews& slews, Us Limit::*clock, std::vector<Limit>& limits);

/// A step at the very end of the evidence has no far side to be seen against, so limits from there are dropped, if
/// they are outside `used` and can be spared.
void trim_ends(Span used, Us Limit::*clock, std::vector<Limit>& limits);

}  // namespace sojourn::clock
