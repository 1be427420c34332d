// Two taps that see each other's frames look like copies on two carriers. Other packets can tell which it is.
#pragma once

#include "match/input/route.h"

namespace sojourn::match {

/// Whether one of the lane's directions shows that `tap` does not see the frames that pass `other`, at the same site.
[[nodiscard]] bool is_deaf_to(const Route& route, SlotRange slots, Node tap, Node other);

}  // namespace sojourn::match
