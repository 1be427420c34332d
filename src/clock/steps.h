// Steps that no probe could notice, such as those in a capture file, found in the traffic itself.
//
// A step makes one direction slower and the other faster at the same instant, and limits from its two sides do not mix.
#pragma once

#include <span>

#include "clock/floors.h"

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

/// `outward` runs from the clock under suspicion to one other clock, and `inward` back.
[[nodiscard]] std::optional<Step> find_step(LimitLists outward, LimitLists inward, double drift);

/// Keeps the limits that hold throughout `used`. `clock` is the end of each limit at which the step was made.
void keep_clear_of(const Step& step, Span used, Us Limit::*clock, std::vector<Limit>& limits);

/// A step at the very end of the evidence has no far side to be seen against, so limits from there are dropped, if
/// they are outside `used` and can be spared.
void trim_ends(Span used, Us Limit::*clock, std::vector<Limit>& limits);

}  // namespace sojourn::clock
