// Tells loss from a NAT or a tunnel whose outside address belongs to no site.
//
// The far stage keeps no record of such packets, so they leave no strangers there. But they are answered, and the
// answers reach the near stage although the far stage has no record of those either. No outage does that.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Makes unknown the missing packets between hosts that get such answers, and of which nothing matches either way.
/// If nothing matches between any hosts, one answer speaks for all. An answer may arrive up to `lead` before it left.
void excuse_answered(const Window& window, Time lead, std::span<Packet> packets);

}  // namespace sojourn::match
