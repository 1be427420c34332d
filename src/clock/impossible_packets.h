// Packets that arrive before they left, by what the packets coming back say both before them and after them.
//
// A clock that steps and comes back may move only one packet of thin traffic, or move many by less than a WAN's jitter,
// and the searches for runs pass over both. But no queue and no other route makes a round trip negative. Either the
// packets were wrongly paired or a clock moved, and where no sound packet passed close beside them, nothing tells
// which. So the bound allows for the clock.
#pragma once

#include "clock/jumps.h"

namespace sojourn::clock {

/// How far the clock under suspicion may have moved within `used` of its own time, by such packets of `leg`. 0 if there
/// are none. `back` runs the other way between the same two clocks, and has been sifted of strays and late stamps.
/// They are taken for wrong pairs if the sound packets on either side are under `briefest` apart.
[[nodiscard]] Us movement_shown_by_impossible_packets(const Leg& leg, const Leg& back, double drift, Span used,
                                                      Us briefest);

}  // namespace sojourn::clock
