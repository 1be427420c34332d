// A site with probes in both positions can check each tap against another. One with a single stage cannot.
#pragma once

#include <algorithm>

#include "config/network.h"

namespace sojourn::config {

[[nodiscard]] inline bool has_one_stage(const Network& network, SiteId site) {
  const auto position_of = [&](ProbeId probe) { return network.probe(probe)->position; };
  const std::vector<ProbeId>& probes = network.site(site)->probes;
  return std::ranges::adjacent_find(probes, std::not_equal_to(), position_of) == probes.end();
}

}  // namespace sojourn::config
