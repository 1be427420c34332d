// The changes to the charter by which a cluster takes over probes after a loss. They read nothing but their arguments,
// and `timeline` is that of `charter`.
#pragma once

#include "cluster/charter/network_timeline.h"
#include "cluster/orders/admin.h"

namespace sojourn::cluster {

/// A probe's data folder that has just been heard.
struct Claimant {
  config::ProbeId probe = 0;
  const batch::ProbeStatus* status = nullptr;
  Slot run_began = 0;  ///< Or earlier, by the collectors' clocks.
};

/// Records that the seconds from `kept.begin` until `end` may have had results, beyond those that are `kept`.
LostTime& add_lost_time(Charter& charter, const RangeSet& kept, Second end, const ShardRecords& records);

/// Makes sure that the newest lost time has the network file under which the probes have spooled. If it lacks it, the
/// one in `order` is put in force from the end of what was kept, and the result is true. Fails if that is not theirs
/// either. With no probe to go by, a file other than the charter's newest is taken only if the loss `is_new`.
[[nodiscard]] Result<bool> make_up_for_lost_file(Charter& charter, const NetworkTimeline& timeline,
                                                 std::span<const Claimant> heard, const order::Recover& order,
                                                 bool is_new, Nanos now);

/// The lane's seconds that answers name as lost, though a probe that has yet to be heard may give some of them back.
[[nodiscard]] RangeSet awaiting_floors(const NetworkTimeline& timeline, const LaneLife& life);

/// Gives floors to the probes that can have them, which lets them report. Returns whether the charter has changed.
[[nodiscard]] bool set_floors(Charter& charter, const NetworkTimeline& timeline, std::span<const Claimant> heard,
                              Nanos now);

}  // namespace sojourn::cluster
