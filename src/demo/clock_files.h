// Plays the time daemon for the probes whose clock source is a file.
#pragma once

#include "emulator/emulation.h"

namespace sojourn::demo {

/// Rewrites the file of each such tap that has not yet lost its source. Call it every second or more often.
void refresh_clock_files(const emulator::Emulation& emulation, const std::filesystem::path& folder);

}  // namespace sojourn::demo
