#include "match/input/affinity.h"

#include <climits>

namespace sojourn::match {

int affinity(const Route& route, Node from, Node to) {
  if (!route.taps[from].partners.contains(to)) return -2;
  const config::Probe& near = *route.taps[from].probe;
  const config::Probe& far = *route.taps[to].probe;
  if (!near.circuit.empty() && !far.circuit.empty()) return 2;
  if (near.carrier.empty() || far.carrier.empty()) return 0;
  return near.carrier == far.carrier ? 1 : -1;
}

int best_affinity(const Route& route, NodeSet from, NodeSet to) {
  int best = INT_MIN;
  for_each_node(from, [&](Node near) {
    for_each_node(to, [&](Node far) { best = std::max(best, affinity(route, near, far)); });
  });
  return best;
}

}  // namespace sojourn::match
