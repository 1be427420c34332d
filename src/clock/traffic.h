// The few crossings that say most about the clocks.
#pragma once

#include <map>
#include <span>

#include "clock/timeline.h"

namespace sojourn::clock {

using Pair = std::pair<Node, Node>;

struct PairTraffic {
  std::vector<Crossing> fastest;  ///< One for every 8 ms that had any, and a slow first or last one.
  // Over the crossings that left in the second.
  Span departures;
  Span arrivals;
  Span leads;  ///< Arrival's reading less departure's.
  /// On a hop with no source, how far one packet's lead stands out. Both clocks may have stepped while it was under
  /// way.
  Us lone_excess = 0;
};

using Traffic = std::map<Pair, PairTraffic>;

/// Leaves out the crossings that have an untimed stamp. `hops` are evidence only, and will not be timed.
[[nodiscard]] Traffic summarise(std::span<const Timeline> timelines, Second second, std::span<const Crossing> crossings,
                                std::span<const Crossing> hops);

}  // namespace sojourn::clock
