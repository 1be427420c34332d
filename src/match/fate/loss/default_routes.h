// A site that lists 0.0.0.0/0 owns every address that no other does. But a sender may have a way to the internet of its
// own, so a default route is no evidence that a packet was bound for that site. Only its flow's arrivals are.
#pragma once

#include "match/fate/loss/packet_balance.h"
#include "match/fate/packet.h"

namespace sojourn::match {

/// Makes unknown the missing packets that only a default route gives to the destination, unless their conversation
/// crossed both before and after them.
void excuse_default_routed(const Window& window, const std::function<PacketBalance&()>& forth,
                           std::span<Packet> packets);

}  // namespace sojourn::match
