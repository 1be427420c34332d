// When multicast went unmeasured. That goes by the network files of the time, so a later declaration changes nothing.
#pragma once

#include "base/range_set.h"
#include "config/network.h"

namespace sojourn::reports {

/// Those of `period` in which no [[multicast]] table had any of `groups`. Empty if they are not multicast.
[[nodiscard]] RangeSet undeclared_seconds(const config::History& history, const Prefix& groups, SlotRange period);
/// Whether the newest file declares groups that were not measured in all of `period`.
[[nodiscard]] bool has_later_groups(const config::History& history, SlotRange period);

}  // namespace sojourn::reports
