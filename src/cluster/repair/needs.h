// Which input must be kept, and is worth copying.
#pragma once

#include "cluster/commit/chains.h"
#include "cluster/input/intake.h"

namespace sojourn::cluster {

/// What the verdicts of the shards kept here can still read: those of every second that is not final and has, in its
/// widest reach, a batch of any site that its lane reads. That includes seconds which have yet to open, as after a
/// retirement or a write-off, or while only a hub has reported.
[[nodiscard]] store::Needs work_out_needs(const NetworkTimeline& timeline, const Intake& intake, const Chains& chains);

/// That, and what any version of the network file that is applied from `now` on may read. Deleting, rewriting and
/// copying input all go by this.
[[nodiscard]] store::Needs input_to_keep(const NetworkTimeline& timeline, const Intake& intake, const Chains& chains,
                                         Nanos now);

}  // namespace sojourn::cluster
