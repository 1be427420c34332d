// A group's packets are filed by their sender's site. If a NAT gives the sender an address of another site, the lane
// that they left on never sees them arrive. So a receiver's probes trace one packet of each of a group's flows in each
// slot, and say which site it seemed to come from (journal/owed-copies.md).
#pragma once

#include "batch/batch.h"

namespace sojourn::batch {

/// The digest under which such a trace is listed. It keeps the leading bits, by which traces are shed. It is stored, so
/// it must never change.
[[nodiscard]] uint64_t marked_for_group(uint64_t digest, const Address& group);

/// Each has the destination_number() of its sender's site in place of a port.
void add_sender_traces(const config::Network& network, config::SiteId home, std::span<const packet::Sample> samples,
                       std::vector<packet::Trace>& traces);

}  // namespace sojourn::batch
