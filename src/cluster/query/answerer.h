// Answers a query for shards that this collector holds.
#pragma once

#include "cluster/judging/shard_roles.h"
#include "cluster/query/judging_budget.h"

namespace sojourn::cluster {

class Answerer {
 public:
  struct Found {
    results::Answer answer;
    SharedBytes packed;  ///< In place of the answer, for a peer or for sharing.
    ShardSet declined = 0;
    bool is_whole = false;              ///< It names nothing as unavailable.
    std::set<config::Lane> incomplete;  ///< They lack provisional rows.
    std::optional<ShardSet> unread;     ///< As in ShardQuery::Reply.

    /// Names the silences and the incomplete lanes, once all shards are in the answer.
    void finish(const NetworkTimeline& timeline, const results::Query& query, bool packs, Level level);
  };
  /// What the readings of one survey's shards share.
  struct Pulse {
    std::atomic<Nanos> wanted_until{};  ///< After this they stop, and are declined.
    std::atomic<ShardSet> halted = 0;   ///< The same for some shards, at once.
    std::atomic<Nanos> last_beat{};     ///< When one last got something from the disk.
    size_t judged_bytes = 0;            ///< Use this and the next only on the loop.
    int readings = 0;                   ///< Those that have a thread.
  };
  using Respond = std::function<void(Found)>;

  Answerer(Loop& loop, Scheduler& scheduler, const Agreement& agreement, Peers& peers, Chains& chains,
           ShardRoles& roles, store::InputStore& store, const store::Archive& archive);

  /// The answer reaches at least the heads known now. A shard that cannot do so soon is declined.
  void answer(ShardQuery request, Respond respond, bool for_peer) {
    accept({std::move(request), std::move(respond), for_peer});
  }
  /// The same for a part of a survey, which the caller merges and finishes.
  void answer_part(ShardQuery request, std::shared_ptr<Pulse> pulse, Respond respond) {
    enqueue({.request = std::move(request), .respond = std::move(respond), .pulse = std::move(pulse)});
  }
  /// The seconds from `start` up to this one are final on every path of `shards`, in the blocks that were held here
  /// at most `fresh_for` ago.
  [[nodiscard]] Second final_until(ShardSet shards, Second start, Nanos fresh_for = 500ms);

 private:
  struct Waiting {
    ShardQuery request;
    Respond respond;
    bool for_peer = false;
    bool packs = for_peer;
    std::array<uint64_t, shard_count> heights{};
    Nanos since{};
    std::shared_ptr<Pulse> pulse;  ///< Set in a survey.
  };

  /// The seconds that were final on all of a shard's lanes.
  struct Finished {
    RangeSet seconds;
    NetworkTimelinePtr timeline;
    Nanos noted_at{};
  };

  /// One row for each path, over seconds that are all final, which thus cannot change.
  struct Summary {
    NetworkTimelinePtr timeline;
    SharedBytes packed;            ///< Empty while it is being read.
    std::vector<Waiting> waiting;  ///< For that.
  };

  [[nodiscard]] bool is_final_summary(const ShardQuery& request);
  void share_summary(Waiting waiting);
  /// No new version of the network file can reach back before this.
  [[nodiscard]] Second end_of_final_seconds() const;
  /// The part of the query for which provisional rows are sought.
  [[nodiscard]] results::Query provisional_part(results::Query query) const;
  void enqueue(Waiting waiting);
  void accept(Waiting waiting);
  [[nodiscard]] Nanos patience(const Waiting& waiting, ShardSet behind) const;
  [[nodiscard]] bool has_room_for(const Waiting& waiting) const;
  void serve();
  [[nodiscard]] ShardSet ready(const Waiting& waiting) const;
  [[nodiscard]] Provisional collect(const ShardQuery& request, ShardSet shards);
  /// Leaves `waiting` as it is and returns false if it must wait its turn to judge.
  bool start(Waiting& waiting, ShardSet shards);
  /// For each replica in reach that has all of their history, some shards and its Condition::kept_from.
  using Keepers = std::vector<std::pair<ShardSet, std::vector<Second>>>;
  [[nodiscard]] Keepers keepers() const;
  /// Runs off the loop. Calls `judged` as soon as it has no more input to read.
  [[nodiscard]] Found read(ShardQuery& request, ShardSet shards, Provisional provisional, size_t judging_bytes,
                           const NetworkTimeline& timeline, const Keepers& keepers, Pulse* pulse,
                           const std::function<void(size_t)>& judged) const;

  Loop& loop_;
  Scheduler& scheduler_;
  const Agreement& agreement_;
  const Peers& peers_;
  const Chains& chains_;
  ShardRoles& roles_;
  store::InputStore& store_;
  const store::Archive& archive_;
  std::vector<Waiting> waiting_;
  /// By request. Each collector asks for the same matrices.
  std::map<Bytes, Summary> summaries_;
  bool judging_ = false;  // Making provisional rows from input is costly, so one query at a time may.
  JudgingBudget judging_budget_;
  std::array<Finished, shard_count> finished_;
  Paced serve_;
  Timer retry_;
};

inline constexpr Format answer_format{"another collector's answer", 4};

/// Shortens a page that there is no room for. Its reader must follow `next` in any case.
void fit_page(results::Query& query, const Scheduler& scheduler);

}  // namespace sojourn::cluster
