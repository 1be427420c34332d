// A hub's NAT may take a packet off its lane. The hub's later taps then have only its trace, and the steps of its way
// would end too soon (journal/bugs/flows-7.md).
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Makes unknown the steps that are lost, though a probe on the way may have traced their packets in `slots`.
void doubt_steps_off_the_lane(const Route& route, SlotRange slots, std::span<Packet> steps);

}  // namespace sojourn::match
