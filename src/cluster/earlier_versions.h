// A report on a period before the versions of the network file that the cluster keeps whole still needs that period's
// watches and thresholds.
#pragma once

#include "cluster/former_files.h"

namespace sojourn::cluster {

/// The history at `version`, with as many former files before it as it takes to reach back to `start`. It has none of
/// them if those are gone, or too many. It may parse many files.
[[nodiscard]] Result<config::History> history_reaching(const NetworkFiles& files, uint64_t version, Second start);

}  // namespace sojourn::cluster
