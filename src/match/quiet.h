// When a site's batches alone show that its lanes have no rows (docs/cluster.md).
//
// Matcher::judge() settles a lane's second with no rows if, for each of the lane's two sites:
//  - every probe has a batch or a gap in each slot of quiet_reach();
//  - each of those batches is plain, follows the verdict's network file, and has no slice of the lane;
//  - no probe has a gap in the second itself, within its term;
// and all batches of the second itself have one fingerprint, and no hub's batch that it was given has such a slice.
#pragma once

#include "batch/batch.h"

namespace sojourn::match {

/// For second 0. It lies within reach().
[[nodiscard]] SlotRange quiet_reach(const config::Network& network);

[[nodiscard]] bool is_plain(const batch::Header& header);

}  // namespace sojourn::match
