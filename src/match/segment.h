// The verdict on one segment of one direction in one second.
#pragma once

#include "match/rows/tally.h"

namespace sojourn::match {

struct SegmentEnds {
  Stage from = 0;
  Stage to = 0;
};

/// Unset if the route has no such segment.
[[nodiscard]] std::optional<SegmentEnds> ends_of(const Route& route, Segment segment);

struct SegmentJudgement {
  SegmentVerdict verdict;
  std::vector<std::pair<config::ProbeId, Slot>> awaited;
  std::string clock_blame;
};

/// The segment must exist. If it is not settled, it has entries only if `provisional`.
[[nodiscard]] SegmentJudgement judge_segment(const Route& route, Segment segment, Second second, bool provisional,
                                             FlowIndex& flows);

}  // namespace sojourn::match
