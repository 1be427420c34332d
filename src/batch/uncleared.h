// A tap that was caught missing packets is cleared only by later ones that it does not miss. While an outage keeps
// those away, this notice carries the doubt on (docs/leaky-taps.md).
#pragma once

#include "batch/batch.h"

namespace sojourn::batch {

/// The trait of such a notice. A release that does not know it takes it for a new miss.
inline constexpr uint32_t uncleared_trait = 1;

[[nodiscard]] bool is_of_an_uncleared_tap(const auto& notice) {
  return notice.kind == Notice::Kind::seems_to_miss && notice.trait == uncleared_trait;
}

}  // namespace sojourn::batch
