// Cover is what reached the far stage, has no sender, and could hold this direction's packets: a tunnel's frames,
// strangers with no partner, or frames from outside to the same servers. Nothing pairs it with a missing packet, so
// only numbers and times can tell the two apart.
//
// A tunnel takes whole flows, and ordinary loss takes packets of any flow. So a packet is lost if no cover came when it
// was due, or its flow crossed while as much was coming, or it lies well inside an outage in which the cover stopped
// too (journal/cover.md).
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// Makes unknown the missing packets that cover may have held. `back` gives the balance of the other direction.
void excuse_covered(Window& window, bool may_have_strangers, bool clocks_may_lie,
                    const std::function<PacketBalance&()>& forth, const std::function<PacketBalance&()>& back,
                    std::span<Packet> packets);

}  // namespace sojourn::match
