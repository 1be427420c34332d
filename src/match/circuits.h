// Which hand-offs a verdict can do without, since the network file's circuits lead no packet to them (docs/routes.md).
#pragma once

#include "match/input/route.h"

namespace sojourn::match {

/// Leaves out the hand-offs that the path cannot use, and the far ends of circuits that nothing entered. One that has
/// reported the lane's packets all the same, in the window that ends at `horizon`, stays: a mistake in the file must
/// not read as loss. Only for a verdict that requires the route's departures, or it would depend on whether their
/// batches had come.
[[nodiscard]] Route without_idle_circuits(const Route& route, Second second, Slot horizon);

struct RouteInUse {
  Route route;
  NodeSet awaited = 0;  ///< The verdict must require these too, since they may show that a blind hand-off is idle.
};

/// The same for any two stages. It also leaves out a hand-off whose circuit's other ends saw nothing of the lane,
/// unless the segment counts what leaves by it: they would see nothing either if the circuit lost it all.
[[nodiscard]] RouteInUse route_in_use(const Route& route, Stage from, Stage to, Second second, Slot horizon);

/// Whether it has no trouble but those of an idle circuit's tap, which may well be silent or have no link.
[[nodiscard]] bool may_be_merely_idle(const batch::Header& header);

/// The probes that can see a packet after `from` has.
[[nodiscard]] NodeSet reach_of(const Route& route, Node from);

/// The edges of the hub that a hand-off on the way is at, as far as the route has room for them (lane_input.cpp).
[[nodiscard]] NodeSet edges_beside(const Route& route, Node handoff);

/// For each of these departures, itself and the hand-offs that it leads to. Empty if any two of them can meet.
[[nodiscard]] std::vector<NodeSet> strands_of(const Route& route, NodeSet departures);

}  // namespace sojourn::match
