// Which probes are being heard anywhere in the cluster, and which are no longer waited for.
#pragma once

#include "cluster/input/probe_runs.h"

namespace sojourn::cluster {

/// Input that has not come is waited for this long.
inline constexpr Nanos longest_absence = 6h;
/// A probe that has been taken out of the network file is given up once it has been silent for this long.
inline constexpr Nanos removed_silence = 30s;

/// Whether neither the version in force at `second` nor a later one has the probe.
[[nodiscard]] bool is_removed(const NetworkTimeline& timeline, config::ProbeId probe, Second second);

class ProbeLiveness {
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

  ProbeLiveness(Loop& loop, Agreement& agreement, const Peers& peers, ProbeRuns& probe_runs);

  /// Tells the list of runs of the run. Hearing a retired probe ends its retirement. `wall` is the cluster's time.
  void hear(config::ProbeId probe, uint64_t incarnation, const batch::ProbeStatus& status, Nanos wall);
  void merge(const std::string& collector, std::span<const Hearing> hearings);
  /// Those that came from one of `collectors`.
  [[nodiscard]] std::vector<Hearing> hearings_by(std::span<const std::string> collectors) const;
  /// Null if it has not been heard since this collector started. Of copies that run at once, the one furthest behind.
  [[nodiscard]] const Heard* heard(config::ProbeId probe) const;
  /// One for each data folder with which it has been heard `within` this time.
  [[nodiscard]] std::vector<const Heard*> copies_heard(config::ProbeId probe, Nanos within) const;
  /// False only if the reign takes every status that has been heard `within` this time.
  [[nodiscard]] bool may_hear_strangers(Nanos within) const { return loop_.steady_now() - doubted_at_ < within; }
  /// The origins of the data folders with which it has just been heard.
  [[nodiscard]] boost::container::small_vector<uint64_t, 2> origins_in_touch(config::ProbeId probe) const;

  /// For how long no collector has been known to hear it.
  [[nodiscard]] Nanos silence_of(config::ProbeId probe) const { return loop_.steady_now() - last_heard(probe); }
  /// Since when the probe has counted as retired: it is silent, and was retired or taken out of the network file.
  [[nodiscard]] std::optional<Nanos> retired_since(config::ProbeId probe) const;
  /// The slots that have been waited for too long, and that the probe does not offer.
  [[nodiscard]] RangeSet given_up(config::ProbeId probe) const;

  /// The oldest slot that any probe now in touch has yet to deliver, or `latest_slot`.
  [[nodiscard]] Slot oldest_offered() const;
  /// How many of those probes have yet to deliver an earlier slot than this.
  [[nodiscard]] size_t probes_offering_before(Slot slot) const;

  void note_waits(std::vector<Wait>& waits, Nanos running_for, const RangeSet& needed);

 private:
  /// When this collector learned of it, and the first version of the charter that has it.
  struct Retirement {
    Nanos at{};
    uint64_t version = 0;
  };

  void note(config::ProbeId probe, Heard heard);
  /// Notes that this collector runs. Returns how early a status may have come that it reads now.
  Nanos note_running();
  [[nodiscard]] Nanos last_heard(config::ProbeId probe) const;
  [[nodiscard]] bool outlives_current_run(config::ProbeId probe, uint64_t origin) const;
  /// It is listed as retired, but has been heard since.
  [[nodiscard]] bool has_returned(config::ProbeId probe) const;
  void end_retirements();

  Loop& loop_;
  Agreement& agreement_;
  const Peers& peers_;
  ProbeRuns& probe_runs_;
  Nanos started_;
  Nanos ran_at_ = started_;
  std::optional<std::pair<Nanos, Nanos>> stood_still_;  // The last time: from, and until.
  Nanos doubted_at_ = started_;                         // The charter changed then, or its reign did not take a status.
  boost::unordered_flat_map<config::ProbeId, std::map<uint64_t, Heard>> heard_;  // By origin.
  std::map<config::ProbeId, Retirement> retired_;
  bool amending_ = false;
  RangeSet overdue_;
};

}  // namespace sojourn::cluster
