// Where two carriers bring the same packets, an edge sees the faster copy before the slower one passes its hand-off.
// While the faster carrier's probe is off, that looks just like a wrong clock, so no delay can be given. But no clock
// is to blame until that probe is back.
#pragma once

#include "match/input/window.h"

namespace sojourn::match {

/// Puts the hand-off that is off in place of the clocks that `blame` says are contradicted within its site.
void blame_absent_handoffs(const Window& window, std::string& blame);

}  // namespace sojourn::match
