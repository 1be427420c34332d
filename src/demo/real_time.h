// This machine's clock, which is true time for an emulation that runs live.
#pragma once

#include "emulator/emulation.h"

namespace sojourn::demo {

[[nodiscard]] Nanos wall_now();
/// Negative before the traffic starts.
[[nodiscard]] Nanos time_into(const emulator::Emulation& emulation);

/// What the first SIGINT or SIGTERM does. The next one always abandons the run.
enum class FirstSignal : uint8_t { ends_traffic, abandons_run };

/// From here on those signals are only noted, and a write to a dead probe only fails.
void catch_signals(FirstSignal first);
[[nodiscard]] bool interrupted();
/// Every wait should end, and nothing more be read.
[[nodiscard]] bool abandoned();

}  // namespace sojourn::demo
