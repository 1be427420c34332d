#pragma once

#include "base/time.h"

namespace sojourn::batch {

/// The kernel stamps a frame after the interrupt that announces it. Only a probe on an interface states just this
/// `stamp_lateness`. A file or stream states none, or the tick of its clock.
inline constexpr Nanos software_stamp_lateness = 20us;

}  // namespace sojourn::batch
