// Steps that only one direction of traffic shows, because the other is too thin or has not begun.
//
// One direction cannot tell a step from a change of route. So a sudden and lasting jump in its delay is taken for a
// step, unless other traffic of that clock shows none.
#pragma once

#include "clock/steps.h"

namespace sojourn::clock {

/// One direction's limits, seen from the clock under suspicion.
struct Leg {
  std::span<const Limit> limits;
  bool outward = false;
  bool is_hop = false;  ///< Within a site.

  [[nodiscard]] Us Limit::*own_clock() const { return outward ? &Limit::sent : &Limit::received; }
  [[nodiscard]] Us Limit::*other_clock() const { return outward ? &Limit::received : &Limit::sent; }
  /// By the other clock, since one that steps back reads the same twice.
  [[nodiscard]] std::vector<Limit> in_order() const;
};

/// A jump that only one direction shows must be this large, and so many times its usual variation.
inline constexpr Us least_jump = 500;
inline constexpr double standing_clear = 4;

/// The step that would explain the leg's largest jump, if that stands well clear of its usual variation.
[[nodiscard]] std::optional<Step> find_jump(const Leg& leg, double drift);

/// Whether the leg has limits on both sides of the step, and they do not show it.
[[nodiscard]] bool disproves(const Leg& leg, const Step& step);

}  // namespace sojourn::clock
