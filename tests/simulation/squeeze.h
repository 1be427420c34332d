// A run in which the collectors have too little of something, beside whatever faults it has (docs/testing.md).
#pragma once

#include "simulation/plan.h"

namespace sojourn::simulation {

/// `cores`: for a minute, the collectors are offered twice what they can match. It takes the place of mode and faults.
/// `memory`: for two thirds of the time each collector is at its budget, so that its shards keep no joins.
BOOST_DEFINE_FIXED_ENUM_CLASS(Squeeze, uint8_t, none, cores, memory)

inline constexpr Nanos surge_length = 60s;

/// The surge ends at `faults_end`, and the traffic goes on for long enough to see the sampling recover.
[[nodiscard]] Plan draw_surge(Dice dice);

}  // namespace sojourn::simulation
