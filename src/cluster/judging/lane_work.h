// One lane that is awake: its plan, and the judges that carry it out.
#pragma once

#include "cluster/judging/lane_plan.h"

namespace sojourn::cluster {

/// One errand at a time uses its judge.
struct Bench {
  std::shared_ptr<Judge> judge;  ///< Null if it holds nothing, or is away on an errand.
  std::optional<Nanos> away_since;
  bool was_slow = false;  ///< Its last errand.
  size_t bytes = 0;       ///< That the judge held after that.
};

/// Scouts and live verdicts read the same joins, so they share a judge, and scouts go first. If an errand keeps that
/// judge away for long, scouts get a judge of their own for a while. So only a slow lane is ever joined twice.
struct LaneWork {
  explicit LaneWork(const Outlook& outlook) : plan(outlook) {}

  LanePlan plan;
  Bench live;
  Bench deputy;
  /// These two keep their judges only in the middle of a run.
  Bench latecomers;  ///< For live seconds whose joins have gone. Going back for them would cost the later ones theirs.
  Bench backlog;
  Second joined_from = earliest_slot;  ///< The live judge has let earlier seconds' joins go.
  Nanos slow_until{};
  Nanos deputy_left_at{};  ///< On its last errand.
  /// These are by Work.
  std::array<std::optional<Nanos>, 3> costs;  ///< Of a second, lately.
  std::array<std::optional<Second>, 3> queued_at;
  /// Unix times since which input has waited for scouts: what is queued, and what is in an errand.
  std::optional<Nanos> scouts_called_at;
  std::optional<Nanos> scouting_since;
};

}  // namespace sojourn::cluster
