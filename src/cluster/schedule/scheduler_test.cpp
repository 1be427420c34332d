#include "cluster/schedule/scheduler.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "fakes/world.h"

namespace sojourn::cluster {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// A matcher whose work is a fixed fifth of its time, and beyond that goes with the samples.
struct Plant {
  /// Returns how often the thinning changed.
  int offer(double times_capacity, int seconds) {
    int changes = 0;
    for (; seconds > 0; --seconds) {
      const batch::Thinning before = overload.thinning();
      halvings.push_back(before.halvings());
      const int matched = halvings[halvings.size() - 3 - static_cast<size_t>(lag)];
      const double work = 0.2 + (times_capacity - 0.2) / (1 << matched);
      lag = std::max(0.0, lag + 1 - 1 / work);
      if (lag >= 9) lag = 0;
      overload.note({.lag = static_cast<Second>(lag), .use = lag > 0 ? 1 : std::min(work, 1.0)});
      changes += overload.thinning() != before ? 1 : 0;
    }
    return changes;
  }

  Overload overload;
  std::vector<int> halvings = std::vector<int>(12);
  double lag = 0;
};

TEST(Overload, ThinsUntilTheLoadFitsHoldsStillAndRecovers) {
  for (const auto& [load, steps] : {std::pair(1.3, 1), {2.0, 2}, {4.0, 3}, {10.0, 4}}) {
    SCOPED_TRACE(load);
    Plant plant;
    EXPECT_EQ(plant.offer(0.95, 600), 0);
    plant.offer(load, 150);
    EXPECT_EQ(plant.overload.thinning().steps, steps);
    EXPECT_EQ(plant.overload.shortage(), Shortage::matching);
    EXPECT_LE(plant.offer(load, 3600), 4) << "two tries in the first hour";
    EXPECT_LE(plant.offer(load, 3600), 2);
    plant.offer(0.3, 90);
    EXPECT_EQ(plant.overload.thinning().steps, 0);
    EXPECT_EQ(plant.overload.shortage(), Shortage::none);
  }
}

TEST(Overload, TheFirstStepIsAsLargeAsTheLoadNeeds) {
  for (const auto& [load, steps] : {std::pair(1.3, 1), {1.5, 1}, {2.0, 2}, {2.5, 2}, {4.0, 3}, {10.0, 3}}) {
    Plant plant;
    for (int second = 0; second < 60 && plant.offer(load, 1) == 0;) ++second;
    EXPECT_EQ(plant.overload.thinning().steps, steps) << load;
  }
}

TEST(Overload, TakesNoRecoveryForOne) {
  Overload overload;
  for (int fault = 0; fault < 10; ++fault) {
    for (const Second lag : {7, 8, 9, 7, 8, 9, 9, 9, 9, 9, 6, 6, 7, 6, 5, 2, 2, 2, 2, 1, 1})
      overload.note({lag, 0s, false, 1});
    for (int second = 0; second < 10; ++second) overload.note({.use = 0.9});
    ASSERT_EQ(overload.thinning().steps, 0);
  }
}

TEST(Overload, TakesNoStepBackUntilItHasCaughtUpOrTwoMinutesHavePassed) {
  for (const auto& [backlog_lasts, thins_for] : {std::pair(50, 51), {600, 120}}) {
    Overload overload;
    while (overload.thinning().steps == 0) overload.note({.lag = 3, .use = 1});
    int seconds = 0;
    while (overload.thinning().steps > 0) overload.note({.use = 0.3, .has_backlog = seconds++ < backlog_lasts});
    EXPECT_EQ(seconds, thins_for);
  }
}

TEST(Overload, TakesBackAtOnceAllTheStepsThatItHasRoomFor) {
  for (const auto& [use, steps_left] : {std::pair(0.3, 3), {0.15, 2}, {0.02, 0}}) {
    Overload overload;
    while (overload.thinning().steps < 4) overload.note({.lag = 3, .use = 1});
    for (int second = 0; second < 30; ++second) overload.note({.use = use, .has_backlog = true});
    while (overload.thinning().steps == 4) overload.note({.use = use});
    EXPECT_EQ(overload.thinning().steps, steps_left) << use;
  }
}

TEST(Overload, ThinsWatchesLast) {
  Overload overload;
  for (int second = 0; second < 600; ++second) {
    overload.note({.save_time = 3s, .use = 1});
    ASSERT_TRUE(overload.thinning().watch_halvings() == 0 ||
                overload.thinning().halvings() == batch::Thinning::most_halvings);
  }
  EXPECT_EQ(overload.thinning().steps, batch::Thinning::most_steps);
  EXPECT_EQ(overload.shortage(), Shortage::saving);
}

struct SchedulerTest : testing::Test, MemoryGauge {
  SchedulerTest() { spdlog::set_level(spdlog::level::off); }

  [[nodiscard]] size_t resident_bytes() const override { return (used_mib + freed_mib) << 20; }
  void give_back() override { freed_mib = 0; }

  void run_for(Nanos time) {
    for (; time > 0ns; time -= Scheduler::tick_period) {
      scheduler.tick();
      world.run_for(Scheduler::tick_period);
    }
  }

  size_t used_mib = 100;
  size_t freed_mib = 0;
  fakes::World world{1};
  Scheduler scheduler{world.boot({Role::collector, "c1"}), {4, {}, this}};
};

TEST_F(SchedulerTest, LateLiveSecondsSlowAllButTheStreamAndMatching) {
  scheduler.note_matching(1, 1);
  scheduler.begin_query(QueryWeight::heavy);
  EXPECT_TRUE(scheduler.has_thread_for(Work::live));
  EXPECT_TRUE(scheduler.has_place_for(Work::stream, QueryWeight::heavy, 0s));
  EXPECT_TRUE(scheduler.allowance().trickles);
  EXPECT_TRUE(scheduler.gives_way(Work::repair));
  EXPECT_FALSE(scheduler.has_place_for(Work::queries, QueryWeight::heavy, 0s));
  EXPECT_TRUE(scheduler.has_place_for(Work::queries, QueryWeight::heavy, 3s));
}

TEST_F(SchedulerTest, ScoutsHaveAThreadThatVerdictsCannotTake) {
  while (scheduler.has_thread_for(Work::live)) scheduler.begin_job(Work::live);
  EXPECT_FALSE(scheduler.has_thread_for(Work::backlog));
  ASSERT_TRUE(scheduler.has_thread_for(Work::scouts));
  scheduler.begin_job(Work::scouts);
  EXPECT_FALSE(scheduler.has_thread_for(Work::scouts));
  scheduler.end_job(Work::live, 0, 1ms);
  EXPECT_TRUE(scheduler.has_thread_for(Work::scouts));
  EXPECT_TRUE(scheduler.has_thread_for(Work::live));
}

TEST_F(SchedulerTest, AStreamThatIsCatchingUpGoesBeforeTheBacklogAndRepairsButStopsNeither) {
  const auto turn_page = [this](Nanos took) {
    scheduler.end_query(QueryWeight::path_stream, took, Work::stream);
    scheduler.begin_query(QueryWeight::path_stream, Work::stream);
  };
  scheduler.begin_query(QueryWeight::path_stream, Work::stream);
  scheduler.begin_job(Work::backlog);
  turn_page(1s);
  EXPECT_TRUE(scheduler.has_thread_for(Work::backlog)) << "a core is free";
  scheduler.begin_job(Work::live);
  EXPECT_FALSE(scheduler.has_thread_for(Work::backlog));
  EXPECT_TRUE(scheduler.has_thread_for(Work::live));
  run_for(1s);
  EXPECT_TRUE(scheduler.has_thread_for(Work::backlog));
  EXPECT_TRUE(scheduler.gives_way(Work::repair));
  run_for(1s);
  turn_page(10ms);
  EXPECT_FALSE(scheduler.gives_way(Work::repair));
}

TEST_F(SchedulerTest, OneThatIsFullTakesNoShardOffAnotherThoughItIsNotLate) {
  run_for(10s);
  EXPECT_TRUE(scheduler.can_take_more());
  scheduler.begin_job(Work::live);
  run_for(3s);
  EXPECT_FALSE(scheduler.can_take_more());
  scheduler.end_job(Work::live, 0, 3s);
  run_for(5s);
  EXPECT_TRUE(scheduler.can_take_more());
}

TEST_F(SchedulerTest, ALongJobCountsAsUseBeforeItEnds) {
  for (int second = 0; second < 60 && scheduler.load().thinning.steps == 0; ++second) {
    scheduler.note_matching(1, 3);
    run_for(1s);
  }
  scheduler.begin_job(Work::live);
  run_for(15s);
  EXPECT_EQ(scheduler.load().thinning.steps, 1);
  scheduler.end_job(Work::live, 0, 15s);
  run_for(10s);
  EXPECT_EQ(scheduler.load().thinning.steps, 0);
}

TEST_F(SchedulerTest, TheBacklogTricklesAfterASpellOfSlowSavesButNotAfterOne) {
  scheduler.note_live_save(600ms);
  EXPECT_FALSE(scheduler.allowance().trickles);
  run_for(600ms);
  scheduler.note_live_save(1200ms);
  EXPECT_TRUE(scheduler.allowance().trickles);
  EXPECT_EQ(scheduler.allowance().live_per_recent, 4);
  run_for(500ms);
  EXPECT_FALSE(scheduler.allowance().trickles);
}

TEST_F(SchedulerTest, MemoryIsDeniedInOrderAndFreedPagesGoBeforeJoins) {
  scheduler.make_room = [this](size_t bytes) {
    used_mib -= bytes >> 20;
    return bytes;
  };
  used_mib = 949;
  freed_mib = 100;
  run_for(200ms);
  EXPECT_EQ(used_mib + freed_mib, 949);
  EXPECT_TRUE(scheduler.gives_way(Work::queries));
  EXPECT_TRUE(scheduler.gives_way(Work::repair));
  EXPECT_FALSE(scheduler.gives_way(Work::backlog));
  used_mib = 1000;
  run_for(10s);
  EXPECT_EQ(used_mib, 937);
  EXPECT_FALSE(scheduler.gives_way(Work::queries));
  EXPECT_EQ(scheduler.allowance().thinning.steps, 0);
}

TEST_F(SchedulerTest, NothingGivesWayAtNineTenthsOfTheDefaultBudgetButASmallOneLeavesMoreFree) {
  used_mib = 900;
  freed_mib = 25;
  run_for(2s);
  EXPECT_EQ(freed_mib, 25);
  EXPECT_FALSE(scheduler.gives_way(Work::queries));
  EXPECT_EQ(memory_ceiling(Work::live, {MemoryBudget::least_bytes}) >> 20, 232);
}

TEST_F(SchedulerTest, ALateCollectorPassesItsBudgetAndSaysSoRatherThanSlowLiveWork) {
  used_mib = 1100;
  freed_mib = 50;
  scheduler.note_matching(1, 1);
  scheduler.begin_job(Work::live);
  scheduler.begin_query(QueryWeight::path_stream, Work::stream);
  run_for(100ms);
  EXPECT_EQ(std::exchange(freed_mib, 50), 0);
  run_for(300ms);
  EXPECT_EQ(freed_mib, 50) << "it has time for that only twice a second";
  run_for(300ms);
  EXPECT_EQ(freed_mib, 0);
  EXPECT_EQ(saving, Saving::none);
  EXPECT_TRUE(scheduler.has_thread_for(Work::live));
  EXPECT_TRUE(scheduler.has_place_for(Work::stream, QueryWeight::path_stream, 0s));
  EXPECT_TRUE(scheduler.has_thread_for(Work::backlog));
  scheduler.begin_job(Work::backlog);
  EXPECT_FALSE(scheduler.has_thread_for(Work::backlog)) << "one at a time";
  EXPECT_THAT(scheduler.problems(), ElementsAre(HasSubstr("over its memory budget")));
}

TEST_F(SchedulerTest, ReadersHaveNothingJudgedWhileABacklogRunsOnBusyThreads) {
  run_for(10s);
  for (size_t line = 0; line < 8; ++line) {
    scheduler.begin_job(Work::live);
    scheduler.end_job(Work::live, line, 300ms);
  }
  run_for(1s);
  EXPECT_TRUE(scheduler.matches_for_queries());
  scheduler.begin_job(Work::backlog);
  EXPECT_FALSE(scheduler.matches_for_queries());
}

TEST_F(SchedulerTest, ABacklogsReportsDoNotTrickleForMemory) {
  used_mib = 1000;
  run_for(1s);
  EXPECT_TRUE(scheduler.has_thread_for(Work::backlog));
  scheduler.begin_job(Work::backlog);
  EXPECT_FALSE(scheduler.has_thread_for(Work::backlog)) << "one at a time";
  EXPECT_FALSE(scheduler.allowance().trickles);
}

TEST_F(SchedulerTest, LiveJoinsStayWhileThreadsAreBusyOrShardsChangeHands) {
  EXPECT_EQ(scheduler.saving(), Saving::joins);
  scheduler.note_others({.count = 1});
  EXPECT_EQ(scheduler.saving(), Saving::pages);
  for (int second = 0; second < 10; ++second) {
    for (size_t line = 0; line < 8; ++line) {
      scheduler.begin_job(Work::live);
      scheduler.end_job(Work::live, line, 300ms);
    }
    run_for(1s);
  }
  EXPECT_EQ(scheduler.saving(), Saving::pages);
  run_for(6s);
  EXPECT_EQ(scheduler.saving(), Saving::joins);
}

TEST_F(SchedulerTest, FreedPagesDoNotKeepShardsTakingTurns) {
  used_mib = 800;
  freed_mib = 125;
  scheduler.note_joins(5, 50 << 20);
  run_for(11s);
  EXPECT_TRUE(scheduler.has_lasting_room_for(20 << 20));
}

TEST_F(SchedulerTest, ProbesThinForMemoryThatCannotBeDroppedUnlessReadersHoldIt) {
  EXPECT_GT(scheduler.rows_for_a_page(), 50'000);
  used_mib = 987;
  run_for(20s);
  EXPECT_EQ(scheduler.rows_for_a_page(), 2000);
  scheduler.note_joins(0, 500 << 20);
  scheduler.begin_query(QueryWeight::survey);
  run_for(20s);
  EXPECT_EQ(scheduler.allowance().thinning.steps, 0);
  scheduler.end_query(QueryWeight::survey, 20s);
  run_for(6s);
  EXPECT_EQ(scheduler.allowance().thinning.steps, 1);
  EXPECT_THAT(scheduler.problems(), ElementsAre(HasSubstr("memory budget")));
}

}  // namespace
}  // namespace sojourn::cluster
