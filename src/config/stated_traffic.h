// What the network file says of each site's traffic. It serves only to size a deployment, and no result depends on it.
#pragma once

#include <map>

#include "config/network.h"

namespace sojourn::config {

struct StatedTraffic {
  std::optional<double> packets_per_second;  ///< At each of its probes.
  std::optional<double> watched_per_second;  ///< The records that watches add there.
  /// How many sites it exchanges traffic with. Two sites do if either has the other in its `talks_to`, or if neither
  /// has that key.
  size_t peers = 0;
};

/// For every site. It reads the network's text again.
[[nodiscard]] std::map<SiteId, StatedTraffic> stated_traffic_of(const Network& network);

}  // namespace sojourn::config
