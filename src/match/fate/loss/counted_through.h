// A device may edit so few packets that the far stage samples none of them. Only counting shows that they came, and a
// slot's totals blur by more than that. But each record has its ordinal, its place in its tap's count of the direction
// (batch/headcount.h). Between two samples that crossed, the two taps' counts are exact.
//
// If the far tap lacks as many packets after a missing sample as before it, none was lost there. Where packets overtake
// each other, that lack is ragged, and is averaged over more samples on each side. The rest of the window shows how
// many it takes for a real loss to stand out. Where copies make up for losses, no number does (journal/ordinals.md).
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Makes unknown the missing samples around which the far stage lacks no packet.
void excuse_counted_through(const Window& window, std::span<Packet> packets);

}  // namespace sojourn::match
