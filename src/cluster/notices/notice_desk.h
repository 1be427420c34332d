// Sends the notices that a collector's judges find to where verdicts will read them (docs/leaky-taps.md).
#pragma once

#include "cluster/notices/reviewer.h"

namespace sojourn::cluster {

class NoticeDesk {
 public:
  static constexpr config::ProbeId every_probe = 0;
  /// Tries once to get a notice to a probe, or to `every_probe`.
  using Tell = std::function<void(config::ProbeId, const batch::Notice&)>;

  NoticeDesk(const Reviewer::Parts& parts, Tell tell) : peers_(parts.peers), reviewer_(parts), tell_(std::move(tell)) {}

  /// Tells the probe if that is still of use, and files it in the probe's review if that will be read.
  void post(const match::TapNotice& found);
  /// Call often while scouting is late. It has yet to read this slot.
  void post_late_scouts(Slot unscouted);
  [[nodiscard]] Reviewer& reviewer() { return reviewer_; }

 private:
  const Peers& peers_;
  Reviewer reviewer_;
  Tell tell_;
  std::map<std::pair<config::ProbeId, match::TapDoubt>, Second> told_until_;
  Second late_until_ = earliest_slot;  // As probes were last told.
};

}  // namespace sojourn::cluster
