// Stands between the probes' connections and the collector's logic, which may be on different threads. However late
// the logic is, probes then get their pongs, so none takes a busy collector for a dead one and dials again.
#pragma once

#include <mutex>

#include "cluster/input/group_timing.h"
#include "cluster/input/intake.h"
#include "cluster/input/welcome.h"

namespace sojourn::cluster {

class ProbeGateway final : private batch::ReportSink {
 public:
  /// Called only on the logic's loop.
  struct Hooks {
    std::function<void(const Arrival&, Intake::Done)> save_batch;
    std::function<void(const batch::Gap&, Intake::Done)> save_gap;
    std::function<void(config::ProbeId, uint64_t incarnation, const batch::ProbeStatus&)> hear;
    std::function<void(Nanos took)> note_live_save;
  };

  ProbeGateway(Loop& front, Loop& logic, Levels levels, Hooks hooks)
      : front_(front), logic_(logic), hooks_(std::move(hooks)), server_(front, *this, levels) {}

  /// Call on the front loop.
  void serve(std::unique_ptr<Connection> connection) { server_.serve(std::move(connection)); }
  /// Any thread may call these.
  void brief(const batch::Allowance& allowance, const ClockVote& clock_vote, std::optional<batch::Milestone> milestone);
  void tell_too_late(std::string probe, Slot slot);
  void tell(std::string probe, batch::Notice notice);
  void tell(std::string probe, batch::Vias vias);
  void publish(std::shared_ptr<const batch::Directory> directory, config::NetworkPtr newest);
  /// Takes effect after what was published before it.
  void set_welcome(std::shared_ptr<const Welcome> welcome);

 private:
  void save(batch::Report report, std::function<void(Result<>)> done) override;
  void hear(config::ProbeId probe, uint64_t incarnation, const batch::ProbeStatus& status) override;
  [[nodiscard]] std::shared_ptr<const batch::Directory> directory() const override { return directory_; }
  [[nodiscard]] bool lists(config::ProbeId probe) const override { return newest_ && newest_->probe(probe) != nullptr; }
  [[nodiscard]] batch::ReignId welcome(config::ProbeId probe, const batch::ProbeStatus& status) const override {
    return welcome_ ? welcome_->of(probe, status) : 0;
  }
  [[nodiscard]] batch::Allowance allowance() const override;
  void note_live_save(Nanos took) override;
  [[nodiscard]] Nanos agreed_time(Nanos steady_now, Nanos wall_now) const override;
  [[nodiscard]] bool knows_time() const override;
  [[nodiscard]] bool confirms_time(Nanos steady_now, Nanos wall_now) const override;
  [[nodiscard]] std::optional<batch::Milestone> milestone() const override;
  /// Adds to what the logic is given together, in order, by the Unix time `due` at the latest.
  void add_to_group(Task task, Nanos due);
  void hand_over();

  Loop& front_;
  Loop& logic_;
  Hooks hooks_;
  GroupTiming timing_;
  std::vector<Task> group_;
  Timer group_timer_;
  Nanos group_due_{};              // On the steady clock.
  std::vector<Nanos> save_times_;  // They go with the next group, to spare the logic a wake-up.
  mutable std::mutex mutex_;       // Guards the next three.
  batch::Allowance allowance_;
  ClockVote clock_vote_;
  std::optional<batch::Milestone> milestone_;
  std::shared_ptr<const batch::Directory> directory_;
  config::NetworkPtr newest_;
  std::shared_ptr<const Welcome> welcome_;
  batch::ReportServer server_;
};

}  // namespace sojourn::cluster
