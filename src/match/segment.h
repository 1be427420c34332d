// The verdict on one segment of one direction in one second.
#pragma once

#include "match/fate/horizon.h"
#include "match/rows/tally.h"

namespace sojourn::match {

struct SegmentEnds {
  Stage from = 0;
  Stage to = 0;
};

/// Unset if a route with these stages has no such segment. Legs and transits lie between the ends of `wan`.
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

/// Whether either end has a slice of the path in the window. A blind probe goes on sending empty ones for the paths
/// that were in use when it last could see.
[[nodiscard]] bool has_traffic(const Window& window);
/// In order: the probes that the window lacks, and that are behind the others.
[[nodiscard]] std::vector<std::string> late_probes(const Window& window);

/// The segment must exist, and be a main one or a path's only leg. If it is not settled, it has entries only if
/// `provisional`. The `absent` probes have a gap in the second, and were expected to see.
[[nodiscard]] SegmentJudgement judge_segment(const Route& route, Segment segment, Second second, NodeSet absent,
                                             bool provisional, Progress& progress, CrossingMemo& witnesses,
                                             FlowIndex& flows);

}  // namespace sojourn::match
