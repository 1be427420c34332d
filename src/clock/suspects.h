// A contradiction proves that some claim is false, but not which.
#pragma once

#include "clock/graph.h"

namespace sojourn::clock {

struct Consistent {
  Graph graph;
  Us contradiction = 0;  ///< What it was before the graph's doubts were left out.
};

/// The probes whose sources dispute the collectors' time while another probe's source confirms it. If all sources
/// dispute it, the collectors are wrong.
[[nodiscard]] NodeSet outvoted_sources(std::span<const Timeline> timelines);

/// The probes whose sources no bound may rest on, whatever the packets at hand show: those that are outvoted, and those
/// that packets elsewhere contradict.
[[nodiscard]] NodeSet disputed_sources(std::span<const Timeline> timelines);

/// Leaves out every claim that could alone be the cause. Keeping any of those would risk keeping the false one.
[[nodiscard]] Consistent consistent_graph(const config::Network& network, std::span<const Timeline> timelines,
                                          const Traffic& traffic);

}  // namespace sojourn::clock
