// A hub's NAT gives another site's packets an address of the hub, so a probe files them on the hub's lane. Verdicts on
// their own lane cannot read that one. So what a probe exchanges with a hub leaves a trace too
// (journal/bugs/fixed/flows-6.md).
#pragma once

#include "batch/batch.h"

namespace sojourn::batch {

/// The digest under which such a trace is listed. Only a lane that passes the hub looks for it, and only in its own
/// direction. It keeps the leading bits, by which traces are shed. It is stored, so it must never change.
[[nodiscard]] constexpr uint64_t marked_for_hub(uint64_t digest, config::SiteId hub, Direction direction) {
  constexpr uint64_t odd = 0x9e3779b97f4a7c15;
  const uint64_t hash = (2 * uint64_t{hub} + (direction == Direction::inbound ? 1 : 0)) * odd;
  return digest ^ (hash >> (packet::core_bits + most_shed_bits) | 1) << packet::core_bits;
}

/// The digest under which a receiver lists a datagram from a hub once more, with the tag of the address that sent it.
/// It is stored, so it must never change.
[[nodiscard]] constexpr uint64_t marked_for_its_sender(uint64_t digest) {
  constexpr uint64_t odd = 0xc2b2ae3d27d4eb4f;
  return digest ^ (odd >> (packet::core_bits + most_shed_bits) | 1) << packet::core_bits;
}

/// Appends one for each sample that `home` exchanged with a hub, or sent as one. If they will be shed to fit
/// `room_bytes`, each service of each of the hub's addresses keeps one, as an extra trace. A datagram that two
/// of those addresses exchange leaves one more with another port, since equal traces are listed once. If there
/// is room, one datagram that came from each such service is listed with its sender.
void add_hub_traces(const config::Network& network, config::SiteId home, std::span<const packet::Sample> samples,
                    size_t room_bytes, std::vector<packet::Trace>& traces);

}  // namespace sojourn::batch
