// The verdicts on the legs and transits of one direction in one second (docs/routes.md).
#pragma once

#include "match/segment.h"

namespace sojourn::match {

/// `leg`, and then `transit`. They settle together, and not before `wan`. The other arguments are judge_segment()'s.
/// `wan_awaits` is what the caller has just found that `wan` waits for, if anything.
/// Legs also rest on `wan` in the seconds beside their own. `review_seconds` grows to hold those that need a review.
[[nodiscard]] std::array<SegmentJudgement, 2> judge_legs(const Route& route, Second second, NodeSet absent,
                                                         bool provisional, Progress& progress, CrossingMemo& witnesses,
                                                         FlowIndex& flows,
                                                         std::vector<std::pair<config::ProbeId, Slot>> wan_awaits,
                                                         SlotRange& review_seconds);

}  // namespace sojourn::match
