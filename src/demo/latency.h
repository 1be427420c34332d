// Time to final, as lines of a report.
#pragma once

#include "demo/readers.h"

namespace sojourn::demo {

/// How long each kind of poll took, and how the scenario's kills and cuts showed in time to final.
[[nodiscard]] std::string describe_reads(const emulator::Emulation& emulation, const ReadFigures& reads);
/// Time to final over the whole run.
[[nodiscard]] std::string describe_time_to_final(const emulator::Emulation& emulation, const ReadFigures& reads);

}  // namespace sojourn::demo
