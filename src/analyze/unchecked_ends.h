// A clock with no source that steps forward leaves a hole in its stamps, just as a lull in the traffic does. Packets
// that a sure clock also stamped tell the two apart, but a capture may have none before its first hole or after its
// last. A site's captures cannot vouch for each other there, since one machine may have stamped them all. So a
// silence of all a site's taps, beyond the packets that other clocks bear out, may be a step.
#pragma once

#include "analyze/alignment.h"
#include "analyze/time_errors.h"

namespace sojourn::analyze {

/// For each timeline, the ends of its capture that lie beyond such a silence. There are none with no declared clock,
/// since nothing then says what true time is.
[[nodiscard]] std::vector<UncheckedEnds> find_unchecked_ends(std::span<const Timeline> timelines,
                                                             std::span<const Alignment> alignments);

}  // namespace sojourn::analyze
