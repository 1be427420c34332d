// What this collector's disk can be relied on for, shard by shard: whether it has lost anything, and how far it has
// caught up. Peers close gaps and delete spare copies on its word.
#pragma once

#include "cluster/repair/puller.h"

namespace sojourn::cluster {

class DiskTrust {
 public:
  DiskTrust(Loop& loop, const Scheduler& scheduler, Agreement& agreement, Peers& peers, Intake& intake,
            const Chains& chains, const Puller& puller);

  /// The disk has been shown to hold all that it ever saved for these shards, and not for the others.
  void trust_disk(ShardSet shards);
  /// Those of `shards` in which the disk has neither been found damaged nor missed a spell as a replica.
  [[nodiscard]] ShardSet undoubted(ShardSet shards) const { return shards & ~doubted_; }

  /// Call several times a second.
  void review();
  /// Fills in `intact`, `whole`, `able`, `live`, `misses_the_gone` and the state of the disk. It reads `commits`.
  void describe(Condition& condition);

  Signal on_doubt;

 private:
  struct Watch {
    uint64_t placement_version = 0;
    Nanos behind_since{};  ///< The disk may lack what peers saved before this.
    uint64_t height_to_reach = 0;
    std::optional<Nanos> reached_at;
    Nanos level_at{};
  };

  void follow_placement();
  void doubt(ShardSet shards);
  void fence();
  [[nodiscard]] bool is_written_off(const Peer& peer, Shard shard) const;
  [[nodiscard]] bool has_all_that_was_saved(Shard shard) const;
  [[nodiscard]] bool is_level(const Peer& peer, Shard shard) const;
  [[nodiscard]] ShardSet whole_shards() const;
  [[nodiscard]] ShardSet shards_keeping_up();
  [[nodiscard]] ShardSet live_shards();

  Loop& loop_;
  const Scheduler& scheduler_;
  Agreement& agreement_;
  Peers& peers_;
  const Intake& intake_;
  const Chains& chains_;
  const Puller& puller_;
  std::array<Watch, shard_count> watches_;
  ShardSet held_ = 0;
  ShardSet intact_ = 0;
  ShardSet doubted_ = 0;
  ShardSet caught_up_ = 0;
  ShardSet whole_ = 0;
  bool needs_fence_ = false;
  bool fencing_ = false;
};

}  // namespace sojourn::cluster
