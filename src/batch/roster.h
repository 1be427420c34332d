// Digests of the network file that a probe follows. Its batches and its status carry them, so that a verdict can tell
// whether that file said the same as its own, even with no copy of it. They are stored, and must never change.
#pragma once

#include "config/network.h"

namespace sojourn::batch {

/// Tells apart the sets of probes, and their positions, that network files give the site. A packet that none of them
/// saw is lost, so a verdict is wrong if its file lacks one.
[[nodiscard]] inline uint32_t positions_digest(const config::Network& network, config::SiteId site) {
  uint64_t sum = 0;
  for (const config::Probe& probe : network.probes) {
    if (probe.site == site) sum += uint64_t{probe.id} * (2 * static_cast<uint64_t>(probe.position) + 1);
  }
  return static_cast<uint32_t>(sum * 0x9e3779b97f4a7c15ULL >> 32);
}

/// Also tells apart their carriers, since rows name them, and their circuits.
[[nodiscard]] inline uint32_t roster_digest(const config::Network& network, config::SiteId site) {
  uint32_t sum = positions_digest(network, site);
  for (const config::Probe& probe : network.probes) {
    if (probe.site == site && !probe.carrier.empty()) sum += config::id_of(probe.name + ' ' + probe.carrier);
    if (probe.site == site && !probe.circuit.empty()) sum += config::id_of(probe.name + '\n' + probe.circuit);
  }
  return sum;
}

/// Tells apart the addresses that network files give their sites, and the hubs and groups. Never 0.
[[nodiscard]] inline uint32_t addresses_digest(const config::Network& network) {
  uint32_t sum = 0;
  for (const config::Site& site : network.sites) {
    for (const Prefix& prefix : site.prefixes) sum += config::id_of(site.name + ' ' + format_prefix(prefix));
    for (const config::SiteId hub : site.via) sum += config::id_of(site.name + '\n' + network.site(hub)->name);
  }
  for (const config::Multicast& table : network.multicast) {
    uint32_t receivers = 0;
    for (const config::SiteId receiver : table.receivers) receivers += receiver;
    for (const Prefix& groups : table.groups)
      sum += config::id_of(std::to_string(receivers) + '\t' + format_prefix(groups));
  }
  return sum != 0 ? sum : UINT32_MAX;
}

/// A stored batch from before version 6 has one of these two, of 16 bits.
[[nodiscard]] inline uint16_t short_roster(const config::Network& network, config::SiteId site) {
  return positions_digest(network, site) >> 16;
}
[[nodiscard]] inline uint16_t short_addresses(uint32_t digest) { return digest % UINT16_MAX + 1; }

}  // namespace sojourn::batch
