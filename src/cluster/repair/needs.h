// Which input must be kept, and is worth copying.
#pragma once

#include "cluster/commit/chains.h"
#include "cluster/input/intake.h"

namespace sojourn::cluster {

/// What the verdicts of the shards kept here can still read: those of every second that is not final and has a batch of
/// its lane in its widest reach. That includes seconds which have yet to open, as after a retirement or a write-off.
[[nodiscard]] store::Needs work_out_needs(const Atlas& atlas, const Intake& intake, const Chains& chains);

}  // namespace sojourn::cluster
