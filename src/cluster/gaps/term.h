// When a probe is expected to see. Its gaps in that time may hide any traffic, so they get rows on every path.
#pragma once

#include "cluster/gaps/runs.h"

namespace sojourn::cluster {

/// From the first slot that the probe reported until its file ended. A live stream that ends is a probe that is off,
/// unless all have ended. `known` are its batches.
[[nodiscard]] SlotRange term_of(const Runs& runs, const RangeSet& known, bool all_input_is_over);

}  // namespace sojourn::cluster
