// A hub that receives a group may send it back out by the hand-off that brought it, whose probe reports only the first
// frame of each packet. If the tap missed that frame unawares, the second stands in its place: later than the arrival,
// and never bound for the hub's own hosts. Only its hop limit gives it away, which is lower than its neighbours'.
#pragma once

#include <set>

#include "match/input/window.h"

namespace sojourn::match {

/// A leaky tap may miss one side of a few packets in a row, but not of so many each way.
inline constexpr ptrdiff_t more_than_a_leak = 4;

/// The sightings at the destination's hand-offs that may be such second frames. A route that is longer for a moment
/// looks the same.
[[nodiscard]] std::set<const Sighting*> find_turned_round(const Window& window);

/// Whether the same hand-off of the destination had just seen the packet with a higher hop limit. A probe reports such
/// a second frame if the limit is so low that it may be a traceroute's.
[[nodiscard]] bool is_a_second_frame(const Window& window, const Group& group, const Sighting& seen);

}  // namespace sojourn::match
