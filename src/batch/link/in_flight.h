#pragma once

#include "base/time.h"

namespace sojourn::batch {

/// A probe goes on sending for this long to a collector that has fallen silent.
inline constexpr Slot in_flight_slots = 5 * slots_per_second;

}  // namespace sojourn::batch
