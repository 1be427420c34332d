// Digests by which a verdict can tell that a probe followed another network file, of which it has no copy.
#pragma once

#include "config/network.h"

namespace sojourn::batch {

/// Tells apart the sets of probes, and their positions, that network files give the site. A packet that none of them
/// saw is lost, so a verdict is wrong if its file lacks one.
[[nodiscard]] inline uint16_t roster_of(const config::Network& network, config::SiteId site) {
  uint64_t sum = 0;
  for (const config::Probe& probe : network.probes) {
    if (probe.site == site) sum += uint64_t{probe.id} * (2 * static_cast<uint64_t>(probe.position) + 1);
  }
  return static_cast<uint16_t>(sum * 0x9e3779b97f4a7c15ULL >> 48);
}

/// Tells apart the addresses that network files give their sites. Never 0.
[[nodiscard]] inline uint16_t addresses_of(const config::Network& network) {
  uint32_t sum = 0;
  for (const config::Site& site : network.sites) {
    for (const Prefix& prefix : site.prefixes) sum += config::id_of(site.name + ' ' + format_prefix(prefix));
  }
  return static_cast<uint16_t>(sum % UINT16_MAX + 1);
}

}  // namespace sojourn::batch
