// A collector that starts cannot tell whether its disk and etcd were put back in time together. One that has stayed up
// can, and so can the probes, by their milestones. So it takes etcd for current only once it has heard either.
#pragma once

#include "cluster/input/probe_liveness.h"

namespace sojourn::cluster {

/// The rows of the probes that are up must still be final within 10 s of the start.
inline constexpr Nanos confirmers_awaited = 8s;

/// Whether a peer in reach is up to date, or half of the probes that were at work have shown a milestone. Any one
/// may have been away since before the copy was made, and waiting for all would let a dead one hold up every restart.
/// A disk that is no veteran, being new or restored, does not know which were at work. Nor does one with no list of
/// runs.
[[nodiscard]] bool has_heard_confirmers(const Agreement& agreement, const Peers& peers, const ProbeRuns& probe_runs,
                                        const ProbeLiveness& liveness, bool is_veteran);

}  // namespace sojourn::cluster
