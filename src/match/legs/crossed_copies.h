// `wan` gives each copy of a packet the arrival on its own carrier. A hub that is on both may have swapped them.
#pragma once

#include "match/fate/follow.h"

namespace sojourn::match {

/// Takes from such copies their delays, and their fates unless all fared alike. It spares them if the path's other
/// packets all keep to their carriers. `wan` reads no hub's records, so the legs say the rest.
void doubt_crossed_copies(const Window& window, Followed& followed);

}  // namespace sojourn::match
