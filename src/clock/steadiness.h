// How far a clock can have moved against another, by the packets that show it to have been steady (journal/slews.md).
//
// A slew raises the fastest packets' leads in one direction and lowers them in the other. Queues and changes of route
// can hide either half, so finding no slew proves nothing. One direction whose floor stays level does.
#pragma once

#include "clock/jumps.h"

namespace sojourn::clock {

/// Within `span` of the clock that the legs are seen from, drift included. With no legs it is what any slew could do.
[[nodiscard]] Us most_movement(std::span<const Leg> legs, Span span, double drift);

}  // namespace sojourn::clock
