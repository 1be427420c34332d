// Under one cluster id no height or version is used twice, since followers, probes and old disks remember them. A
// cluster that has lost its newest state cannot know how far it had counted, so it goes on from numbers that the time
// gives, which grow faster than a cluster counts.
#pragma once

#include "base/time.h"

namespace sojourn::cluster {

/// Long enough for every connected probe to hear of a version of the network file before it counts.
inline constexpr Second revision_lead_seconds = 3;

[[nodiscard]] uint64_t height_after_loss(uint64_t known, Nanos wall_now);
/// For the charter, or a placement.
[[nodiscard]] uint64_t version_after_loss(uint64_t known, Nanos wall_now);
/// When the last loss before this version was made good, or 0 if there has been none.
[[nodiscard]] Second last_loss_before(uint64_t version);
/// Whether a founding or version_after_loss() gave it, so that it is no step from an earlier one.
[[nodiscard]] bool is_first_version(uint64_t version);
/// The version for the network file after `last`, in a charter of that version.
[[nodiscard]] uint64_t next_file_version(uint64_t last, uint64_t charter_version);
/// For a disk. etcd forgets generations when it is lost, and an old disk must not outrank its successor then.
[[nodiscard]] uint64_t next_generation(uint64_t last, Nanos wall_now);

}  // namespace sojourn::cluster
