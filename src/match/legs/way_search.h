// Lists every way by which one copy of a packet may have gone to the path's destination.
//
// A multicast packet is copied for other receivers, and a blind tap hides what passed it, so several ways may fit the
// same sightings. To pick the likeliest would state a guess as fact. So the search ranks nothing: it walks back from
// the destination to the source, by circuit or else by carrier. Each stop was seen, or its tap may have missed the
// packet, or the packet never got so far. Hop limits and times must not run backwards.
#pragma once

#include "match/legs/journey.h"
#include "match/legs/tree_signs.h"

namespace sojourn::match {

struct WayStop {
  uint8_t visit = 0;  ///< Its place among the question's.
  Role role = Role::comes;
  bool is_before_a_gap = false;  ///< The packet may then have passed a tap unseen.
};

struct Way {
  boost::container::small_vector<WayStop, 8> stops;  ///< Those that were seen, in order.
  NodeSet missed_by = 0;                             ///< The taps that must have missed it, if it went this way.

  [[nodiscard]] bool has(size_t visit) const { return std::ranges::count(stops, visit, &WayStop::visit) > 0; }
};
using Ways = std::vector<Way>;

struct WayQuestion {
  FlowId flow = 0;
  /// One packet's sightings at the source and at hubs, and then this copy's arrival if it has one. There must be some.
  std::span<const Visit> visits;
  NodeSet unsure = 0;  ///< The taps that may have missed it.
  /// The destination's hand-offs by which it may have come, or for a missing copy been due.
  NodeSet entries = 0;
  bool has_loose_arrival = false;  ///< The last sighting shows that it arrived, but not when.
  bool is_overdue = false;         ///< It is missing, and no longer just on its way.
  bool trusts_clocks = true;
};

/// Whether one sighting cannot have come before the other, for all that their clocks may be `slack` apart.
[[nodiscard]] inline bool is_too_late_for(const Visit& one, const Visit& next, Time slack) {
  return one.at() > next.at() + slack;
}

/// Empty if none fits, or too many do to list. Each way of a unicast packet has all its sightings.
/// Unless it `is_overdue`, the answer depends on the sightings' times only by is_too_late_for().
[[nodiscard]] Ways search_ways(const Route& route, GroupWays& ways, TreeSigns& signs, Time slack,
                               const WayQuestion& question);

}  // namespace sojourn::match
