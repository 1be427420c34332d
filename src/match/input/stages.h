// The roles that the probes at a path's two ends have, in the order in which a packet passes them.
#pragma once

#include "packet/sampler.h"

namespace sojourn::match {

using Stage = int;
inline constexpr Stage source_edges = 0;
inline constexpr Stage source_handoffs = 1;
inline constexpr Stage destination_handoffs = 2;
inline constexpr Stage destination_edges = 3;
inline constexpr Stage stage_count = 4;
using StageSet = uint8_t;

constexpr bool at_source(Stage stage) { return stage <= source_handoffs; }
constexpr bool is_edges(Stage stage) { return stage == source_edges || stage == destination_edges; }
/// The other stage of the same site.
constexpr Stage sibling_of(Stage stage) {
  if (at_source(stage)) return is_edges(stage) ? source_handoffs : source_edges;
  return is_edges(stage) ? destination_handoffs : destination_edges;
}
/// The same probes, for traffic in the other direction.
constexpr Stage opposite(Stage stage) { return destination_edges - stage; }

constexpr Stage stage_of(config::Position position, bool is_source) {
  const Stage stage = position == config::Position::edge ? source_edges : source_handoffs;
  return is_source ? stage : opposite(stage);
}

}  // namespace sojourn::match
