// A packet that none of a site's probes saw is lost, so a verdict is wrong if its network file lacks one of them.
#pragma once

#include "config/network.h"

namespace sojourn::batch {

/// Tells apart the sets of probes, and their positions, that network files give the site.
[[nodiscard]] inline uint16_t roster_of(const config::Network& network, config::SiteId site) {
  uint64_t sum = 0;
  for (const config::Probe& probe : network.probes) {
    if (probe.site == site) sum += uint64_t{probe.id} * (2 * static_cast<uint64_t>(probe.position) + 1);
  }
  return static_cast<uint16_t>(sum * 0x9e3779b97f4a7c15ULL >> 48);
}

}  // namespace sojourn::batch
