// The verdict on one segment of one direction in one second.
#pragma once

#include "match/fate/horizon.h"
#include "match/rows/tally.h"

namespace sojourn::match {

struct SegmentEnds {
  Stage from = 0;
  Stage to = 0;
};

/// Unset if a route with these stages has no such segment.
[[nodiscard]] std::optional<SegmentEnds> ends_of(StageSet stages, Segment segment);

struct SegmentJudgement {
  SegmentVerdict verdict;
  std::vector<std::pair<config::ProbeId, Slot>> awaited;
  std::string clock_blame;
};

/// How far earlier calls got with a segment that stayed open. It only saves doing that work again,
/// and holds for as long as the input that they read stays as it is.
struct Progress {
  std::optional<Slot> horizon;  ///< The next one to try.
  Slot read_from = latest_slot;
  Straggler straggler;
};

/// The segment must exist. If it is not settled, it has entries only if `provisional`. The `absent` probes have a
/// gap in the second, and were expected to see.
[[nodiscard]] SegmentJudgement judge_segment(const Route& route, Segment segment, Second second, NodeSet absent,
                                             bool provisional, Progress& progress, WitnessMemo& witnesses,
                                             FlowIndex& flows);

}  // namespace sojourn::match
