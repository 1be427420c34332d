// A probe's count of a path's packets takes in those of its groups. On a thin link it may take in too few or too many.
#pragma once

#include "match/input/shedding.h"
#include "match/input/window.h"

namespace sojourn::match {

/// Whether this near probe's count of the second may lack a group's packets or the path's unicast, or have copies that
/// a hub sends on.
[[nodiscard]] bool may_miscount_groups(const Window& window, Node from, const Shedding& shedding);

}  // namespace sojourn::match
