// A copy of a cluster's final results and settings, in a folder (docs/formats/backup.md).
//
// The folder holds an archive like a collector's, and fills it as a new replica would. So it asks only for what it
// lacks, checks each block against its chain, and needs nothing of the cluster but reads.
#pragma once

#include "cluster/orders/admin.h"
#include "store/archive/archive.h"

namespace sojourn::cluster {

/// Like give_orders(), but blocks until all have answered.
using Ask = std::function<Replies(const Orders&)>;

/// What a backup holds.
struct BackupSummary {
  std::optional<Second> newest_row;
  uint64_t bytes = 0;
  uint64_t bytes_copied = 0;
  std::vector<std::string> warnings;
};

/// Brings `folder`, which is empty or a backup of the same cluster, up to the present heads. If `rereads`, every file
/// is checked first, and what is damaged is copied again. After a failure the folder keeps all that it had.
[[nodiscard]] Result<BackupSummary> back_up(Disk& folder, std::span<const Member> collectors, const Ask& ask,
                                            bool rereads);

/// Makes the empty `data_folder` a collector's, with all that the backup holds. Reads the copy through.
/// A drill is a cluster of its own, which takes none of the original's probes.
[[nodiscard]] Result<BackupSummary> restore(Disk& backup, Disk& data_folder, bool is_drill = false);

[[nodiscard]] Result<std::unique_ptr<store::Archive>> open_backup(Disk& folder);

}  // namespace sojourn::cluster
