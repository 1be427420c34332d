// This process's memory, as the kernel counts it.
#pragma once

#include <memory>

#include "base/memory.h"
#include "base/result.h"

namespace sojourn::io {

/// Null under a sanitizer, whose own memory is many times the program's.
[[nodiscard]] Result<std::unique_ptr<MemoryGauge>> open_memory_gauge();

}  // namespace sojourn::io
