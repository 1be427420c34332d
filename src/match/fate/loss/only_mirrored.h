// Packets that a far tap had only from a mirror beside its plain port (packet/mirrored_end.h).
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// Makes them unknown: the mirror may be their flow's only feed, or they may have been dropped after its point.
void excuse_only_mirrored(const Window& window, const std::function<PacketBalance&()>& balance,
                          std::span<Packet> packets);

}  // namespace sojourn::match
