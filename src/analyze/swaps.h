// Two captures that were given each other's probe hold the same packets, so nothing seems lost. But the packets then
// run backwards: a round trip takes less than no time, whatever the clocks' offset, and hop limits rise on the way.
// The same comparison of whole captures finds declared clocks that are too far apart for the matcher to measure.
#pragma once

#include "analyze/alignment.h"

namespace sojourn::analyze {

/// The indices of two timelines between which packets run backwards, if there are any.
[[nodiscard]] std::optional<std::pair<size_t, size_t>> find_swapped(std::span<const Timeline> timelines);

/// Two declared clocks that disagree.
struct Disagreement {
  size_t ahead = 0;  ///< Their timelines' indices.
  size_t behind = 0;
  Nanos by{};
};

/// The declared timelines in which nearly all shared packets are stamped over `least` apart.
[[nodiscard]] std::vector<Disagreement> find_far_apart(std::span<const Timeline> timelines, Nanos least);

}  // namespace sojourn::analyze
