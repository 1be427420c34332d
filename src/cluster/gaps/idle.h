// Seconds that lie in gaps of all of a lane's probes have no rows. They turn final only so that roll-ups can, and only
// once a reader wants one, because a capture that is replayed later cannot add to final seconds.
#pragma once

#include "base/range_set.h"

namespace sojourn::cluster {

/// The longest roll-ups that readers have lately asked for.
enum class RollUps : uint8_t { none, minutes, hours };

/// What rows of `step` seconds need.
[[nodiscard]] RollUps roll_ups_for(Second step);

/// The end of the longest roll-up that has `second` in it.
[[nodiscard]] Second end_of_roll_ups(Second second);

/// All the seconds of the longest roll-ups that have any of these.
[[nodiscard]] RangeSet whole_roll_ups(const RangeSet& seconds);

/// The seconds that may turn final if they are idle. `near` are those with a batch in reach, whose end has not moved
/// for `quiet_for`. `now` is the present second. No reader closes those from `spooled_from` on, which live probes may
/// yet report.
[[nodiscard]] RangeSet closable_seconds(const RangeSet& near, Nanos quiet_for, Second now, RollUps wanted,
                                        Second spooled_from = latest_slot);

}  // namespace sojourn::cluster
