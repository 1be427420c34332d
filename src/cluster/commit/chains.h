// Keeps the archive's chains in step with the agreed heads: stages proposals, commits what won, and fetches from the
// other replicas whatever is lacking.
#pragma once

#include <set>

#include "cluster/peers/peers.h"
#include "cluster/schedule/scheduler.h"
#include "store/final_ranges.h"

namespace sojourn::cluster {

class Chains {
 public:
  /// The newest block that the archive serves.
  struct Tip {
    Head head;
    std::shared_ptr<const store::FinalRanges> final = std::make_shared<store::FinalRanges>();
  };

  /// Reads the archive's tips, and tells `agreement` of them.
  Chains(Loop& loop, const Scheduler& scheduler, Agreement& agreement, Peers& peers, store::Archive& archive);

  [[nodiscard]] const Tip& tip(Shard shard) const { return chains_[shard].tip; }
  [[nodiscard]] bool is_current(Shard shard) const { return tip(shard).head >= agreement_.records()[shard].head; }
  /// The held shards whose history has no hole that another collector could fill, and is not under suspicion.
  [[nodiscard]] ShardSet whole() const;
  /// The held shards that lack blocks which no collector has either, and that have not been written off.
  [[nodiscard]] ShardSet bereft() const;
  /// The held shards that have lately been found to lack roll-ups which no collector has either. Nothing waits for
  /// those, so no order writes them off.
  [[nodiscard]] ShardSet lately_bereft_of_roll_ups() const;
  /// The held shards, and those that have moved away but whose new replicas are still catching up.
  [[nodiscard]] ShardSet kept() const { return kept_; }
  [[nodiscard]] bool may_have_lost_staged() const { return archive_.may_have_lost_staged(); }
  [[nodiscard]] const std::optional<Error>& disk_problem() const { return disk_problem_; }

  /// This disk may have been put back in time, until it is said not to have been.
  void set_maybe_put_back(bool maybe) { maybe_put_back_ = maybe; }
  /// The shards in which this disk counts as no copy of a proposal. Its etcd member may have gone back with it, and
  /// made a majority with one that was away. Only the other replicas can show that etcd had gone further.
  [[nodiscard]] ShardSet unconfirmed() const;

  /// Calls `done` once the blocks are durable, or cannot be.
  void stage(std::vector<results::Block> blocks, std::function<void(bool)> done);
  [[nodiscard]] std::vector<StagedBlock> staged(ShardSet shards) const;
  /// Stages those of `blocks` that belong here and that another replica gives.
  void copy_staged(const std::vector<StagedBlock>& blocks, Task done);
  /// To another collector, or to a backup.
  void give(const FetchBlock& request, const Peers::Respond<FetchBlock>& respond) const;
  void give(const FetchHistory& request, const Peers::Respond<FetchHistory>& respond) const;
  /// Gives those of `shards` in which every replica has said what it wants, and none of that is here. Being whole is
  /// not enough, since a disk that has turned up may hold what they have written off.
  void find_spare(ShardSet shards, std::function<void(ShardSet)> done);
  void drop(ShardSet shards);
  /// Grows whenever one of `shards` is dropped.
  [[nodiscard]] uint64_t drops(ShardSet shards) const;

  Signal on_advance;

 private:
  /// One collector's word that history has expired, while the others are asked whether they still have it.
  struct Poll {
    store::Backfill word;
    Nanos began{};
    std::set<std::string> asked;
  };

  struct Chain {
    Tip tip;
    /// Heads beyond the tip, by height. A slow disk commits these while it still stages later ones.
    std::map<uint64_t, results::Hash> heads;
    std::multiset<uint64_t> staging;
    bool busy = false;
    uint64_t turn = 0;  ///< Picks the peer to ask next.
    Nanos backfill_at{};
    Peer* giver = nullptr;                ///< It has had more history to give, and may be the only one.
    std::set<std::string> asked_in_vain;  ///< For history.
    std::pair<Head, std::set<std::string>> sought_in_vain;  ///< A head that is not here, and who lacks it too.
    std::optional<Poll> poll;
    std::optional<Nanos> lacks_roll_ups_since;  ///< When nobody was first found to have them.
  };

  using Parents = std::map<uint64_t, results::Hash>;

  void serve_peers();
  void flush();
  void advance();
  void fetch(Shard shard, Head head);
  /// Stages and commits a block that is known to be on the chain.
  void adopt(results::Block block, std::function<void(Result<Tip>)> done);
  void retry_later(Shard shard);
  [[nodiscard]] Peer* next_source(Shard shard);
  [[nodiscard]] Peer* next_source(Shard shard, const std::set<std::string>& asked);
  [[nodiscard]] bool nobody_has_more(Shard shard) const;
  /// Returns what to take from a reply: a gift at once, and word of expiry only when nobody has had a gift.
  [[nodiscard]] std::optional<store::Backfill> weigh(Shard shard, const Peer& source, const store::Backfill& reply);
  void keep_spare(std::vector<std::pair<Shard, Bytes>> wants, ShardSet shards, std::function<void(ShardSet)> done);
  void verify_shrunk_shards();
  void backfill();
  void backfill(Shard shard, Peer& source, Bytes lacking);
  void seek_parents(Shard shard, Peer& source, const Task& done);
  /// Asks for each until one is found. If none is, the source has been asked in vain.
  void seek_staged(Shard shard, Peer& source, Parents parents, const Task& done);

  Loop& loop_;
  const Scheduler& scheduler_;
  Agreement& agreement_;
  Peers& peers_;
  store::Archive& archive_;
  std::array<Chain, shard_count> chains_;
  ShardSet kept_ = 0;
  ShardSet verifying_ = 0;
  std::array<size_t, shard_count> copies_{};
  std::array<uint64_t, shard_count> drops_{};

  std::vector<results::Block> queue_;
  std::vector<std::function<void(bool)>> queue_callers_;
  size_t queue_bytes_ = 0;
  bool writing_ = false;
  bool maybe_put_back_ = true;
  size_t backfills_ = 0;
  PieceSize backfill_bytes_;
  std::optional<Error> disk_problem_;
  Paced flush_;
  Paced advance_;
};

}  // namespace sojourn::cluster
