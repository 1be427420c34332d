// A collector's workers, and the order in which they get its threads: live seconds first, the oldest first.
#pragma once

#include <deque>

#include "cluster/judging/worker.h"

namespace sojourn::cluster {

class Dispatcher {
 public:
  Dispatcher(WorkerContext context, const Peers& peers, Agreement& agreement, Chains& chains, ProbeRuns& probe_runs);

  /// Where the notices that its judges find go.
  struct Outlets {
    Registry& registry;
    const ProbeLiveness& liveness;
    NoticeDesk::Tell tell;
  };
  /// Call once, before the loop next runs.
  void connect(const Outlets& outlets);

  [[nodiscard]] Worker& worker(Shard shard) { return workers_[shard]; }
  [[nodiscard]] Signal& on_rows() { return context_.on_rows; }
  [[nodiscard]] Signal& on_older_seconds() { return context_.on_older_seconds; }
  /// Returns how long the query should wait for the seconds with no rows that it makes final.
  [[nodiscard]] Nanos note_query(const results::Query& query);

  /// Call at each of the scheduler's ticks.
  void tick();
  /// Fills in how it is doing, and what its readers want.
  void describe(Condition& condition);

 private:
  [[nodiscard]] Scheduler::Others others() const;
  void hand_out_work();
  void hand_out_turns();
  void hand_out_scouts();
  void hand_out_overdue();
  void hand_out_backlog(size_t most_jobs = SIZE_MAX);
  [[nodiscard]] size_t drop_joins(size_t bytes);
  void keep_joins_again();
  void describe_roll_ups(Condition& condition);

  WorkerContext context_;
  const Peers& peers_;
  std::deque<Worker> workers_;
  std::array<Nanos, 3> wanted_until_{};  // By RollUps.
  Nanos idle_closed_by_{};
  Nanos next_keeping_{};
  Paced review_;
  Paced carry_on_;
};

}  // namespace sojourn::cluster
