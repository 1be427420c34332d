// Crossings within a site, from the hop samples in its probes' headers.
#pragma once

#include "clock/timeline.h"

namespace sojourn::clock {

/// The packets that an edge and a hand-off of one site both sampled, for whatever lane, in no order. Each header gives
/// up to `depth` samples in each direction.
[[nodiscard]] std::vector<Crossing> hop_crossings(std::span<const Timeline> timelines, Second second, size_t depth);
/// The same, with those that are far faster than most: they are different packets, or a clock has just gone wrong.
[[nodiscard]] std::vector<Crossing> unsifted_hop_crossings(std::span<const Timeline> site, size_t depth);
/// One such packet for each slot and direction, unchecked: enough to notice that a clock lies.
[[nodiscard]] std::vector<Crossing> spot_check_hops(std::span<const Timeline> timelines, Second second);

}  // namespace sojourn::clock
