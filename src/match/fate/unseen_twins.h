// A packet can seem alone because the near stage missed its twin, and then be paired with the twin's arrival.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Makes unknown each timed packet whose delay is unlike its neighbours', if a packet that left while the near stage
/// was `blind` would have arrived just then.
void distrust_odd_delays(Window& window, std::span<const Blindness> blind, std::span<Packet> packets);

}  // namespace sojourn::match
