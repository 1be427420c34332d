#include "cluster/schedule/job_queue.h"

#include <gmock/gmock.h>

#include <deque>

#include "fakes/world.h"

namespace sojourn::cluster {
namespace {

/// Three threads, and shards whose errands only take time.
class AJobQueue : public testing::Test {
 protected:
  struct Wish {
    std::string name;
    Second second = 0;
    Nanos takes{};
    Nanos expected = takes;
  };

  struct Source final : ErrandSource {
    [[nodiscard]] std::optional<Offer> offer(Work work) const override {
      if (!wishes.contains(work) || wishes.at(work).empty()) return std::nullopt;
      const Wish& wish = wishes.at(work).front();
      return Offer{wish.second, wish.expected, wish.takes > 1s};
    }

    Errand take(Work work, Nanos /*room*/) override {
      const Wish wish = wishes.at(work).front();
      wishes.at(work).pop_front();
      test->begun.push_back(wish.name);
      const auto go = [this, wish](const IsTimeUp&) {
        test->host.take_time(wish.takes);
        test->done_at[wish.name];
      };
      const auto done = [this, wish] {
        if (test->done_at.contains(wish.name)) test->done_at[wish.name] = test->host.steady_now() - test->start;
      };
      return {0, wish.expected, go, done};
    }

    AJobQueue* test = nullptr;
    std::map<Work, std::deque<Wish>> wishes;
  };

  std::vector<ErrandSource*> sources() {
    std::vector<ErrandSource*> all;
    for (Source& shard : shards) {
      shard.test = this;
      all.push_back(&shard);
    }
    return all;
  }

  void run_for(Nanos time) {
    queue.hand_out();
    world.run_for(time);
  }

  fakes::World world{1};
  fakes::Host& host = world.boot({Role::collector, "c1"});
  const Nanos start = host.steady_now();
  Scheduler scheduler{host, {.matching_threads = 3}};
  std::array<Source, store::shard_count> shards;
  JobQueue queue{host, scheduler, sources(), [] {}};
  std::vector<std::string> begun;
  std::map<std::string, Nanos> done_at;
};

TEST_F(AJobQueue, TakesScoutsThenLiveSecondsThenTheBacklogEachOldestFirst) {
  shards[0].wishes[Work::backlog] = {{"backlog 2", 2, 30ms}};
  shards[1].wishes[Work::backlog] = {{"backlog 1", 1, 30ms}};
  for (const Second second : {13, 12, 11, 10})
    shards.at(20 - second).wishes[Work::live] = {{fmt::format("live {}", second), second, 30ms}};
  shards[9].wishes[Work::scouts] = {{"scouts", 15, 30ms}};
  run_for(1s);
  EXPECT_THAT(begun,
              testing::ElementsAre("scouts", "live 10", "live 11", "live 12", "live 13", "backlog 1", "backlog 2"));
}

TEST_F(AJobQueue, GivesTheBacklogOfOneShardEveryIdleThread) {
  shards[0].wishes[Work::backlog].assign(9, {"backlog", 1, 30ms});
  run_for(1ms);
  EXPECT_EQ(begun.size(), 3);
}

TEST_F(AJobQueue, PutsThinLanesInOneJobAndAHotOneInItsOwn) {
  shards[0].wishes[Work::live] = {{"thin 1", 1, 1ms}, {"hot", 1, 900ms}};
  for (Shard shard = 1; shard < 20; ++shard) shards.at(shard).wishes[Work::live] = {{"thin 2", 1, 1ms}};
  shards[0].wishes[Work::live].push_back({"thin 3", 1, 1ms});
  run_for(100ms);
  EXPECT_EQ(scheduler.free_threads(), 2);
  for (const char* name : {"thin 1", "thin 2", "thin 3"}) EXPECT_GT(done_at[name], 0ms) << name;
}

TEST_F(AJobQueue, HandsBackTheErrandsBehindOneThatRunsOver) {
  shards[0].wishes[Work::live] = {{"surprise", 1, 200ms, 1ms}, {"next", 1, 1ms}};
  run_for(1s);
  EXPECT_EQ(begun.size(), 2);
  EXPECT_FALSE(done_at.contains("next"));
}

TEST_F(AJobQueue, KeepsAThreadFromSlowErrandsOfOneShardOrOfTheBacklog) {
  for (const Work work : {Work::live, Work::backlog}) {
    shards[0].wishes[work].assign(4, {"slow", 1, 2s});
    run_for(100ms);
    EXPECT_EQ(scheduler.free_threads(), 1);
    run_for(5s);
  }
}

TEST_F(AJobQueue, NamesTheShardsOfAJobThatHangs) {
  shards[5].wishes[Work::live] = {{"hangs", 1, 1h}};
  run_for(9s);
  EXPECT_EQ(queue.hung(), 0);
  run_for(2s);
  EXPECT_EQ(queue.hung(), only(5));
}

}  // namespace
}  // namespace sojourn::cluster
