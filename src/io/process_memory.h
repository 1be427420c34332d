// This process's memory, as the kernel counts it.
#pragma once

#include <memory>

#include "base/memory.h"
#include "base/result.h"

namespace sojourn::io {

/// While the process needs over `tight_bytes`, it takes no new huge pages: they save CPU, but a few bytes can claim
/// one. Null under a sanitizer, whose own memory is many times the program's.
[[nodiscard]] Result<std::unique_ptr<MemoryGauge>> open_memory_gauge(size_t tight_bytes);

}  // namespace sojourn::io
