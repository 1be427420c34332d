// Repairs input: pulls from peers the parts that open verdicts read and this disk lacks. What lets this collector take
// live seconds off its peers comes first, and the rest gets only the time that they can spare.
#pragma once

#include <deque>

#include "cluster/repair/needs.h"

namespace sojourn::cluster {

class Puller {
 public:
  Puller(Loop& loop, const Scheduler& scheduler, const Agreement& agreement, Peers& peers, Intake& intake,
         const Chains& chains, store::InputStore& store);

  /// The held shards for which this disk has all that `peer` had at `since`.
  [[nodiscard]] ShardSet caught_up(const Peer& peer, Nanos since) const;
  /// The held shards that lack much of what some peer has.
  [[nodiscard]] ShardSet behind() const;
  /// The held shards that lack so much of what live seconds read that a peer should match those, or that have yet to be
  /// compared with one.
  [[nodiscard]] ShardSet behind_the_present() const;

 private:
  using Holdings = std::vector<store::Holding>;

  /// The slots that open verdicts read, by probe and shard.
  using Needed = std::map<config::ProbeId, store::Needs::ByShard>;

  /// What a peer had and this disk lacked, at one moment.
  struct Look {
    Nanos at{};
    Nanos heard_through{};
    ShardSet shards = 0;
    store::Inventory lacking;
  };
  struct Source {
    std::deque<Look> looks;     ///< Oldest first.
    store::Inventory unneeded;  ///< Lacking, but found to be of no use.
    Nanos unneeded_since{};
    store::Inventory lacking_when_asked;
    std::array<Nanos, shard_count> caught_up_to{};
    ShardSet compared = 0;
    ShardSet behind = 0;
    ShardSet behind_the_present = 0;
    PieceSize parts{8, 512};
    bool pulling = false;
  };

  [[nodiscard]] bool is_calm() const;
  [[nodiscard]] SlotRange live_slots() const;
  [[nodiscard]] ShardSet shards_to_lead() const;
  [[nodiscard]] Holdings lacking_from(const Peer& peer, ShardSet shards, const store::Inventory& unneeded) const;
  [[nodiscard]] RangeSet held_twice_by_another_run(const store::Holding& offered) const;
  [[nodiscard]] Holdings keep_needed(Holdings holdings, const Needed& needed, store::Inventory& unneeded) const;
  [[nodiscard]] Needed needed_by_probe() const;
  void look(std::span<Peer* const> peers);
  /// Works out `needed` if that is called for and not yet done.
  void look(Peer& peer, std::optional<Needed>& needed);
  void take_stock(Source& source, ShardSet shards, const Look& last, const Holdings& overdue) const;
  void leave_out_safe_input(const Peer& source, Holdings& holdings) const;
  void pull(Peer& peer, Holdings overdue);
  /// `relieves` says that the parts let this collector take live seconds, which saves the source more than they cost.
  void fetch(Peer& peer, const Holdings& singles, bool relieves);
  void serve(const Pull& request, const Peers::Respond<Pull>& respond);

  Loop& loop_;
  const Scheduler& scheduler_;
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
