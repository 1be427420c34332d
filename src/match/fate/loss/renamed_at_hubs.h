// A hub's NAT may take a packet off its lane. The hub's later taps then have only its trace, and the steps of its way
// would end too soon (journal/bugs/flows-7.md).
#pragma once

#include "match/fate/loss/packet_balance.h"
#include "match/fate/loss/partners.h"

namespace sojourn::match {

/// Makes unknown the steps that are lost, though a probe on the way may have traced their packets.
void doubt_steps_off_the_lane(Window& window, std::span<Packet> steps);

/// Where a hub is seen to move packets off the lane, makes unknown the missing ones whose traces would have been shed,
/// unless their flows cross unchanged. `traces` are the far stage's.
void excuse_untraced_at_hubs(const Window& window, const StageTraces& traces,
                             const std::function<PacketBalance&()>& balance, std::span<Packet> packets);

}  // namespace sojourn::match
