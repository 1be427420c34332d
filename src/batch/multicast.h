// A probe reports a multicast packet once, and the collector gives that record to each receiver's path. From then on
// it is a record like any other, so shards and the matcher know nothing of receivers (journal/multicast.md).
#pragma once

#include "batch/batch.h"

namespace sojourn::batch {

/// Routers go on sending a group for up to this long after its last member leaves: 2 s to ask for others, and 3 s for a
/// prune to be overridden. What arrives later shows that somebody still wants it.
inline constexpr Nanos time_to_leave = 5500ms;

/// Never 0. It is stored, so it must never change.
[[nodiscard]] uint32_t group_tag(const Address& group);

/// A channel is what one site sends to a group, or for site 0 what any does. Its Membership has this tag, with the
/// highest hop limit of its last arrivals in `hop_limit_bits`. It is stored too.
[[nodiscard]] uint32_t channel_tag(const Address& group, config::SiteId source);
inline constexpr uint32_t hop_limit_bits = 0xff;
/// A lower hop limit replaces one that has not been seen for this long.
inline constexpr Nanos life_of_a_hop_limit = 1s;

/// Lists in the header the paths that each multicast slice is for.
void name_audiences(Batch& batch, const config::Network& network);

/// Replaces the multicast slices: each is merged into the slice of every path in its audience. Fails if a slice that
/// must be read for this is damaged.
[[nodiscard]] Result<> deal_multicast(Batch& batch);

}  // namespace sojourn::batch
