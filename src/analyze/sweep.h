// Moves a window along the time axis, feeding the matcher ahead of each second and freeing what lies behind it.
#pragma once

#include "analyze/feed.h"

namespace sojourn::analyze {

/// `absent` are the network's probes that have no feed. Seconds before `first_unjudged` are passed over, and it
/// moves on with each second. `on_contradiction` is called when packets seem to arrive before they left, or resist
/// timing.
[[nodiscard]] Result<> sweep(const config::NetworkPtr& network, std::deque<Feed>& feeds,
                             std::span<const config::ProbeId> absent, const Listener& listener,
                             const std::function<Result<>()>& on_contradiction, Second& first_unjudged);

}  // namespace sojourn::analyze
