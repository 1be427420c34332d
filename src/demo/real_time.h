// This machine's clock, which is true time for an emulation that runs live.
#pragma once

#include "emulator/emulation.h"

namespace sojourn::demo {

[[nodiscard]] Nanos wall_now();
/// Negative before the traffic starts.
[[nodiscard]] Nanos time_into(const emulator::Emulation& emulation);

/// From here on the first SIGINT or SIGTERM is only noted, and a write to a dead probe only fails.
void catch_signals();
[[nodiscard]] bool interrupted();

}  // namespace sojourn::demo
