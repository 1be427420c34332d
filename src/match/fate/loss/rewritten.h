// A packet whose core the far stage saw is not lost, whatever became of its headers (journal/cover.md).
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// Makes unknown the missing packets that have a partner within `wait`, and those that may have one which no probe
/// listed.
void excuse_rewritten(Window& window, DelayRange wait, const std::function<PacketBalance&()>& balance,
                      std::span<Packet> packets);

}  // namespace sojourn::match
