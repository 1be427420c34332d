// Decides each step that a packet began in the second: a leg if it left a site, and a transit if it came to one.
//
// Whether a packet was lost is asked only once, of `wan`, whose rules know tunnels, leaky taps and twins. Its journey
// then says where. So a loss shows on one step and no other.
#pragma once

#include <set>

#include "match/legs/itinerary.h"
#include "match/legs/wan_outcome.h"

namespace sojourn::match {

struct Steps {
  std::array<Followed, 2> by_role;              ///< By the role of the visit that they begin with.
  std::array<std::vector<Packet>, 2> pursuers;  ///< Likewise: later steps that may have overtaken those.
  /// The window must be closed up to here for none of them to be pending.
  Time open_until = INT64_MIN;
  std::set<Second> unheard;  ///< Some packets left in these seconds, of which `wan` has no outcome yet.

  /// For a packet that left in that second. Null if it is unheard.
  const WanOutcome* consult(const WanOutcomes& outcomes, const Window& window, Second second);
};

/// Leaves packets delivered, borderline, lost, unknown or pending. `window` is on all the route's hand-offs.
[[nodiscard]] Steps follow_steps(const Route& route, Window& window, Itinerary& itinerary, const WanOutcomes& outcomes);

}  // namespace sojourn::match
