// A real probe thins its records before it encodes them. A player has only the encoded batch, and thins that.
#pragma once

#include "batch/batch.h"
#include "batch/thinning.h"

namespace sojourn::demo {

/// Keeps the records that a probe with a fixed rate keeps under `thinning`, with their flows' numbers, on which the
/// link's compression rests. It lists no further shared cores, and leaves alone a slice that is already as thin.
[[nodiscard]] Result<> thin_batch(batch::Batch& batch, batch::Thinning thinning);

}  // namespace sojourn::demo
