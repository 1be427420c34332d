// A clock that runs ahead for a moment leaves the probe's reports in the future, and all that it then captures behind
// them. This tells when they may be taken back (docs/probe.md).
#pragma once

#include <optional>

#include "base/range_set.h"
#include "base/time.h"

namespace sojourn::probe {

/// Times are on the axis.
struct Bearings {
  Nanos steady{};
  Nanos collectors{};
  std::optional<Nanos> capture;  ///< Sealer::present()
  bool is_independent = false;   ///< A clock of the probe's own bears the collectors out.
  Slot reported_until = earliest_slot;
  const RangeSet& owed;
  const RangeSet& owed_gaps;
};

class Stranding {
 public:
  /// Call it for each word from a collector. Gives the slot from which to report afresh, once that is safe.
  [[nodiscard]] std::optional<Slot> consider(const Bearings& bearings);

 private:
  std::optional<Nanos> since_;
};

}  // namespace sojourn::probe
