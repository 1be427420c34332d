// Probes as confirmers of how far the chains had come. If etcd and the disks go back together, nothing else remembers.
#pragma once

#include "batch/link/report_sink.h"
#include "cluster/charter/charter.h"

namespace sojourn::cluster {

/// The sum of the heights, which only grows.
[[nodiscard]] uint64_t blocks_in(const ShardRecords& records);

/// Sealed with the cluster's id, which probes never learn. Otherwise one of them could stop all commits.
[[nodiscard]] batch::Milestone milestone_of(uint64_t cluster, uint64_t blocks);

/// Every collector works out the same, also for a charter from before there were reigns.
[[nodiscard]] batch::ReignId first_reign_of(uint64_t cluster);

/// Makes it another cluster's, which takes none of this one's probes. Each machine of a drill gets the same.
[[nodiscard]] Charter as_drill(Charter charter);

}  // namespace sojourn::cluster
