// What lone packets say about the two ends' clocks, which decides whether a wait can be measured on the axis.
#pragma once

#include "match/fate/lone.h"

namespace sojourn::match {

/// A clock that lies by less than this does not put the loss wait in doubt.
inline constexpr Time lie_tolerance = 250'000;

struct ClockAgreement {
  /// A sample stops at about this many packets each way, if the axis is vouched for.
  static constexpr size_t most_witnesses = 32;

  NodeSet doubted = 0;  ///< The near probes whose packets' waits the clocks may have cut short.
  /// On the far stage's axis, a packet that is delivered arrives within these times of leaving.
  DelayRange delays;
  Time likely_delay = 0;  ///< Well above the sample's slowest packet, and huge if it has none.
  Time back_lead = 0;     ///< How long before they left the packets that come back may seem to arrive.
  bool may_lie = false;   ///< Strangers may be packets that a clock has misplaced.
  size_t crossed = 0;     ///< The packets of the sample that matched in the segment's own direction.
};

/// For a packet that seems to arrive before it left: whether the same bytes also left before the window, so that the
/// arrival may be theirs. Requires the first stage's deep slots.
[[nodiscard]] bool has_an_earlier_twin(Window& window, const Stretch& stretch, const Group& group);

/// An axis that nothing vouches for requires the deep slots, if no packet of the window matches.
[[nodiscard]] ClockAgreement agreement_of(Window& window);

}  // namespace sojourn::match
