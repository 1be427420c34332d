// All of a collector's shards: shows them new input, gives their errands to the job queue, and sums up how they fare.
#pragma once

#include <deque>

#include "cluster/judging/shard_work.h"

namespace sojourn::cluster {

class Judging {
 public:
  Judging(JudgingContext context, const Peers& peers, Agreement& agreement, Chains& chains, ProbeRuns& probe_runs);

  /// Where the notices that its judges find go.
  struct Outlets {
    Registry& registry;
    const ProbeLiveness& liveness;
    NoticeDesk::Tell tell;
  };
  /// Call once, before the loop next runs.
  void connect(const Outlets& outlets);

  [[nodiscard]] ShardWork& work(Shard shard) { return shards_[shard]; }
  [[nodiscard]] Signal& on_rows() { return context_.on_rows; }
  [[nodiscard]] Signal& on_older_seconds() { return context_.on_older_seconds; }
  /// Returns how long the query should wait for the seconds with no rows that it makes final.
  [[nodiscard]] Nanos note_query(const results::Query& query);

  /// Call at each of the scheduler's ticks.
  void tick();
  /// Fills in how it is doing, and what its readers want.
  void describe(Condition& condition);
  void describe(Digest& digest) const;

 private:
  [[nodiscard]] Scheduler::Others others() const;
  /// Makes the shards.
  [[nodiscard]] std::vector<ErrandSource*> sources();
  void hand_out_work();
  [[nodiscard]] size_t drop_joins(size_t bytes);
  void keep_joins_again();
  void describe_roll_ups(Condition& condition);

  JudgingContext context_;
  const Peers& peers_;
  std::deque<ShardWork> shards_;
  JobQueue jobs_;
  Nanos next_scouting_{};
  std::array<Nanos, 3> wanted_until_{};  // By RollUps.
  Nanos idle_closed_by_{};
  Nanos next_keeping_{};
  Paced review_;
  Paced carry_on_;
};

}  // namespace sojourn::cluster
