// When probes warned of multicast that is not measured.
//
// No row holds such traffic, and a probe warns only while it lasts. A report on an earlier period would then say
// nothing of it, so each collector remembers the times for as long as it runs.
#pragma once

#include "cluster/service.h"

namespace sojourn::reports {

[[nodiscard]] bool warns_of_multicast(const cluster::ProbeView& probe);

class MulticastSightings {
 public:
  /// Call it every few seconds.
  void note(const cluster::Status& status);
  /// By the probes' time.
  [[nodiscard]] const RangeSet& seconds() const { return seconds_; }

 private:
  std::map<std::string, Second> clear_before_;  ///< By probe: it had no warning up to then.
  RangeSet seconds_;
};

}  // namespace sojourn::reports
