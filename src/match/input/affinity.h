// What the names of carriers and circuits say about the ways between two sites.
#pragma once

#include "match/input/route.h"

namespace sojourn::match {

/// How well the network file fits a packet that leaves by one probe and next comes to the other: below 0 badly, and
/// above 0 well.
[[nodiscard]] int affinity(const Route& route, Node from, Node to);
/// The best of those between two sets, such as taps that see each other's frames.
[[nodiscard]] int best_affinity(const Route& route, NodeSet from, NodeSet to);

}  // namespace sojourn::match
