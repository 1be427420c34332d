// Which of a site's clock sources its other probes contradict, on the packets of any lane.
#pragma once

#include "clock/timeline.h"

namespace sojourn::clock {

/// A quick look at a few slots: whether each probe with a source and traffic has a packet in common with the site's
/// other stage, and none of those arrives before it left.
[[nodiscard]] bool keep_step(std::span<const Timeline> site, Second second);

/// For each of one site's probes, by how much its source is contradicted, or 0. A hop's contradiction falls on both of
/// its probes, unless one has another hop that bears it out. A lie shows only if the timelines are longer than it.
[[nodiscard]] std::vector<Us> lies_within(std::span<const Timeline> site, Second second);

}  // namespace sojourn::clock
