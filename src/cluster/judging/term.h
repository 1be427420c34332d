// When a probe is expected to see. Its gaps in that time may hide any traffic, so they get rows on every path.
#pragma once

#include "cluster/input/runs.h"

namespace sojourn::cluster {

/// From the first slot that the probe reported until its input ended, if it has. `known` are its batches.
[[nodiscard]] SlotRange term_of(const Runs& runs, const RangeSet& known);

}  // namespace sojourn::cluster
