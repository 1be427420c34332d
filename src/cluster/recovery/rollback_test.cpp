// etcd and every disk go back together, or lose the last moment.
#include <gmock/gmock.h>

#include "base/record_file.h"
#include "cluster/charter/counters.h"
#include "cluster/charter/milestone.h"
#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

struct Snapshot {
  explicit Snapshot(Rig& rig) : entries(rig.world.etcd().entries) {
    for (const auto& [name, server] : rig.servers) disks[name] = server.disk->clone();
  }

  void put_back(Rig& rig) const {
    for (const auto& [name, server] : rig.servers) rig.crash(name, false);
    rig.world.etcd().entries = entries;
    ++rig.world.etcd().build;
    for (auto& [name, server] : rig.servers) {
      server.disk = disks.at(name)->clone();
      rig.start(name);
    }
  }

  Registry::Entries entries;
  std::map<std::string, std::unique_ptr<fakes::FakeDisk>> disks;
};

void cut_probes(Rig& rig, bool cut) {
  for (auto& [name, probe] : rig.probes) probe.cut = cut;
}

uint64_t blocks_committed(Rig& rig) {
  uint64_t blocks = 0;
  for (const auto& [name, server] : rig.servers) blocks += server.collector->self().blocks_committed;
  return blocks;
}

results::Query stream_after(results::Heights heights) {
  return {.start = rig_start, .end = latest_slot, .limit = 1'000'000, .after = std::move(heights)};
}

TEST(Rollback, NothingTurnsFinalOrPassesForCurrentBeforeAWitnessIsHeard) {
  for (const int collectors : {1, 3}) {
    Rig rig(1, collectors, 3);
    for (auto& [name, probe] : rig.probes) probe.milestone.emplace();
    rig.all_go_live();
    rig.world.run_for(8s);
    const Second copied_at = rig.now();
    const Snapshot snapshot(rig);
    rig.world.run_for(15s);
    cut_probes(rig, true);
    snapshot.put_back(rig);
    // These have lost their folders.
    for (const char* name : {"s0-e", "s0-h", "s1-e", "s1-h"}) {
      rig.probes[name].cut = false;
      rig.probes[name].milestone.emplace();
      rig.go_live(name);
    }
    rig.world.run_for(7s);
    EXPECT_EQ(blocks_committed(rig), 0U);
    EXPECT_THAT(rig.status("c1").problems, Contains(HasSubstr("waits a moment")));
    EXPECT_THAT(rig.paths("c1", copied_at, copied_at + 5).unavailable, Contains(HasSubstr("waits a moment")));
    cut_probes(rig, false);
    rig.world.run_for(10s);
    EXPECT_EQ(blocks_committed(rig), 0U);
    EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
    EXPECT_EQ(rig.await_final("c1", rig.now() + 1, rig.now() + 3, 20s), "");
  }
}

TEST(Rollback, ADiskThatHasLostItsProbeRunsWaitsForConfirmersToo) {
  Rig rig(1, 1, 2);
  rig.all_go_live();
  rig.world.run_for(8s);
  const Second copied_at = rig.now();
  const Snapshot snapshot(rig);
  or_throw(or_throw(snapshot.disks.at("c1")->create("ledger"))->append(Bytes(40)));
  rig.world.run_for(15s);
  cut_probes(rig, true);
  snapshot.put_back(rig);
  rig.world.run_for(5s);
  EXPECT_THAT(rig.paths("c1", copied_at, copied_at + 5).unavailable, Contains(HasSubstr("waits a moment")));
}

TEST(Rollback, StreamsThatHadEndedAreWaitedForToo) {
  Rig rig(1, 3, 2);
  rig.all_go_live();
  rig.world.run_for(8s + slot_length / 2 - rig.world.now() % slot_length);
  for (auto& [name, probe] : rig.probes) {
    probe.live = false;
    rig.offer(name, batch::Gap{config::id_of(name), {slot_at(rig.world.now()), latest_slot}, probe.incarnation});
  }
  rig.world.run_for(8s);
  Snapshot(rig).put_back(rig);
  rig.world.run_for(5s);
  EXPECT_THAT(rig.paths("c1", rig.now(), rig.now() + 5).unavailable, Contains(HasSubstr("waits a moment")));
}

TEST(Rollback, APlainRestartWaitsForHalfOfTheProbesAndIsOverWithinTenSeconds) {
  for (const int heard : {3, 0}) {
    Rig rig(1, 3, 3);
    rig.all_go_live();
    rig.world.run_for(8s);
    for (int place = 0; auto& [name, probe] : rig.probes) probe.cut = place++ >= heard;
    Snapshot(rig).put_back(rig);
    rig.world.run_for(heard > 0 ? 1s : 9s);
    EXPECT_EQ(rig.fault_in("c1", rig_start + 2, rig_start + 4), "");
    EXPECT_THAT(rig.paths("c1", rig_start + 2, rig_start + 4).unavailable, IsEmpty());
  }
}

/// With no confirmer left, the disks, etcd and probes are the same to the byte whether or not the cluster has run since
/// the copy. Only a follower knows.
TEST(Rollback, WithNoWitnessOnlyAFollowerCanTellAndItIsTold) {
  for (const bool has_run : {false, true}) {
    Rig rig(1, 3, 3);
    rig.all_go_live();
    rig.world.run_for(8s);
    results::Heights place = rig.ask("c1", stream_after({})).heights;
    const Snapshot snapshot(rig);
    if (has_run) rig.world.run_for(8s);
    if (has_run) place = rig.ask("c1", stream_after(place)).heights;
    snapshot.put_back(rig);
    rig.all_go_live();
    rig.world.run_for(40s);
    EXPECT_THAT(rig.status("c1").problems, IsEmpty());
    const results::Answer answer = rig.ask("c2", stream_after(place));
    EXPECT_EQ(answer.rows.empty(), has_run);
    EXPECT_EQ(std::ranges::count(answer.unavailable, results::foreign_cursor()), has_run ? 1 : 0);
  }
}

/// Swaps time out and land late, so one height gets several blocks. All is lost as soon as a reader has had the winner.
TEST(Rollback, RecoverKeepsTheOneOfSeveralBlocksThatWasServed) {
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    Rig rig(seed, 3, 2);
    rig.all_go_live();
    rig.world.run_for(4s);
    rig.world.etcd().timeout_chance = 1;
    rig.world.run_for(3s);
    const results::Answer before = rig.ask("c1", stream_after({}));
    results::Answer served;
    while (served.rows.empty() && rig.now() < rig_start + 60) {
      rig.world.run_for(5ms);
      served = rig.ask("c1", stream_after(before.heights));
    }
    ASSERT_FALSE(served.rows.empty());
    for (const auto& [name, server] : rig.servers) rig.crash(name, true);
    rig.world.etcd() = {.build = 1};
    for (const auto& [name, server] : rig.servers) rig.start(name);
    ASSERT_TRUE(rig.order(order::Recover{}));
    results::Query rest = stream_after(served.heights);
    results::Query all = stream_after({});
    rest.end = all.end = rig.now() + 2;
    ASSERT_EQ(rig.await_final("c1", rig_start + 2, all.end, 20s), "");
    rig.world.run_for(2s);
    EXPECT_EQ(before.rows.size() + served.rows.size() + rig.ask("c1", rest).rows.size(),
              rig.ask("c1", all).rows.size());
  }
}

/// Every probe has an older backlog, so none can say that later slots are lost.
TEST(Rollback, SecondsWhoseInputIsOnTheOldDisksAreNotJudgedAgain) {
  Rig rig(1, 3, 2);
  for (auto& [name, probe] : rig.probes) probe.milestone.emplace();
  rig.all_go_live();
  rig.world.run_for(5s);
  const Second owed = rig.now() - 100;
  for (auto& [name, probe] : rig.probes)
    probe.unacknowledged[{first_slot_of(owed), 0}] = {rig.batch_of(name, first_slot_of(owed)), Nanos::max()};
  rig.world.etcd().available = false;
  rig.world.run_for(5s);
  const Second copied_at = rig.now();
  const Snapshot snapshot(rig);
  rig.world.etcd().available = true;
  rig.world.run_for(15s);
  results::Query rest = stream_after(rig.ask("c1", stream_after({})).heights);
  rest.end = copied_at + 5;
  snapshot.put_back(rig);
  rig.world.run_for(2s);
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
  rig.world.run_for(10s);
  EXPECT_THAT(rig.ask("c1", rest).rows, IsEmpty());
}

TEST(Rollback, OfOneDiskByAMomentLosesNothing) {
  for (const Nanos moment : {100ms, 400ms, 900ms, 1900ms}) {
    Rig rig(1, 3, 3);
    rig.all_go_live();
    rig.keep_reading();
    rig.world.run_for(6s);
    auto copy = rig.servers["c1"].disk->clone();
    rig.world.run_for(moment);
    rig.crash("c1", false);
    rig.servers["c1"].disk = std::move(copy);
    rig.start("c1");
    EXPECT_EQ(rig.await_final("c1", rig_start + 2, rig.now() + 3, 15s), "") << moment / 1ms;
  }
}

enum class Witness : uint8_t { prompt, late, late_and_then_a_restart, late_and_after_a_restart };

/// Blocks that turn final before the confirmer is heard take heights below the follower's, so it must be told.
TEST(Rollback, AFollowerIsToldOfHeightsThatWereUsedAgainBeforeALateWitness) {
  using enum Witness;
  for (const Witness witness : {prompt, late, late_and_then_a_restart, late_and_after_a_restart}) {
    SCOPED_TRACE(static_cast<int>(witness));
    Rig rig(1, 3, 3);
    rig.probes["s2-h"].milestone.emplace();
    rig.all_go_live();
    rig.world.run_for(8s);
    const Snapshot snapshot(rig);
    rig.world.run_for(30s);
    results::Query rest = stream_after(rig.ask("c1", stream_after({})).heights);
    rig.probes["s2-h"].cut = witness != prompt;
    snapshot.put_back(rig);
    rest.start = rig.now() + 4;
    rest.end = rest.start + 2;
    rig.world.run_for(10s);
    if (witness == late_and_after_a_restart) Snapshot(rig).put_back(rig);
    rig.probes["s2-h"].cut = false;
    rig.world.run_for(2s);
    if (witness == late_and_then_a_restart) Snapshot(rig).put_back(rig);
    ASSERT_TRUE(rig.order(order::Recover{}));
    rig.world.run_for(10s);
    results::Query all = rest;
    all.after->clear();
    const results::Answer followed = rig.ask("c1", rest);
    const std::vector<results::Row> rows = rig.ask("c1", all).rows;
    EXPECT_EQ(followed.rows.size() == rows.size(), witness == prompt);
    if (witness == prompt) {
      EXPECT_EQ(rig.fault_in("c1", rest.start, rest.end), "");
      EXPECT_EQ(rows.size(), 2U * 6 * match::main_segment_count);
      // The order of different shards' rows depends on where a cursor stands.
      const auto by_lane = [](std::vector<results::Row> some) {
        std::ranges::stable_sort(some, {},
                                 [](const results::Row& row) { return std::minmax(row.src_site, row.dst_site); });
        return some;
      };
      EXPECT_TRUE(by_lane(followed.rows) == by_lane(rows));
    }
    EXPECT_EQ(std::ranges::count(followed.unavailable, results::foreign_cursor()), witness == prompt ? 0 : 1);
  }
}

/// A confirmer that is away and a probe that has died give the collectors the same input. Beside the dead one the other
/// sites' rows are due in 10 s, so they turn final beside the confirmer too.
TEST(TwoTruths, AWitnessThatIsAwayLooksLikeADeadProbe) {
  const auto rows_after_a_restart = [](bool has_run_since_the_copy) {
    Rig rig(1, 3, 3);
    rig.probes["s2-h"].milestone.emplace();
    rig.all_go_live();
    rig.world.run_for(8s);
    const Snapshot snapshot(rig);
    if (!has_run_since_the_copy) {
      for (const auto& [name, server] : rig.servers) server.host->crash(false);
    }
    rig.world.run_for(30s);
    rig.probes["s2-h"].cut = true;
    snapshot.put_back(rig);
    rig.all_go_live();  // The others have lost their folders.
    const Second begin = rig.now() + 2;
    rig.world.run_for(13s);
    return rig.ask("c1", {.start = begin, .end = begin + 1, .state = results::State::final}).rows;
  };
  const std::vector<results::Row> beside_a_dead_probe = rows_after_a_restart(false);
  EXPECT_FALSE(beside_a_dead_probe.empty());
  EXPECT_TRUE(beside_a_dead_probe == rows_after_a_restart(true));
}

/// A probe comes back from a copy of the cluster that was restored without `--drill`, and so has taken it over.
struct AfterADrill : Rig {
  AfterADrill() : Rig(1, 3, 3) {
    all_go_live();
    world.run_for(12s);
    const Charter charter = or_throw(decode_charter(or_throw(load_whole(*servers["c1"].disk, "charter"))->view()));
    probes["s0-h"].milestone = milestone_of(charter.cluster, shard_count * (height_after_loss(0, world.now()) + 1));
    probes["s0-h"].pin.reign = 77;
    world.run_for(2s);
  }
};

TEST(Rollback, ADrillsMilestoneStopsNoCluster) {
  AfterADrill rig;
  for (const bool restarts : {false, true}) {
    if (restarts) Snapshot(rig).put_back(rig);
    const results::Query others{.start = rig.now(),
                                .end = rig.now() + 2,
                                .src_site = "s1",
                                .dst_site = "s2",
                                .segment = results::Segment::wan,
                                .state = results::State::final};
    rig.world.run_for(8s);
    EXPECT_EQ(rig.ask("c1", others).rows.size(), 2U) << restarts;
  }
}

TEST(Rollback, ADrillsProbeIsToldOfAndTakenBackWithItsSpool) {
  AfterADrill rig;
  const std::vector<results::Row> rows = rig.paths("c1", rig_start + 2, rig_start + 8).rows;
  ASSERT_EQ(rows.size(), 36U);
  EXPECT_THAT(rig.status("c1").problems, Contains(HasSubstr("(s0-h); to take them over, run `sojourn recover`")));
  ASSERT_TRUE(rig.order(order::Recover{}));
  EXPECT_EQ(rig.await_final("c1", rig_start + 2, rig.now() + 3, 20s), "");
  EXPECT_TRUE(rig.paths("c1", rig_start + 2, rig_start + 8).rows == rows);
}

TEST(Rollback, ToBeforeARecoverIsFoundOutFromTheProbesPins) {
  Rig rig(1, 3, 3);
  for (auto& [name, probe] : rig.probes) probe.milestone.emplace();
  rig.all_go_live();
  rig.world.run_for(8s);
  const Snapshot snapshot(rig);
  for (int round = 0; round < 2; ++round) {
    rig.world.run_for(20s);
    const Second lost_at = rig.now();
    ASSERT_EQ(rig.fault_in("c1", lost_at - 10, lost_at - 5), "");
    snapshot.put_back(rig);
    rig.world.run_for(30s);
    EXPECT_EQ(blocks_committed(rig), 0U);
    EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
    EXPECT_EQ(rig.await_final("c1", lost_at + 4, rig.now(), 20s), "");
    const results::Answer hole = rig.paths("c1", lost_at - 10, lost_at);
    EXPECT_THAT(hole.rows, IsEmpty());
    EXPECT_THAT(hole.unavailable, Contains(HasSubstr("has lost the results")));
  }
}

/// The disks go back by 15 s, and etcd does not. With both sites away nothing has turned final meanwhile.
TEST(Rollback, SecondsThatWaitedAreJudgedFromTheInputThatSurvives) {
  for (const std::vector<std::string>& away : {std::vector<std::string>{"s1-h"}, {"s0-h", "s1-h"}}) {
    SCOPED_TRACE(away.size());
    Rig rig(1, 3, 2);
    rig.all_go_live();
    rig.world.run_for(8s);
    std::optional<Snapshot> disks;
    if (away.size() > 1) disks.emplace(rig);
    rig.world.run_for(2s);
    const Second cut_at = rig.now();
    for (const std::string& name : away) rig.probes[name].cut = true;
    rig.world.run_for(30s);
    if (!disks) disks.emplace(rig);
    rig.world.run_for(15s);
    const results::Answer streamed = rig.ask("c1", stream_after({}));
    disks->entries = rig.world.etcd().entries;
    disks->put_back(rig);
    cut_probes(rig, false);
    ASSERT_TRUE(rig.order(order::Recover{}));
    rig.world.run_for(20s);
    if (away.size() == 1) {
      EXPECT_EQ(rig.fault_in("c1", cut_at + 2, cut_at + 20), "");
    }
    EXPECT_THAT(rig.status("c1").holdups, IsEmpty());
    std::vector<results::Row> rows = rig.ask("c1", stream_after(streamed.heights)).rows;
    std::ranges::copy(streamed.rows, std::back_inserter(rows));
    std::set<std::tuple<Second, std::string, results::Segment>> seen;
    for (const results::Row& row : rows) EXPECT_TRUE(seen.emplace(row.time, row.src_site, row.segment).second);
  }
}

}  // namespace
}  // namespace sojourn::cluster
