// How far a clock can have moved against another, by the packets that show it to have been steady (journal/slews.md).
//
// A slew raises the fastest packets' leads in one direction and lowers them in the other. Queues and changes of route
// can hide either half, so finding no slew proves nothing. One direction whose floor stays level does.
#pragma once

#include "clock/floors.h"
#include "clock/jumps.h"

namespace sojourn::clock {

/// Limits are a sample, so where traffic begins or ends they miss this much of it.
inline constexpr Us sampling_gap = 60'000;

/// A leg's leads in order of time. Each pair of probes asks about a span of its own, so they are put in order once.
struct Course {
  explicit Course(const Leg& leg);

  std::vector<Lowest> leads;
  std::vector<Lowest> mirrored;  ///< With time running backwards, in which a fall is a rise.
  bool outward;
  bool is_hop;
};

/// Within `span` of the clock that the legs are seen from, drift included. With no legs it is what any slew could do.
[[nodiscard]] Us most_movement(std::span<const Course> legs, Span span, double drift);

/// Whether a hop's first packet or its last, in either direction, is within `span` and much slower or faster than those
/// beside it. Nothing beyond it shows that it met no slew.
[[nodiscard]] bool has_an_odd_end(std::span<const Leg> legs, Span span, double drift);

/// Whether the legs show that the clock only drifted within `span`, but for the step if there is one.
[[nodiscard]] bool is_shown_steady(std::span<const Course> legs, Span span, const std::optional<Step>& step,
                                   double drift);

}  // namespace sojourn::clock
