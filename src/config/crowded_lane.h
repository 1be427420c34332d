// Holds a network file to most_probes_per_route.
#pragma once

#include "config/network.h"

namespace sojourn::config {

/// A lane that could use more probes than that, if there is one.
[[nodiscard]] std::optional<Lane> find_crowded_lane(const Network& network);

}  // namespace sojourn::config
