// A balancer at a hub may give a packet an address of another site, which puts it on another lane. Verdicts on its own
// lane cannot read that one. So a hub's probes trace what other sites send, and say which site each packet was bound
// for when it passed (journal/bugs/fixed/assayer-6.md).
#pragma once

#include "batch/batch.h"

namespace sojourn::batch {

/// The digest under which such a trace is listed. Only the source's lanes look for it. It keeps the leading bits, by
/// which traces are shed. It is stored, so it must never change.
[[nodiscard]] constexpr uint64_t marked_for_source(uint64_t digest, config::SiteId source) {
  constexpr uint64_t odd = 0xd1b54a32d192ed03;
  return digest ^ ((uint64_t{source} + 1) * odd >> (packet::core_bits + most_shed_bits) | 1) << packet::core_bits;
}

/// Stands in for such a trace's port. Consecutive numbers have different tags, which hashes of names might not.
[[nodiscard]] uint16_t destination_number(const config::Network& network, config::SiteId site);

[[nodiscard]] bool is_a_hub(const config::Network& network, config::SiteId site);

/// A host may send the same bytes to two sites, which a hub's tap would take for one packet that was moved. Its own
/// site's probes list each such flow under this digest. It is stored, so it must never change.
[[nodiscard]] uint64_t fanned_out_digest(const FlowKey& flow);

/// Appends the traces of groups' senders (batch/sender_traces.h). In a network with hubs, also appends those of some
/// flows that fan out from `home`. If it is a hub, appends one for each unicast sample that came from another site.
void add_destination_traces(const config::Network& network, config::SiteId home,
                            std::span<const packet::Sample> samples, std::vector<packet::Trace>& traces);

}  // namespace sojourn::batch
