// Probes count packets under the addresses that they see. Across a NAT, two stages' counts can be compared only once
// the far stage's are under the near stage's names too (journal/bugs/chaos-2.md).
#pragma once

#include "match/fate/loss/volumes.h"
#include "match/input/window.h"

namespace sojourn::match {

/// What the window's far stage saw of either track. A place also has the counts of those that it is translated to or
/// from, as the pairs of both directions show, and the packets that the stage traced off the lane.
[[nodiscard]] Volumes far_volumes(const Window& window, const Track& track, SlotRange slots, bool by_samples);

/// Calls `visit(near, far)` with the two names of each flow that the window has paired across a rewriting device. The
/// flows of the way back are reversed, so a source is always at the near end.
void for_each_translation(const Window& window, const std::function<void(const FlowKey&, const FlowKey&)>& visit);

}  // namespace sojourn::match
