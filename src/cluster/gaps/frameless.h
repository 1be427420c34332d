// A stream that has had no frame declares its time unknown for the present, so that an idle standby holds up no row.
// But its writer may only be late, and then send frames for that very time. This decides when such gaps may count.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/charter/network_timeline.h"
#include "cluster/gaps/runs.h"

namespace sojourn::cluster {

/// Times are on the steady clock.
class FramelessStreams {
 public:
  /// These two return true if a stream has just begun, which changes what the others close.
  bool note_runs(config::ProbeId probe, const Runs& runs, Nanos now);
  bool note_batch(config::ProbeId probe, uint64_t incarnation, Nanos now);

  [[nodiscard]] bool holds(config::ProbeId probe) const;
  /// Of a probe that it holds, whose current run is `run`. `present` is `now` on the axis.
  [[nodiscard]] RangeSet closed_by(config::ProbeId probe, const Run& run, const NetworkTimeline& timeline, Nanos now,
                                   Slot present) const;

 private:
  [[nodiscard]] bool awaits_whole_stage(config::ProbeId probe, const NetworkTimeline& timeline, Nanos now) const;

  struct Stream {
    uint64_t incarnation = 0;
    Nanos noticed_at{};
    bool begun = false;
  };

  boost::unordered_flat_map<config::ProbeId, Stream> streams_;
  std::optional<Nanos> last_beginning_;
};

}  // namespace sojourn::cluster
