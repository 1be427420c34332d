// This process's memory, as the kernel counts it.
#pragma once

#include <functional>
#include <memory>

#include "base/memory.h"
#include "base/result.h"
#include "base/time.h"

namespace sojourn::io {

/// While the process needs over `tight_bytes`, it takes no new huge pages: they save CPU, but a few bytes can claim
/// one. Well below that it keeps the pages that it frees, so that huge ones stay whole. Each reading of the gauge sees
/// to this, and under Saving::none acts as if there were room. Null under a sanitizer, whose own memory is many times
/// the program's.
[[nodiscard]] Result<std::unique_ptr<MemoryGauge>> open_memory_gauge(
    size_t tight_bytes,
    std::function<Nanos()> now = [] { return std::chrono::steady_clock::now().time_since_epoch(); });

}  // namespace sojourn::io
