// A contradiction proves that some claim is false, but not which.
#pragma once

#include "clock/graph.h"

namespace sojourn::clock {

struct Consistent {
  Graph graph;
  Us contradiction = 0;  ///< What it was before the graph's doubts were left out.
};

/// Leaves out every claim that could alone be the cause. Keeping any of those would risk keeping the false one.
[[nodiscard]] Consistent consistent_graph(const config::Network& network, std::span<const Timeline> timelines,
                                          const Traffic& traffic);

}  // namespace sojourn::clock
