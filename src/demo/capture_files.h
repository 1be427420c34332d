// An emulation as files, for `analyze`, for probes with `--read`, and for other tools.
#pragma once

#include "emulator/emulation.h"
#include "packet/sampler.h"

namespace sojourn::demo {

/// Writes network.toml, a capture for each probe, and truth.csv, which has each path's true totals.
[[nodiscard]] Result<> write_capture_files(const emulator::EmulationPtr& emulation, const packet::HashSecret& secret,
                                           const std::filesystem::path& folder);

}  // namespace sojourn::demo
