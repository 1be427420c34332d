// Decides which probes may report to this collector, and takes over those of an earlier reign (docs/cluster.md).
#pragma once

#include "cluster/input/intake.h"
#include "cluster/input/probe_liveness.h"
#include "cluster/input/welcome.h"
#include "cluster/recovery/floors.h"

namespace sojourn::cluster {

class Succession {
 public:
  struct Parts {
    Loop& loop;
    Agreement& agreement;
    const Peers& peers;
    const Intake& intake;
    ProbeRuns& probe_runs;
    const ProbeLiveness& liveness;
  };
  /// What to tell the administrator, once the charter is written.
  using Deeds = std::vector<std::string>;

  /// `is_veteran` is as in confirmers.h.
  Succession(const Parts& parts, bool is_veteran);

  /// Null while no probe may report. Whatever is sent to a cluster that turns out to have gone back is lost.
  [[nodiscard]] std::shared_ptr<const Welcome> welcome() const;
  /// For the status.
  [[nodiscard]] std::vector<std::string> problems() const;
  /// Probes show that another cluster was at work before this one, and `recover` has yet to record that.
  [[nodiscard]] bool hears_of_a_former_cluster() const;
  /// A probe of a reign that this cluster does not know has seen it with more blocks than it has.
  [[nodiscard]] bool hears_of_a_successor() const;

  /// For `recover`, if nobody knows how far the cluster had come beyond the `kept` seconds.
  [[nodiscard]] Result<Deeds> begin_reign(Charter& charter, const RangeSet& kept, const ShardRecords& records,
                                          const order::Recover& order) const;
  /// For every `recover`: takes over all the probes that are heard.
  [[nodiscard]] Result<Deeds> adopt(Charter& charter, const order::Recover& order) const;

 private:
  [[nodiscard]] std::vector<Claimant> heard() const;
  /// Those that the reign does not take.
  [[nodiscard]] std::vector<Claimant> strangers() const;
  [[nodiscard]] bool is_unused() const;
  [[nodiscard]] bool is_deserted() const;
  [[nodiscard]] bool has_confirmers() const;
  void note_former_cluster(Charter& charter) const;
  void set_floors_unasked();
  void give_up_slots_below_marks();

  Parts the_;
  bool is_veteran_;
  Nanos started_;
  std::shared_ptr<const Welcome> welcome_;
  bool amending_ = false;
  std::optional<Nanos> floors_due_;
  std::map<config::ProbeId, SlotRange> marks_to_clear_;  // The slots below each mark that open seconds read.
  std::set<std::pair<config::ProbeId, SlotRange>> marks_noted_;
};

}  // namespace sojourn::cluster
