// When probes warned of multicast that is not measured.
//
// No row holds such traffic, and a probe warns only while it lasts. A report on an earlier period would then say
// nothing of it. So each collector keeps the times on its disk and tells the others, and they outlast any one of them.
#pragma once

#include "base/disk.h"
#include "cluster/events.h"
#include "cluster/service.h"

namespace sojourn::cluster {

[[nodiscard]] bool warns_of_multicast(const ProbeView& probe);

class MulticastSightings {
 public:
  /// Blocks, to read what was saved.
  MulticastSightings(Loop& loop, Disk& disk);

  /// Call it every few seconds.
  void note(const Status& status);
  /// Takes in what another collector knows.
  void merge(const RangeSet& seconds);
  /// What note() has added since the last call.
  [[nodiscard]] RangeSet take_news() { return std::exchange(news_, {}); }
  /// By the probes' time.
  [[nodiscard]] const RangeSet& seconds() const { return seconds_; }

 private:
  void save();

  Loop& loop_;
  Disk& disk_;
  std::map<std::string, Second> clear_before_;  ///< By probe: it had no warning up to then.
  RangeSet seconds_;
  RangeSet news_;
  bool is_saving_ = false;
  Paced save_;
};

}  // namespace sojourn::cluster
