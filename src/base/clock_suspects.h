// Whose clock degraded a delay, as a stored second keeps it.
#pragma once

#include <cstdint>

namespace sojourn {

/// `each` is too poor by itself. With `either`, packets contradict the two, and one of them may be right.
enum class ClockSuspects : uint8_t { unrecorded, near, far, each, either };

/// For a row that has the delays of both.
constexpr ClockSuspects joined(ClockSuspects a, ClockSuspects b) {
  using enum ClockSuspects;
  if (a == unrecorded || b == unrecorded || a == b) return a == unrecorded ? b : a;
  return a == either || b == either ? either : each;
}

}  // namespace sojourn
