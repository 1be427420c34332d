// A probe reports a multicast packet once, and the collector gives that record to each receiver's path. From then on
// it is a record like any other, so shards and the matcher know nothing of receivers (journal/multicast.md).
#pragma once

#include <map>

#include "base/level.h"
#include "batch/batch.h"

namespace sojourn::batch {

/// Routers go on sending a group for up to this long after its last member leaves: 2 s to ask for others, and 3 s for a
/// prune to be overridden. What arrives later shows that somebody still wants it. Where routers say that they wait
/// longer, the tap dates the leave later.
inline constexpr Nanos time_to_leave = 5500ms;

/// Below this level a header's memberships are of whole groups alone: no channels, senders or names.
inline constexpr Level level_with_channels = 2;

/// Never 0. It is stored, so it must never change.
[[nodiscard]] uint32_t group_tag(const Address& group);

/// A channel is what one site sends to a group, or for site 0 what any does. Its Membership has this tag, with the
/// highest hop limit of its last arrivals in `hop_limit_bits`. It is stored too.
[[nodiscard]] uint32_t channel_tag(const Address& group, config::SiteId source);
inline constexpr uint32_t hop_limit_bits = 0xff;
/// A lower hop limit replaces one that has not been seen for this long.
inline constexpr Nanos life_of_a_hop_limit = 1s;

/// For what one host sends to a group. It is stored too.
[[nodiscard]] uint32_t sender_tag(const Address& group, const Address& host);

/// Routers may take each of a group's senders by another hand-off. So a receiver's tap lists them among its channels,
/// under this tag, unless they are too many. While it lists them all, it has an entry for no group and no host too.
[[nodiscard]] inline uint32_t senders_channel_tag(const Address& group = {}, const Address& host = {}) {
  return std::max(~sender_tag(group, host) & ~hop_limit_bits, hop_limit_bits + 1);
}

/// A witness has only hashes of its flow, but a verdict needs its group to know who was owed it. So an entry with this
/// tag holds no ages, but a group's address and those hashes. A release that knows no such entry passes over it.
/// One with a 33rd bit set beside the hashes has the flow's sender instead, and comes before that of its group.
inline constexpr uint32_t naming_tag = 0xff;
/// Puts such entries before the header's others, `most` at most. The flows' senders get the room that their groups
/// leave.
void name_groups(Header& header, std::span<const FlowKey> flows, size_t most);
/// By tags_of() their flows. Each has its `dst`, and its `src` if that was named.
[[nodiscard]] std::map<uint32_t, FlowKey> groups_named_in(const Header& header);
[[nodiscard]] inline uint32_t tags_of(const Witness& witness) { return uint32_t{witness.server} << 16 | witness.flow; }

/// Lists in the header the paths that each multicast slice is for.
void name_audiences(Batch& batch, const config::Network& network);

/// Replaces the multicast slices: each is merged into the slice of every path in its audience. Fails if a slice that
/// must be read for this is damaged.
[[nodiscard]] Result<> deal_multicast(Batch& batch);

}  // namespace sojourn::batch
