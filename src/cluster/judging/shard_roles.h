// Decides which shards this collector works on, and tells its peers. Nothing here bears on safety: two replicas that
// both act only waste work, and if none does, one soon steps in.
#pragma once

#include "cluster/judging/judging.h"
#include "cluster/judging/loss_mark.h"
#include "cluster/repair/disk_trust.h"

namespace sojourn::cluster {

class ShardRoles {
 public:
  ShardRoles(const JudgingContext& context, Agreement& agreement, Peers& peers, Chains& chains, ProbeRuns& probe_runs,
             const Puller& puller);

  [[nodiscard]] ShardWork& work(Shard shard) { return judging_.work(shard); }
  [[nodiscard]] const Scheduler& scheduler() const { return scheduler_; }
  [[nodiscard]] Judging& judging() { return judging_; }
  [[nodiscard]] DiskTrust& disk_trust() { return disk_trust_; }
  [[nodiscard]] LossMark& loss_mark() { return loss_mark_; }

 private:
  struct Watch {
    uint64_t height = 0;
    Nanos quiet_since{};
    Nanos looked_at{};
    std::optional<Nanos> ripe_since;
    Nanos stepping_in_until{};
    Nanos acting_since{};
    Nanos fit_at{};  ///< When it last had what live seconds read, or was no replica.
    Nanos on_time_at{};
    Nanos relieving_until{};
  };

  /// What a shard's other replicas say.
  struct Others {
    bool in_reach = false;
    int ahead = 0;  ///< Those that are fitter to act.
    bool is_late = false;
    bool relieves = false;
    bool postpones = false;
  };

  void review();
  [[nodiscard]] Others others_of(Shard shard, const Condition& own);
  [[nodiscard]] bool should_act(Shard shard, const Condition& own);
  [[nodiscard]] bool proposer_has_stalled(Shard shard, int ahead, bool is_late);

  Loop& loop_;
  Scheduler& scheduler_;
  const Agreement& agreement_;
  Peers& peers_;
  const Chains& chains_;
  DiskTrust disk_trust_;
  Judging judging_;
  LossMark loss_mark_;
  std::array<Watch, shard_count> watches_;
  Nanos could_commit_at_{};
  Nanos next_relief_{};
  Paced review_;
};

}  // namespace sojourn::cluster
