// Which probes are being heard anywhere in the cluster, and which are no longer waited for.
#pragma once

#include "cluster/peers/peers.h"

namespace sojourn::cluster {

class Roll {
 public:
  struct Heard {
    std::string collector;
    Nanos at{};
    batch::ProbeStatus status;
  };

  /// Slots that have been waited for without a break since `since`, in time that this collector has been running.
  struct Wait {
    Nanos since{};
    RangeSet slots;
  };

  Roll(Loop& loop, Agreement& agreement);

  /// Hearing a retired probe ends its retirement.
  void hear(config::ProbeId probe, const batch::ProbeStatus& status);
  void merge(const std::string& collector, std::span<const Hearing> hearings);
  [[nodiscard]] std::vector<Hearing> own_hearings() const;
  /// Null if it has not been heard since this collector started.
  [[nodiscard]] const Heard* heard(config::ProbeId probe) const;

  /// Since when the probe has counted as retired: it is silent, and was retired or taken out of the network file.
  [[nodiscard]] std::optional<Nanos> retired_since(config::ProbeId probe) const;
  /// The slots that have been waited for too long, and that the probe does not offer.
  [[nodiscard]] RangeSet given_up(config::ProbeId probe) const;

  /// The oldest slot that any probe now in touch has yet to deliver, or `latest_slot`.
  [[nodiscard]] Slot oldest_offered() const;

  void note_waits(std::vector<Wait>& waits, Nanos running_for, const RangeSet& needed);

 private:
  [[nodiscard]] Nanos last_heard(config::ProbeId probe) const;

  Loop& loop_;
  Agreement& agreement_;
  Nanos started_;
  std::map<config::ProbeId, Heard> heard_;
  std::map<config::ProbeId, Nanos> retired_;  // When this collector learned of each.
  bool amending_ = false;
  RangeSet overdue_;
};

}  // namespace sojourn::cluster
