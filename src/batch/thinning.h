// What overloaded collectors ask of their probes (docs/load.md#overload).
#pragma once

#include <algorithm>
#include <cstdint>

namespace sojourn::batch {

/// Each step halves the sampling once more. Watched flows keep their rate until the others have had all their steps.
struct Thinning {
  static constexpr int most_halvings = 6;
  static constexpr int most_steps = 2 * most_halvings;

  uint8_t steps = 0;

  /// Of flows that no watch takes.
  [[nodiscard]] constexpr int halvings() const { return std::min<int>(steps, most_halvings); }
  [[nodiscard]] constexpr int watch_halvings() const { return std::min<int>(steps, most_steps) - halvings(); }

  auto operator<=>(const Thinning&) const = default;
};

}  // namespace sojourn::batch
