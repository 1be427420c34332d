// Repairs input: pulls from peers the parts that open verdicts read and this disk lacks, newest first.
#pragma once

#include "cluster/chains.h"
#include "cluster/intake.h"

namespace sojourn::cluster {

/// What the open verdicts of the shards kept here can read. A second is open if a batch of its lane lies in its usual
/// reach and it is not final, so no second that reads deleted input can open later.
[[nodiscard]] store::Needs work_out_needs(const Atlas& atlas, const Intake& intake, const Chains& chains);

class Puller {
 public:
  Puller(Loop& loop, const Agreement& agreement, Peers& peers, Intake& intake, const Chains& chains,
         store::InputStore& store);

  /// The held shards for which this disk has all that `peer` had at `since`.
  [[nodiscard]] ShardSet caught_up(const Peer& peer, Nanos since) const;

  /// The held shards that lack so much of what a peer has that it should do the matching.
  [[nodiscard]] ShardSet behind() const;

 private:
  struct Source {
    /// What was lacking at the last look. Only that is pulled, as anything newer is probably on its way.
    std::vector<store::Holding> lacking;
    Nanos looked_at{};  ///< The peer's heard_through at that look.
    ShardSet looked_for = 0;
    std::array<Nanos, shard_count> caught_up_to{};
    ShardSet behind = 0;
    bool pulling = false;
  };

  [[nodiscard]] std::vector<store::Holding> lacking_from(const Peer& peer, ShardSet shards) const;
  [[nodiscard]] RangeSet held_twice_by_another_run(const store::Holding& offered) const;
  [[nodiscard]] std::vector<store::Holding> keep_needed(std::vector<store::Holding> holdings);
  void look(Peer& peer);
  void pull(Peer& peer, std::vector<store::Holding> wanted);
  void serve(const Pull& request, const Peers::Respond<Pull>& respond);

  Loop& loop_;
  const Agreement& agreement_;
  Peers& peers_;
  Intake& intake_;
  const Chains& chains_;
  store::InputStore& store_;
  std::map<std::string, Source> sources_;
  store::Inventory requested_;
  int64_t periods_ = 0;
};

}  // namespace sojourn::cluster
