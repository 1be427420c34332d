// Probes as witnesses of how far the chains had come. If etcd and the disks go back together, nothing else remembers.
#pragma once

#include "batch/link/report_sink.h"
#include "cluster/charter/charter.h"

namespace sojourn::cluster {

/// The sum of the heights, which only grows.
[[nodiscard]] uint64_t blocks_in(const ShardRecords& records);

/// Sealed with the cluster's id, which probes never learn. Otherwise one of them could stop all commits.
[[nodiscard]] batch::Milestone milestone_of(uint64_t cluster, uint64_t blocks);

}  // namespace sojourn::cluster
