// A gateway, a TCP proxy or a masking broker changes a packet's core, so nothing pairs its strangers with the missing
// packets. But they keep their flow, or an end of it. A match is no alibi here, since it may edit only some packets.
#pragma once

#include "match/fate/loss/suspects.h"

namespace sojourn::match {

/// Takes a missing packet, a stranger that speaks for it, and whether there are enough of those to name the cause.
using Excuse = std::function<void(const Suspect&, const Unmatched&, bool)>;

/// Excuses the missing packets of a flow, a server, a port, a host or a protocol that has about as many strangers.
/// Both are in order of time. Those that clearly account for each other are taken out.
void excuse_edited(const Window& window, const PacketBalance& balance, std::vector<const Unmatched*>& strangers,
                   std::vector<Suspect>& suspects, const Excuse& excuse);

/// For strays, which are too few to show a middlebox. Each excuses one packet that left in time to be it.
void pair_off(const PacketBalance& balance, std::span<const Unmatched* const> strays, std::span<const Suspect> suspects,
              const Excuse& excuse);

}  // namespace sojourn::match
