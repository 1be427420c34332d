// A probe changes its settings at one instant. If its tap's copies trail their packets, a copy just after that has no
// record of its original: that was kept under another digest, or not at all (journal/bugs/fixed/porter-11.md).
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// The spans of the second in which a near probe's record may be such a copy.
[[nodiscard]] std::vector<Blindness> spans_of_orphaned_copies(const Window& window);

/// Makes repeats of the packets in those spans that have fewer copies than the tap makes.
void doubt_orphaned_copies(const Window& window, std::span<const Blindness> spans, std::span<Packet> packets);

}  // namespace sojourn::match
