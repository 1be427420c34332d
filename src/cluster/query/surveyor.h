// Reads a survey for the shards that this collector holds, however long that takes (docs/history.md).
//
// Each shard is a query of its own to the answerer, so a survey runs on as many threads as the scheduler allows, and
// several surveys share them evenly. Whoever asked hears every second how far it has come, and then asks again.
#pragma once

#include <bit>

#include "cluster/query/answerer.h"

namespace sojourn::cluster {

class Surveyor {
 public:
  Surveyor(Loop& loop, const Scheduler& scheduler, const Agreement& agreement, Answerer& answerer)
      : loop_(loop), scheduler_(scheduler), agreement_(agreement), answerer_(answerer) {}

  /// Begins the request's survey, unless it is under way. A request with no shards ends it.
  void answer(ShardQuery request, Answerer::Respond respond, bool for_peer);

 private:
  struct Survey {
    ShardQuery request;  ///< With the shards that have yet to be begun.
    bool for_peer = false;
    ShardSet shards = 0;
    ShardSet unread = 0;
    Nanos moved_at{};  ///< When it began, or last finished a shard.
    Nanos asked_at{};
    Answerer::Respond respond;  ///< Empty until it is asked for again.
    std::shared_ptr<Answerer::Pulse> pulse = std::make_shared<Answerer::Pulse>();
    std::vector<results::Answer> parts;
    size_t merges = 0;  ///< Under way.
    Answerer::Found found;
    bool is_finished = false;
    bool is_over = false;
    int most_running = shard_count;
    Timer tick;

    [[nodiscard]] int running() const { return std::popcount(unread & ~request.shards); }
  };
  using SurveyPtr = std::shared_ptr<Survey>;

  void keep_going(const SurveyPtr& survey);
  void tick(const SurveyPtr& survey);
  [[nodiscard]] bool is_stalled(const Survey& survey) const;
  void start_shards();
  /// A shard can take more memory than was promised to it. If that runs short, each survey goes on with only one, and
  /// reads the others again later.
  void watch_memory();
  void take(const SurveyPtr& survey, Shard shard, Answerer::Found found);
  /// Merges the parts if they are all there, or hold more rows than a page.
  void merge_if_due(const SurveyPtr& survey);
  void end(const SurveyPtr& survey, Answerer::Found found);

  Loop& loop_;
  const Scheduler& scheduler_;
  const Agreement& agreement_;
  Answerer& answerer_;
  std::map<uint64_t, SurveyPtr> surveys_;
  size_t places_taken_ = 0;
  Timer memory_watch_;
};

}  // namespace sojourn::cluster
