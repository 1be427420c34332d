// Saving, waiting and closing: what becomes of probes' reports.
#include <gmock/gmock.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

using results::State;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Second long_ago = 1'400'000'000;

bool touches(const results::Row& row, const std::string& site) { return row.src_site == site || row.dst_site == site; }

class AnySize : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Collectors, AnySize, testing::Values(1, 2, 3, 5));

TEST_P(AnySize, MakesExactRowsFinalJustAfterTheLossWait) {
  Rig rig(1, GetParam(), 4);
  rig.all_go_live();
  rig.keep_reading();
  const Second begin = rig.now() + 1;
  rig.world.run_for(12s);
  for (const auto& [name, server] : rig.servers) EXPECT_EQ(rig.fault_in(name, begin, rig.now() - 3), "");
  EXPECT_LT(rig.worst_time_to_final, 2600ms);
  EXPECT_THAT(rig.status("c1").problems, IsEmpty());
  EXPECT_THAT(rig.status("c1").holdups, IsEmpty());
}

TEST(Saving, ServesProvisionalRowsWithinASecond) {
  Rig rig(1, 3, 3);
  rig.all_go_live();
  rig.world.run_for(3s);
  rig.probes["s1-h"].cut = true;
  const Second second = rig.now() + 1;
  rig.world.run_until([&] { return rig.world.now() >= std::chrono::seconds(second + 1) + 900ms; }, 5s);
  const auto rows =
      rig.ask("c2", {.start = second, .end = second + 1, .src_site = "s0", .segment = results::Segment::wan}).rows;
  ASSERT_EQ(rows.size(), 2U);
  EXPECT_THAT(rows[0].waiting_for, ElementsAre("s1-h"));
  EXPECT_EQ(rows[0].sent(), 12U);
}

TEST(Saving, DeletesInputOnceItIsFinal) {
  Rig rig(1, 3, 3);
  rig.all_go_live();
  rig.world.run_for(45s);
  const uint64_t steady = rig.servers["c1"].collector->self().input_bytes;
  rig.world.run_for(45s);
  EXPECT_LT(rig.servers["c1"].collector->self().input_bytes, steady * 5 / 4);
}

TEST(Saving, ACutSiteWaitsAloneAndEndsExact) {
  Rig rig(2, 3, 4);
  rig.all_go_live();
  rig.keep_reading();
  rig.world.run_for(4s);
  const Second begin = rig.now() + 1;
  rig.probes["s1-e"].cut = rig.probes["s1-h"].cut = true;
  rig.world.run_for(40s);
  results::Query query{.start = begin, .end = begin + 35, .segment = results::Segment::wan};
  const auto count_waiting = [](const results::Answer& answer) {
    size_t waiting = 0;
    for (const results::Row& row : answer.rows) {
      EXPECT_EQ(row.state, touches(row, "s1") ? State::provisional : State::final);
      EXPECT_EQ(row.waiting_for.empty(), !touches(row, "s1"));
      waiting += row.dst_site == "s1" && row.pending == 12 ? 1 : 0;
    }
    return waiting;
  };
  EXPECT_EQ(count_waiting(rig.ask("c1", query)), 3U * 35);
  EXPECT_THAT(rig.ask("c1", query).unavailable, testing::IsEmpty());
  // The flows of seconds that have long waited are named, unless the reader asks for one path's.
  query.kind = results::RowKind::flow;
  const results::Answer all_flows = rig.ask("c1", query);
  EXPECT_LT(count_waiting(all_flows), 3U * 35);
  EXPECT_THAT(all_flows.unavailable, testing::Contains(testing::StartsWith("some provisional rows of ")));
  for (const std::string other : {"s0", "s2", "s3"}) {
    std::tie(query.src_site, query.dst_site) = std::pair(other, "s1");
    EXPECT_EQ(count_waiting(rig.ask("c1", query)), 35U);
    EXPECT_THAT(rig.ask("c1", query).unavailable, testing::IsEmpty());
    std::swap(query.src_site, query.dst_site);
    EXPECT_THAT(rig.ask("c1", query).unavailable, testing::ElementsAre(testing::StartsWith("some seconds of s1 -> ")));
  }
  EXPECT_EQ(rig.status("c3").holdups.size(), 3U);
  rig.probes["s1-e"].cut = rig.probes["s1-h"].cut = false;
  EXPECT_EQ(rig.await_final("c2", begin, rig.now(), 6s), "");
}

TEST(Saving, ASecondThatCanStillBeOnTimeDoesNotWaitForTheBacklog) {
  Rig rig(2, 3, 2);
  rig.all_go_live();
  rig.world.run_for(4s);
  Rig::Probe& probe = rig.probes["s1-h"];
  probe.cut = true;
  rig.world.run_for(40s);
  auto backlog = std::exchange(probe.unacknowledged, {});
  probe.cut = false;
  const Second second = rig.now() + 1;
  const auto trickle = [&](int slots, bool newest_first) {
    for (; slots > 0; --slots) {
      probe.unacknowledged.insert(backlog.extract(newest_first ? std::prev(backlog.end()) : backlog.begin()));
      rig.world.run_for(newest_first ? 10ms : 100ms);
    }
  };
  trickle(90, false);
  ASSERT_NE(rig.fault_in("c1", second, second + 1), "");
  trickle(10, true);
  trickle(5, false);
  const results::Answer answer = rig.ask("c1", {.start = second, .end = second + 1, .state = State::provisional});
  EXPECT_THAT(answer.rows, IsEmpty());
  EXPECT_EQ(rig.fault_in("c1", second, second + 1), "");
}

TEST(Saving, ADeadEdgeProbeLeavesTheWanFinalAsUsual) {
  Rig rig(2, 3, 3);
  rig.all_go_live();
  rig.world.run_for(3s);
  const Second begin = rig.now();
  rig.probes["s1-e"].live = false;
  rig.world.run_for(20s);
  for (const results::Row& row : rig.paths("c1", begin, rig.now() - 3).rows) {
    // Only a later stage can tell a loss from a miss.
    if (row.dst_site != "s1" || row.sent() == row.delivered) {
      EXPECT_EQ(row.state, State::final) << row.time << row.src_site << row.dst_site;
    }
  }
}

TEST(Saving, ReplaysOldFilesOneAfterAnotherAndASecondSetLater) {
  Rig rig(3, 3, 2);
  for (const Second begin : {long_ago, long_ago + 1000, long_ago - 90'000}) {
    for (const auto& [name, probe] : rig.probes) {
      rig.replay(name, begin, begin + 60);
      ASSERT_TRUE(rig.world.run_until([&] { return rig.unacknowledged() == 0; }, 10s));
      rig.world.run_for(2s);
    }
    EXPECT_EQ(rig.await_final("c1", begin + 1, begin + 57, 3s), "");
  }
  const auto hours =
      rig.ask("c3", {.start = long_ago - 800, .end = long_ago + 1, .step = 600, .segment = results::Segment::wan}).rows;
  ASSERT_EQ(hours.size(), 2U);
  EXPECT_EQ(hours[0].state, State::final) << "the time before and between the files holds up a roll-up";
  rig.world.run_for(40s);
  EXPECT_EQ(rig.status("c1").oldest_unfinished, std::nullopt);
  const auto last = rig.ask("c2", {.start = long_ago + 1059,
                                   .end = long_ago + 1060,
                                   .step = 60,
                                   .segment = results::Segment::wan,
                                   .state = State::final})
                        .rows;
  EXPECT_EQ(last.size(), 2U) << "the end of the last file holds up its minute";
  EXPECT_EQ(rig.servers["c2"].collector->self().input_bytes, 0U);
}

TEST(Saving, AnEarlierFileCountsThoughItsProbeIsHeardLongBeforeItReports) {
  Rig rig(3, 3, 2);
  for (const auto& [name, probe] : rig.probes) rig.replay(name, long_ago, long_ago + 10);
  ASSERT_EQ(rig.await_final("c1", long_ago + 1, long_ago + 7, 10s), "");

  const Second earlier = long_ago - 7200;
  const Rig::Server& server = rig.servers["c1"];
  for (const auto& [name, probe] : rig.probes) {
    server.host->post(
        [&server, id = config::id_of(name), run = probe.incarnation + 1] { server.collector->hear(id, run, {}); });
  }
  for (const auto& [name, probe] : rig.probes) {
    rig.world.run_for(4s);
    rig.replay(name, earlier, earlier + 10);
  }
  EXPECT_EQ(rig.await_final("c1", earlier + 1, earlier + 7, 10s), "");
}

TEST(Saving, ASecondSetOfFilesCountsThoughCollectorsRestartAmongThem) {
  for (const bool new_disk : {false, true}) {
    Rig rig(3, 3, 2);
    for (const auto& [name, probe] : rig.probes) rig.replay(name, long_ago, long_ago + 10);
    ASSERT_EQ(rig.await_final("c1", long_ago + 1, long_ago + 7, 10s), "");

    const Second later = long_ago + 7200;
    auto server = rig.servers.begin();
    for (const auto& [name, probe] : rig.probes) {
      rig.replay(name, later, later + 10);
      ASSERT_TRUE(rig.world.run_until([&] { return rig.unacknowledged() == 0; }, 10s));
      if (server == rig.servers.end()) break;
      const std::string& restarted = (server++)->first;
      rig.world.run_for(1s);
      rig.crash(restarted, false);
      if (new_disk) rig.fit_new_disk(restarted);
      rig.start(restarted);
      rig.world.run_for(15s);
    }
    EXPECT_EQ(rig.await_final("c1", later + 1, later + 7, 10s), "") << new_disk;
  }
}

TEST(Saving, FilesOfOneHourCountInAnyOrderAndAfterALongPause) {
  Rig rig(3, 3, 2);
  for (const Second begin : {long_ago + 300, long_ago - 300, long_ago + 600, long_ago, long_ago + 20}) {
    for (const auto& [name, probe] : rig.probes) rig.replay(name, begin, begin + 10);
    EXPECT_EQ(rig.await_final("c1", begin + 1, begin + 7, 5s), "");
    rig.world.run_for(begin == long_ago - 300 ? 310s : 15s);
  }
}

TEST(Saving, AReplayHasRowsAsSoonAsItIsAcknowledged) {
  Rig rig(3, 3, 2);
  for (const Second begin : {long_ago, long_ago - 500, long_ago + 500}) {
    for (const auto& [name, probe] : rig.probes) rig.replay(name, begin, begin + 4);
    ASSERT_TRUE(rig.world.run_until([&] { return rig.unacknowledged() == 0; }, 10s));
    for (const char* name : {"c1", "c2", "c3"}) EXPECT_TRUE(rig.status(name).oldest_unfinished) << begin << name;
    EXPECT_EQ(rig.paths("c2", begin, begin + 4).rows.size(), 8U) << begin;
    rig.world.run_for(40s);
  }
}

TEST(Saving, ASiteWhoseReplayComesSecondIsNeverShownAsSilent) {
  for (const Second length : {4, 30}) {
    for (Nanos lag = 0ms; lag <= 3s; lag = 2 * lag + 5ms) {
      Rig rig(3, 3, 2);
      for (const char* name : {"s0-e", "s0-h"}) rig.replay(name, long_ago, long_ago + length);
      rig.world.run_for(lag);
      std::ignore = rig.paths("c1", long_ago, long_ago + length);
      rig.replay("s1-h", long_ago, long_ago + length);
      ASSERT_TRUE(rig.world.run_until([&] { return rig.unacknowledged() == 0; }, 10s));
      const results::Answer answer = rig.paths("c1", long_ago, long_ago + length);
      EXPECT_EQ(std::ssize(answer.rows), 2 * length) << lag / 1ms << " ms";
      EXPECT_TRUE(answer.unavailable.empty());
    }
  }
}

TEST(Saving, TheStatusKnowsOfAReplayThatFollowsAnotherAtOnce) {
  Rig rig(3, 3, 2);
  for (Second begin = long_ago; begin < long_ago + 2000; begin += 100) {
    for (const auto& [name, probe] : rig.probes) rig.replay(name, begin, begin + 4);
    ASSERT_TRUE(rig.world.run_until([&] { return rig.unacknowledged() == 0; }, 10s));
    const std::string reader = "c" + std::to_string(begin % 3 + 1);
    for (int tries = 0; tries < 10'000 && rig.status(reader).oldest_unfinished; ++tries) rig.world.run_for(1ms);
    const auto rows = rig.paths(reader, begin, begin + 4).rows;
    EXPECT_EQ(std::ranges::count(rows, State::final, &results::Row::state), 8) << begin;
  }
}

TEST(Saving, AcknowledgedDataBeatsTheGapOfAProbeThatLostItsDisk) {
  for (const bool old_disk : {false, true}) {
    Rig rig(4, 3, 2);
    rig.all_go_live();
    rig.world.run_for(3s);
    auto backup = rig.servers["c2"].disk->clone();
    // Only c1 and c2 get the batches of s0, and they wait for s1.
    rig.crash("c3", false);
    rig.probes["s1-e"].cut = rig.probes["s1-h"].cut = true;
    const Second begin = rig.now();
    rig.world.run_for(10s);
    const Second end = rig.now() - 3;
    rig.crash("c1", false);
    rig.crash("c2", false);
    rig.servers["c2"].disk = old_disk ? std::move(backup) : std::make_unique<fakes::FakeDisk>();
    rig.start("c2");
    rig.start("c3");
    rig.go_live("s0-e");
    rig.go_live("s0-h");
    rig.probes["s1-e"].cut = rig.probes["s1-h"].cut = false;
    rig.world.run_for(15s);
    rig.start("c1");
    EXPECT_EQ(rig.await_final("c3", begin, end, 10s), "");
  }
}

TEST(Saving, GapsCloseWithOneCollectorDeadAndAnotherRestarted) {
  Rig rig(5, 3, 2);
  rig.world.run_for(3s);
  rig.crash("c1", false);
  rig.crash("c2", false);
  rig.start("c2");
  for (const auto& [name, probe] : rig.probes) rig.replay(name, long_ago, long_ago + 10);
  rig.world.run_for(6s);
  EXPECT_EQ(rig.status("c2").oldest_unfinished, std::nullopt);
  EXPECT_EQ(rig.fault_in("c2", long_ago + 1, long_ago + 7), "");
}

TEST(Saving, ASlotCountsFromOneRunOnly) {
  Rig rig(6, 3, 2);
  rig.probes["s1-h"].cut = true;
  for (const auto& [name, probe] : rig.probes) rig.replay(name, long_ago, long_ago + 10);
  rig.world.run_for(2s);
  rig.probes["s0-h"].target += 1;
  rig.replay("s0-h", long_ago, long_ago + 10);
  rig.world.run_for(2s);
  rig.probes["s1-h"].cut = false;
  EXPECT_EQ(rig.await_final("c1", long_ago + 1, long_ago + 7, 5s), "");
  EXPECT_EQ(rig.unacknowledged(), 0U);
}

TEST(Saving, RetiringAProbeClosesItsRowsUntilItReturns) {
  Rig rig(7, 3, 2);
  rig.all_go_live();
  rig.keep_reading();
  rig.world.run_for(3s);
  rig.probes["s1-h"].cut = rig.probes["s1-e"].cut = true;
  const Second begin = rig.now() + 1;
  rig.world.run_for(8s);
  EXPECT_THAT(rig.order(order::Retire{"s9-h"}).error().message, HasSubstr("no probe named"));
  ASSERT_TRUE(rig.order(order::Retire{"s1-h"}) && rig.order(order::Retire{"s1-e"}));
  rig.world.run_for(6s);
  const auto rows =
      rig.ask("c3", {.start = begin, .end = rig.now() - 4, .src_site = "s0", .segment = results::Segment::wan}).rows;
  ASSERT_GE(rows.size(), 8U);
  for (const results::Row& row : rows) {
    EXPECT_EQ(std::tuple(row.state, row.unknown, row.lost), std::tuple(State::final, 12U, 0U));
    EXPECT_THAT(row.unknown_because, testing::Contains(match::Cause{Reason::retired, "s1-h"}));
  }
  rig.probes["s1-h"].cut = rig.probes["s1-e"].cut = false;
  const Second back = rig.now() + 1;
  EXPECT_EQ(rig.await_final("c1", back, back + 3, 10s), "");
  EXPECT_FALSE(rig.status("c1").probes.back().retired);
}

TEST(Saving, CountsBatchesThatComeAfterTheirSecondsAreFinalButNoResend) {
  Rig rig(7, 1, 2);
  for (const auto& [name, probe] : rig.probes) {
    if (name != "s1-h") rig.replay(name, long_ago, long_ago + 10);
  }
  ASSERT_TRUE(rig.order(order::Retire{"s1-h"}));
  rig.world.run_for(10s);
  rig.replay("s0-h", long_ago, long_ago + 10);
  rig.world.run_for(2s);
  EXPECT_EQ(rig.servers["c1"].collector->self().batches_too_late, 0);
  rig.replay("s1-h", long_ago + 2, long_ago + 4);
  rig.world.run_for(2s);
  EXPECT_EQ(rig.servers["c1"].collector->self().batches_too_late, 8);
}

TEST(Saving, AFullDiskRefusesAndLosesNothing) {
  Rig rig(8, 3, 3);
  rig.all_go_live();
  rig.keep_reading();
  const Second begin = rig.now() + 1;
  rig.world.run_for(4s);
  rig.servers["c1"].disk->set_capacity(0);
  rig.world.run_for(8s);
  EXPECT_EQ(rig.fault_in("c2", begin, rig.now() - 4), "");
  rig.servers["c2"].disk->set_capacity(0);
  rig.world.run_for(5s);
  EXPECT_GT(rig.unacknowledged(), 6U * 16);
  EXPECT_THAT(rig.status("c3").problems, testing::Contains(HasSubstr("c2 cannot save input")));
  for (auto& [name, server] : rig.servers) server.disk->set_capacity(uint64_t{1} << 40);
  EXPECT_EQ(rig.await_final("c1", begin, rig.now(), 10s), "");
}

TEST(Saving, TheStatusForgetsNoUnfinishedSecondWhileItsShardChangesHands) {
  for (const auto& [victim, reader] : {std::pair("c1", "c2"), {"c2", "c3"}, {"c3", "c1"}}) {
    Rig rig(2, 3, 2);
    rig.all_go_live();
    rig.world.run_for(4s);
    rig.probes["s1-h"].cut = true;
    const Second waiting = rig.now() + 1;
    rig.world.run_for(4s);
    for (auto& [name, server] : rig.servers) {
      if (name != victim) server.disk->set_capacity(0);
    }
    rig.world.run_for(1200ms);
    rig.crash(victim, false);
    for (int look = 0; look < 100; ++look) {
      ASSERT_LE(rig.status(reader).oldest_unfinished.value_or(rig.now()), waiting) << reader;
      rig.world.run_for(5ms);
    }
  }
}

TEST_P(AnySize, RefusesSoonWhatABriefFailureOfTheDisksDropped) {
  Rig rig(8, GetParam(), 2);
  Collector& collector = *rig.servers["c1"].collector;
  for (Slot slot = 0; slot < 40; slot += 2) {
    bool answered = false;
    for (auto& [name, server] : rig.servers) server.disk->set_failing(true);
    collector.save(rig.batch_of("s0-h", slot), [&answered](const Result<>&) { answered = true; });
    rig.world.run_for(5ms);
    for (auto& [name, server] : rig.servers) server.disk->set_failing(false);
    collector.save(rig.batch_of("s0-h", slot + 1), [](const Result<>&) {});
    const bool in_time = rig.world.run_until([&] { return answered; }, 1500ms);
    ASSERT_TRUE(rig.world.run_until([&] { return answered; }, 30s));
    EXPECT_TRUE(in_time) << slot;
    rig.world.run_for(7ms);
  }
}

TEST(Saving, TheGapsOfHundredsOfRestartsAllCountOnceTheOtherSiteReports) {
  Rig rig(8, 3, 2);
  rig.all_go_live();
  rig.world.run_for(2s);
  const Second begin = rig.now();
  rig.probes["s1-h"].cut = rig.probes["s1-e"].cut = true;
  Rig::Probe& restarting = rig.probes["s0-h"];
  restarting.live = false;
  Slot slot = slot_at(rig.world.now()) - 1;
  for (int restart = 0; restart < 200; ++restart, slot += 2) {
    rig.world.run_for(2 * slot_length);
    rig.offer("s0-h", batch::Gap{config::id_of("s0-h"), {slot, slot + 1}, ++restarting.incarnation});
    rig.offer("s0-h", rig.batch_of("s0-h", slot + 1));
  }
  rig.probes["s1-h"].cut = rig.probes["s1-e"].cut = false;
  rig.world.run_for(20s);
  const results::Answer answer = rig.paths("c2", begin, begin + 90);
  EXPECT_EQ(answer.rows.size(), 2U * 90);
  EXPECT_EQ(std::ranges::count(answer.rows, State::provisional, &results::Row::state), 0);
}

TEST(Saving, KeepsInputThatASecondMayReadThoughItHasYetToOpen) {
  Rig rig(8, 1, 2);
  for (const auto& [name, probe] : rig.probes) rig.replay(name, long_ago, long_ago + 2);
  rig.world.run_for(60s);
  ASSERT_EQ(rig.fault_in("c1", long_ago, long_ago + 1), "");
  EXPECT_GT(rig.servers["c1"].collector->self().input_bytes, 0U);
  std::ignore = rig.ask("c1", {.start = long_ago, .end = long_ago + 60, .step = 60});
  rig.world.run_for(60s);
  EXPECT_EQ(rig.servers["c1"].collector->self().input_bytes, 0U);
}

TEST(Saving, DisksFilledByAnOutageStillTakeTheBacklogThatFreesThem) {
  Rig rig(8, 3, 2);
  rig.all_go_live();
  const Second begin = rig.now() + 1;
  rig.world.run_for(2s);
  rig.probes["s1-h"].cut = rig.probes["s1-e"].cut = true;
  for (auto& [name, server] : rig.servers) server.disk->set_capacity(1'000'000);
  const auto is_full = [&] { return rig.probes["s0-h"].unacknowledged.size() > 40; };
  ASSERT_TRUE(rig.world.run_until(is_full, 600s));
  rig.probes["s1-h"].cut = rig.probes["s1-e"].cut = false;
  EXPECT_EQ(rig.await_final("c1", begin, begin + 20, 20s), "");
}

TEST(Saving, NearlyFullDisksKeepTheirLastRoomForTheOldestInput) {
  Rig rig(8, 3, 2);
  rig.all_go_live();
  rig.world.run_for(2s);
  const Slot begin = first_slot_of(rig.now() + 1);
  rig.probes["s1-h"].cut = rig.probes["s1-e"].cut = true;
  for (auto& [name, server] : rig.servers) server.disk->set_capacity(1'000'000);
  ASSERT_TRUE(rig.world.run_until([&] { return rig.probes["s0-h"].unacknowledged.size() > 40; }, 600s));

  Collector& collector = *rig.servers["c1"].collector;
  collector.hear(config::id_of("s1-e"), 1, {.oldest_unacknowledged = begin});
  std::map<Slot, bool> taken;
  for (const Slot slot : {begin, begin + 20 * slots_per_second})
    collector.save(rig.batch_of("s1-h", slot),
                   [&taken, slot](const Result<>& done) { taken[slot] = done.has_value(); });
  rig.world.run_for(2s);
  EXPECT_EQ(taken, (std::map<Slot, bool>{{begin, true}, {begin + 20 * slots_per_second, false}}));
}

TEST(Saving, AProbeThatNamesAnotherSiteChangesNoneOfItsRows) {
  constexpr Second then = 1'400'000'000;
  std::array<std::vector<results::Row>, 2> rows_without_s0;
  for (const size_t site : {0, 1}) {
    Rig rig(9, 3, 3);
    for (const auto& [name, probe] : rig.probes) rig.replay(name, then, then + 10);
    for (auto& [key, waiting] : rig.probes["s0-h"].unacknowledged) {
      if (auto* batch = std::get_if<batch::Batch>(&waiting.first))
        batch->header.site = config::id_of(fmt::format("s{}", site));
    }
    rig.world.run_for(10s);
    size_t wan_rows_of_s0 = 0;
    for (const results::Row& row : rig.ask("c1", {.start = then, .end = then + 10}).rows) {
      EXPECT_EQ(row.state, results::State::final);
      const bool is_of_s0 = row.src_site == "s0" || row.dst_site == "s0";
      if (!is_of_s0 || row.segment == (row.src_site == "s0" ? results::Segment::ingress : results::Segment::egress))
        rows_without_s0.at(site).push_back(row);
      if (!is_of_s0 || row.segment != results::Segment::wan) continue;
      EXPECT_TRUE(site == 0 || row.lost == 0);
      if (row.src_site != "s0") continue;
      ++wan_rows_of_s0;
      EXPECT_EQ(row.delivered + row.lost > 0, site == 0);
    }
    EXPECT_GT(wan_rows_of_s0, 0);
  }
  EXPECT_EQ(rows_without_s0[0].size(), 10U * (8 + 4));
  EXPECT_TRUE(rows_without_s0[1] == rows_without_s0[0]);
}

}  // namespace
}  // namespace sojourn::cluster
