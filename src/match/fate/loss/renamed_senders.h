// A NAT may give a group's sender an address of another site. The receiver then files its packets on that site's lane,
// which no verdict on their own can read. Only the receiver's traces show that they came (batch/sender_traces.h).
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Makes unknown the missing packets of each flow that the far stage has traced as another site's.
void excuse_renamed_senders(const Window& window, std::span<Packet> packets);

}  // namespace sojourn::match
