#pragma once

#include "analyze/analysis.h"

namespace sojourn::analyze {

/// Analysis reads a capture more than once, so standard input ("-") or a pipe is first copied to a nameless temporary
/// file.
[[nodiscard]] Result<Capture> capture_from(const std::string& path, config::ProbeId probe);

}  // namespace sojourn::analyze
