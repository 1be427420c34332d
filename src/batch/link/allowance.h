// How much a collector's scheduler lets probes bring it just now (docs/load.md).
#pragma once

#include <optional>

#include "base/memory.h"
#include "base/time.h"
#include "batch/thinning.h"

namespace sojourn::batch {

struct Allowance {
  size_t live_bytes = MemoryBudget().live_reports();  ///< Being saved at one time.
  size_t backlog_bytes = MemoryBudget().backlog_reports();
  /// A report of the backlog passes only after so many live ones. Otherwise the backlog widens until it fills its
  /// bytes.
  bool trickles = false;
  size_t live_per_old = 4;
  /// The same for a report that is read by seconds which can still be on time.
  size_t live_per_recent = 1;
  Thinning thinning;
  std::optional<Slot> last_slot;  ///< While the disks are full. It would refuse any later report.
};

}  // namespace sojourn::batch
