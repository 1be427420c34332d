// Answers a reader from the whole cluster.
//
// Readers switch between collectors, so an answer must include every row that anyone has been shown as final. Before
// asking, the gatherer therefore learns the newest heads: from an echo of every other collector, which is quick and
// needs no etcd, or else from a linearizable read. If it gets neither, it says so in `unavailable`.
#pragma once

#include "cluster/query/surveyor.h"

namespace sojourn::cluster {

class Gatherer {
 public:
  Gatherer(Loop& loop, const Scheduler& scheduler, Agreement& agreement, Peers& peers, Answerer& answerer);

  void query(results::Query query, std::function<void(results::Answer)> done, ProgressPtr progress);
  /// Says whether this collector now knows every head that any other has served. Concurrent calls share the work.
  void confirm(std::function<void(bool)> done);

 private:
  struct Gathering;
  using GatheringPtr = std::shared_ptr<Gathering>;

  void answer_here(ShardQuery request, Answerer::Respond respond, bool for_peer);
  void gather(results::Query query, std::function<void(results::Answer)> done, ProgressPtr survey);
  /// Where a page should end that spent its budget on a few rows. Unset if `page` is not such a one.
  [[nodiscard]] std::optional<Second> end_of_fuller_page(const results::Query& query,
                                                         const results::Answer& page) const;
  void begin_round();
  void check_echoes();
  void ask_registry();
  void end_round(uint64_t round, bool confirmed);
  [[nodiscard]] ShardSet shards_of(const results::Query& query) const;
  [[nodiscard]] std::vector<std::string> respondents(Shard shard, bool final_only) const;
  void begin(const GatheringPtr& gathering, ShardSet shards);
  void scout(const GatheringPtr& gathering, ShardSet shards);
  /// Returns where the answer of the replica that is asked for `shards` goes.
  [[nodiscard]] Answerer::Respond await(const GatheringPtr& gathering, ShardSet shards, Nanos left);
  void ask(const GatheringPtr& gathering, ShardSet shards);
  void call(const std::string& replica, ShardQuery request, Nanos limit, Answerer::Respond respond);
  /// Asks again for as long as the replica is reading.
  void follow_survey(const GatheringPtr& gathering, const std::string& replica, ShardQuery request);
  void take(const GatheringPtr& gathering, ShardSet shards, Answerer::Found found);
  void finish(const GatheringPtr& gathering);

  Loop& loop_;
  Agreement& agreement_;
  Peers& peers_;
  Answerer& answerer_;
  Surveyor surveyor_;
  std::vector<std::function<void(bool)>> next_round_;
  std::vector<std::function<void(bool)>> this_round_;
  uint64_t round_ = 0;
  Nanos confirmed_until_ = Nanos::min();
  Nanos next_hedge_at_ = Nanos::min();
  std::optional<Nanos> sounded_at_;
  Timer fall_back_;
  Paced begin_;
};

}  // namespace sojourn::cluster
