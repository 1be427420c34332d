// Which hand-offs a verdict can do without, since the network file's circuits lead no packet to them (docs/routes.md).
#pragma once

#include "match/input/route.h"

namespace sojourn::match {

/// Leaves out the hand-offs that the path cannot use. One that has reported the lane's packets all the same, in the
/// window that ends at `horizon`, stays: a mistake in the file must not read as loss.
[[nodiscard]] Route without_other_circuits(const Route& route, Second second, Slot horizon);
/// Also leaves out the far ends of circuits that nothing entered. Only for a verdict that requires the route's
/// departures, or it would depend on whether their batches had come.
[[nodiscard]] Route without_idle_circuits(const Route& route, Second second, Slot horizon);

/// The probes that can see a packet after `from` has.
[[nodiscard]] NodeSet reach_of(const Route& route, Node from);

}  // namespace sojourn::match
