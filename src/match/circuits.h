// Which hand-offs a verdict can do without, since the network file's circuits lead no packet to them (docs/routes.md).
#pragma once

#include "match/input/route.h"

namespace sojourn::match {

/// Leaves out the hand-offs that the path cannot use, and those at the far end of circuits that nothing entered in
/// the window that ends at `horizon`. One that has reported the lane's packets all the same stays, so that a mistake
/// in the file does not read as loss.
[[nodiscard]] Route without_idle_circuits(const Route& route, Second second, Slot horizon);

/// The probes that can see a packet after `from` has.
[[nodiscard]] NodeSet reach_of(const Route& route, Node from);

}  // namespace sojourn::match
