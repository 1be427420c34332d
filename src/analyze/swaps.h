// Two captures that were given each other's probe hold the same packets, so nothing seems lost. But the packets then
// run backwards: a round trip takes less than no time, whatever the clocks' offset, and hop limits rise on the way.
#pragma once

#include "analyze/alignment.h"

namespace sojourn::analyze {

/// The indices of two timelines between which packets run backwards, if there are any.
[[nodiscard]] std::optional<std::pair<size_t, size_t>> find_swapped(std::span<const Timeline> timelines);

}  // namespace sojourn::analyze
