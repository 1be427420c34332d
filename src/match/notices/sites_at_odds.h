// Whether a contradiction between two sites' clocks concerns another lane of one of them (docs/clocks.md).
//
// Packets show that two sites disagree, but not which is wrong. So both get a notice, and each of their lanes looks for
// evidence that its own two ends agree.
#pragma once

#include "match/fate/loss/packet_balance.h"
#include "match/notices/contradictions.h"

namespace sojourn::match {

/// A lead is understated by its path's delay and by rounding. A usual delay can hide a lead of this size.
inline constexpr Time lead_error = usual_longest_delay + slot_time;

/// Whether several sites contradict a site of the window's lane, or the lane's other site does.
[[nodiscard]] bool is_outvoted(const Window& window, std::span<const Contradiction> contradictions);

/// Whether several sites contradict one, and by amounts that show its own clocks to be `least` or more apart.
[[nodiscard]] bool is_divided(std::span<const Contradiction> contradictions, Time least);

/// Whether no packet of the deep slots, which may be required, shows that the two stages' clocks are near each other.
[[nodiscard]] bool may_be_far_apart(Window& window);

/// Whether the window's two stages may be `least` or more apart, given how other sites contradict each. The deep slots
/// are required if nothing in the window rules that out.
[[nodiscard]] bool may_be_at_odds(Window& window, std::span<const Contradiction> near,
                                  std::span<const Contradiction> far, Time least);

}  // namespace sojourn::match
