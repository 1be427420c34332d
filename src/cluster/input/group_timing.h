// Decides how long a batch may wait for others. Each group costs every collector messages, a sync and a look at its
// shards, whatever its size. So batches wait, but for those that the slowest rows are waiting for.
#pragma once

#include <vector>

#include "base/time.h"

namespace sojourn::cluster {

class GroupTiming {
 public:
  /// On the Unix clock, so that all collectors' groups reach a disk together. It is a multiple of Intake::beat_for().
  static constexpr Nanos period = 48ms;

  [[nodiscard]] static Nanos next_group(Nanos now) { return now - now % period + period; }

  /// Whether the slowest rows, or a backlog's pace, may depend on how soon a batch of `slot` is saved.
  [[nodiscard]] static bool may_be_urgent(Slot slot, Nanos loss_wait, Nanos now);
  /// When to hand on a batch of `slot` that has come `now`. Times are Unix.
  [[nodiscard]] Nanos due(Slot slot, Nanos loss_wait, Nanos now);

 private:
  // These are of the slots in which a loss wait ends, and count from the slot's end.
  Slot newest_ = earliest_slot;
  std::vector<Nanos> delays_;  // Since the first batch of that slot came.
  Nanos slow_delay_{};
};

}  // namespace sojourn::cluster
