// A device may edit so few packets that the far stage samples none of them. Only counting shows that they came, and a
// slot's totals blur by more than that. But each record has its ordinal, its place in its tap's count of the direction
// (batch/headcount.h). Between two samples that crossed, the two taps' counts are exact.
//
// If both counted as many packets between a missing sample's neighbours, none was lost there, unless another took its
// place. Copies and overtaking do that, and they show elsewhere in the window (journal/ordinals.md).
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Makes unknown the missing samples around which the far stage lacks no packet.
void excuse_counted_through(const Window& window, std::span<Packet> packets);

}  // namespace sojourn::match
