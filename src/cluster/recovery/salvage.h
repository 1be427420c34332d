// Finds the heads that were lost with etcd.
//
// If every collector loses power just after etcd is lost, the newest heads are in nobody's memory. But their blocks
// were staged on two disks before they were committed. A staged block that never won is as good as any other proposal,
// so taking the longest staged chain is safe, and keeps all that readers may have seen.
#pragma once

#include "cluster/peers/messages.h"

namespace sojourn::cluster {

/// `staged` has the blocks of all collectors, once for each copy. Returns the records whose heads advance.
/// If `all_remember`, every collector was asked and none has restarted since etcd went. A block with one copy was then
/// never served, and as a head it would stop its shard for good should that disk fail.
[[nodiscard]] std::map<Shard, ShardRecord> salvage_heads(const ShardRecords& records,
                                                         std::span<const StagedBlock> staged, bool all_remember);

/// Those of `staged` that `heads` rest on, and that have one copy.
[[nodiscard]] std::vector<StagedBlock> single_copies(const std::map<Shard, ShardRecord>& heads,
                                                     std::span<const StagedBlock> staged);

/// What a shard's restored and new disks say of its newest blocks.
enum class Restored : uint8_t {
  spare,     ///< No more than one replica has lost its disk.
  doubtful,  ///< Blocks may have been on only two that are gone.
  furthest,  ///< No disk has gone as far as the backup, and the cluster will have gone on after it.
};
[[nodiscard]] Restored weigh_backup(std::span<const Stock> stocks, const ShardRecord& record);

}  // namespace sojourn::cluster
