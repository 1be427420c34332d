// When a site's batches alone show that its lanes have no rows (docs/cluster.md).
//
// Matcher::judge() settles a lane's second with no rows if, for each of the lane's two sites:
//  - every probe has a batch or a gap in each slot of quiet_reach();
//  - each of those batches is plain, follows the verdict's network file, and has no slice of the lane;
//  - no probe has a gap in the second itself, within its term;
// and all batches of the second itself have one fingerprint. If the lane has hubs, each of those slots must
// also have a batch that would_see_departures(), or else the hubs' probes must have reported no slice of it there.
// They must also have done so if any of the lane's probes has_a_loose_clock().
#pragma once

#include "batch/batch.h"

namespace sojourn::match {

class Holdings;

/// For second 0. It lies within reach().
[[nodiscard]] SlotRange quiet_reach(const config::Network& network);

[[nodiscard]] bool is_plain(const batch::Header& header);

/// Without one, a packet that a hub sees in a second has left within that second's quiet_reach().
[[nodiscard]] bool has_a_loose_clock(const batch::Header& header);

/// Whether packets can have left by the probe in that slot only if it has their slices. Otherwise a hub may be alone in
/// seeing them. A standby's tap is often silent or has no link, so that does not count against it. A hub's word
/// does (batch/unseen_departures.h).
[[nodiscard]] bool would_see_departures(const config::Network& network, const batch::Header& header);
/// The same for one probe in all the slots that any verdict on the second reads. False if one has no batch.
[[nodiscard]] bool would_see_departures(const config::Network& network, const Holdings& probe, Second second);

}  // namespace sojourn::match
