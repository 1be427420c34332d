// The ways that the network file lets a lane's packets take (docs/routes.md).
#pragma once

#include "config/network.h"

namespace sojourn::config {

/// Whether either end has a `via`, even one that names only the other end.
[[nodiscard]] bool has_legs(const Network& network, Lane lane);
/// The sites that either end lists, less the ends, in order of id.
[[nodiscard]] std::vector<SiteId> sites_on_the_way(const Network& network, Lane lane);

/// Whether what leaves a site by one may arrive at another site by the other.
[[nodiscard]] bool may_exchange(const Probe& one, const Probe& other);
/// Whether a hand-off's circuit may end at that site.
[[nodiscard]] bool may_lead_to(const Network& network, const Probe& handoff, SiteId site);
/// Whether a hand-off can exchange traffic with another of the lane's ends, or of the sites on its way.
[[nodiscard]] bool may_carry(const Network& network, const Probe& handoff, Lane lane);
/// The probes of an end, or the hand-offs of a site on the way, that the lane can use, in the site's order. If the
/// circuits leave an end no hand-off, the file cannot be right about this lane, and the end keeps them all.
[[nodiscard]] std::vector<ProbeId> probes_of(const Network& network, Lane lane, SiteId site);

[[nodiscard]] bool is_multicast(const Prefix& prefix);
/// Whether no router forwards any of these groups.
[[nodiscard]] bool is_link_local_multicast(const Prefix& groups);

}  // namespace sojourn::config
