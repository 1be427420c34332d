// A probe lists a thinned flow under the name that it sees. Only a pair shows which flow that was before a NAT, and the
// probe may have kept too few of its packets to make one (journal/bugs/fixed/rates-8.md).
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// The most shed bits that the far stage lists in `due` for a name that fits no flow which is known, or 0. A missing
/// packet with fewer leading zeros may have arrived under that name, and been left out.
[[nodiscard]] uint8_t shed_bits_of_unknown_names(const Window& window, SlotRange due);

/// Whether the far probes counted no packet of the path, kept or not, while this one could have come. It then passed
/// under no other name on the lane.
[[nodiscard]] bool nothing_came_when_due(const Window& window, const PacketBalance& balance, const Packet& packet);

}  // namespace sojourn::match
