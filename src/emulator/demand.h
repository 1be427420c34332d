// Who sends how much to whom: a mesh of the first sites, and spokes that talk only to those.
#pragma once

#include <map>

#include "emulator/scenario.h"

namespace sojourn::emulator {

/// Each site's traffic by destination, in units of `traffic.packets_per_second`. Both directions get the same.
using Demand = std::vector<std::map<size_t, double>>;

[[nodiscard]] Demand draw_demand(const Scenario& scenario, uint64_t seed);

}  // namespace sojourn::emulator
