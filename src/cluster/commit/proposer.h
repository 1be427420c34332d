// Makes blocks final: onto disks in two zones, then a compare-and-swap of the shard's head. There is no lease. If two
// replicas propose at once, one swap fails, and the loser builds on the winner's block.
#pragma once

#include "cluster/commit/chains.h"
#include "cluster/commit/settled_queue.h"
#include "cluster/service.h"

namespace sojourn::cluster {

struct Proposal {
  results::Block block;
  results::Hash hash{};
  RangeSet span;                     ///< The seconds in which anything is final with this block.
  std::vector<VerdictPtr> verdicts;  ///< What the metrics need of the segments that the block makes final.
  std::vector<Unfinished> unfinished;
  std::vector<store::SettledRowsPtr> unreadable;  ///< Their settlements are left out.
};

/// `settlements` are not final at `parent`. Any thread may call this, and it blocks if their rows are in files.
[[nodiscard]] Proposal build_block(const NetworkTimeline& timeline, Shard shard, const Chains::Tip& parent,
                                   std::span<const Settlement> settlements, const Rowless& rowless);

class Proposer {
 public:
  Proposer(Loop& loop, Agreement& agreement, Peers& peers, Chains& chains);

  /// A call of propose() is coming, and is worth a short wait.
  void expect() { ++expected_; }
  /// `base` and `charter_version` are what the block was built on. `done` says whether it is known to have committed.
  /// One proposal a shard at a time.
  void propose(Proposal proposal, const ShardRecord& base, uint64_t charter_version, std::function<void(bool)> done);

  [[nodiscard]] uint64_t blocks_committed() const { return blocks_committed_; }
  [[nodiscard]] uint64_t swaps_lost() const { return swaps_lost_; }

  std::function<void(std::vector<VerdictPtr>)> on_commit;

 private:
  struct Attempt {
    Proposal proposal;
    Agreement::Change change;
    uint64_t charter_version = 0;
    std::function<void(bool)> done;
    bool here = false;
    Quorum quorum;  ///< As it was at the staging, like the numbers of the zones.
    Copies copies;
    size_t unanswered = 0;
    bool decided = false;
  };
  using AttemptPtr = std::shared_ptr<Attempt>;

  void stage();
  void note_copy(const AttemptPtr& attempt, ZoneNumber zone, bool staged);
  void swap();
  void note_uncertain(Proposal proposal);
  /// The shard's head has reached the height of proposals that may have won it.
  [[nodiscard]] bool is_unsettled(Shard shard) const;
  void settle();
  void note_commit(Proposal& proposal);

  Loop& loop_;
  Agreement& agreement_;
  Peers& peers_;
  Chains& chains_;
  std::vector<AttemptPtr> unstaged_;
  std::vector<AttemptPtr> staged_;
  /// Their swaps timed out. A shard's are all for one height.
  std::map<Shard, std::vector<Proposal>> uncertain_;
  ShardSet swapping_ = 0;
  bool settling_ = false;
  size_t expected_ = 0;
  size_t swaps_in_flight_ = 0;
  uint64_t blocks_committed_ = 0;
  uint64_t swaps_lost_ = 0;
  Timer stage_timer_;
  Paced swap_;
};

}  // namespace sojourn::cluster
