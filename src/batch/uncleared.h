// A tap that was caught missing packets is cleared only by later ones that it does not miss. Until those come, one
// notice carries the doubt on, and another then ends it (docs/leaky-taps.md).
#pragma once

#include "batch/batch.h"

namespace sojourn::batch {

/// The trait of the first. A release that does not know it takes it for a new miss.
inline constexpr uint32_t uncleared_trait = 1;
/// The second passes for a notice of a host that nobody has, so a release that does not know it ignores it.
inline constexpr uint8_t clearance_mark = most_one_in_log2 - 2;

[[nodiscard]] bool is_of_an_uncleared_tap(const auto& notice) {
  return notice.kind == Notice::Kind::seems_to_miss && notice.trait == uncleared_trait;
}

[[nodiscard]] bool is_a_clearance(const auto& notice) {
  return notice.kind == Notice::Kind::host_elsewhere && notice.one_in_log2 == clearance_mark;
}

}  // namespace sojourn::batch
