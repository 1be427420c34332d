// A stretch of time in which one path was unlike itself. The API groups these into incidents (docs/incidents.md).
#pragma once

#include "match/verdict.h"

namespace sojourn::results {

/// `moved`: its traffic went by another circuit. `relief`: it took another's, which is no incident by itself.
enum class Trouble : uint8_t { outage, loss, delay, blind_tap, bad_clock, moved, relief };

/// The end of a move whose traffic has not returned.
inline constexpr Second not_back_yet = latest_slot / slots_per_second;

struct Episode {
  Trouble trouble = Trouble::loss;
  Second start = 0;
  Second end = 0;
  /// Of an outage: `end`, or the first delivery after it if senders were only backing off. Of a move: it may be chance
  /// unless it outlasts this.
  Second quiet_until = 0;
  uint64_t sent = 0;  ///< Samples. For delay and clocks it is about that many.
  uint64_t lost = 0;
  int64_t added_us = 0;      ///< The most by which a second's median delay exceeded the usual, give or take a step.
  match::Cause cause;        ///< Of a blind tap, or of a bad clock as in Trace::Fault.
  bool lost_before = false;  ///< Its counts take in the second before it.
  bool lost_after = false;
  std::optional<double> loss_share;  ///< Of all packets. Unset if that is not known.
  bool suspected = false;            ///< An outage that only unsampled packets show, or a burst that may be chance.
  uint32_t watch = 0;                ///< If the outage is one watch's and not its path's: config::id_of() its name.

  bool operator==(const Episode&) const = default;
};

/// What is usual in an hour is learnt from that hour and this much before it.
inline constexpr Second usual_span = 2 * 3600;

}  // namespace sojourn::results
