// Moves a window along the time axis, feeding the matcher ahead of each second and freeing what lies behind it.
#pragma once

#include "analyze/feed.h"
#include "analyze/placement.h"

namespace sojourn::analyze {

/// `absent` are the network's probes that have no feed. Seconds before `first_unjudged` are passed over, and it
/// moves on with each second. `placement` is asked to compare the whole captures when packets seem to arrive before
/// they left, resist timing, or do not bear a declared clock out.
[[nodiscard]] Result<> sweep(const config::NetworkPtr& network, std::deque<Feed>& feeds,
                             std::span<const config::ProbeId> absent, const Listener& listener, Placement& placement,
                             Second& first_unjudged);

}  // namespace sojourn::analyze
