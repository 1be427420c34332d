// A clock that has just stepped forwards may be wrong, and no peer may be there to say so. Time that it closes for a
// probe whose input has ended is final for good, so for a while only time that the probes bear out counts as past.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace sojourn::cluster {

class StepGuard {
 public:
  /// A Unix time that has surely come. Call it often: `newest` is the newest slot that any probe has reported.
  [[nodiscard]] Nanos sure_time(Nanos steady, Nanos wall, Slot newest) {
    if (std::exchange(newest_, newest) != newest) newest_at_ = steady;
    const Nanos lead = wall - steady;
    if (lead > std::exchange(lead_, lead).value_or(lead) + least_step) doubted_until_ = steady + doubt_lasts;
    return steady < doubted_until_ ? std::min(wall, start_of(newest + 1) + (steady - newest_at_)) : wall;
  }

 private:
  static constexpr Nanos least_step = 1s;
  static constexpr Nanos doubt_lasts = 10min;

  std::optional<Nanos> lead_;
  Nanos doubted_until_ = Nanos::min();
  Slot newest_ = earliest_slot;
  Nanos newest_at_{};
};

}  // namespace sojourn::cluster
