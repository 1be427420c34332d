// Nothing closes time that a probe can still fill.
#include <gmock/gmock.h>

#include "cluster/events.h"
#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

using results::State;

class Closing : public testing::Test {
 protected:
  Closing() {
    for (auto& [name, probe] : rig.probes) probe.origin = (probe.incarnation = rig.world.now() / 1ms) + 1;
    rig.all_go_live();
    rig.world.run_for(8s);
  }

  /// Reports as a second copy of the probe, which has a data folder of its own.
  void report_as_copy(const batch::Report& report) {
    const Rig::Server& server = rig.servers["c1"];
    server.host->post([&server, report] {
      server.collector->hear(id, copy, {.origin = copy});
      server.collector->save(report, [](const Result<>& saved) { EXPECT_TRUE(saved); });
    });
    rig.world.run_for(100ms);
  }

  void replay_as_copy(Second begin, Second end) {
    report_as_copy(batch::Gap{id, {earliest_slot, first_slot_of(begin)}, copy});
    for (Slot slot = first_slot_of(begin); slot < first_slot_of(end); ++slot) {
      batch::Batch batch = rig.batch_of(name, slot);
      batch.header.incarnation = copy;
      report_as_copy(batch);
    }
    report_as_copy(batch::Gap{id, {first_slot_of(end), latest_slot}, copy});
  }

  [[nodiscard]] batch::ProbeStatus status_now() const {
    return {.origin = probe.origin, .running_seconds = static_cast<uint32_t>(rig.now() - rig_start)};
  }

  /// Returns the first slot that it has not reported.
  Slot end_stream(const std::string& probe) {
    rig.world.run_for(slot_length - rig.world.now() % slot_length + slot_length / 2);
    rig.probes[probe].live = false;
    const Slot end = slot_at(rig.world.now());
    rig.offer(probe, batch::Gap{config::id_of(probe), {end, latest_slot}, rig.probes[probe].incarnation});
    return end;
  }

  /// The probe's uplink is down while `meanwhile` runs and for 20 s more, and all of that time must be measured.
  void expect_outage_measured(const Task& meanwhile = [] {}) {
    probe.cut = true;
    const Second begin = rig.now() + 4;
    meanwhile();
    rig.world.run_for(20s);
    probe.cut = false;
    EXPECT_EQ(rig.await_final("c2", begin, rig.now(), 20s), "");
  }

  static constexpr uint64_t copy = (rig_start + 8) * 1000;
  static inline const std::string name = "s1-h";
  static inline const config::ProbeId id = config::id_of(name);
  Rig rig{1, 3, 2};
  Rig::Probe& probe = rig.probes[name];
};

TEST_F(Closing, TheEndOfAStreamLeavesLaterTimeToARunThatIsOutOfReach) {
  const Slot ended = end_stream(name);
  rig.world.run_for(4s);
  probe.live = true;
  rig.offer(name, batch::Gap{id, {ended, slot_at(rig.world.now())}, ++probe.incarnation});
  expect_outage_measured();
}

TEST(FullDisks, DoNotPassForTheEndOfAllInput) {
  for (const auto& full :
       std::vector<std::vector<std::string>>{{"c1"}, {"c2"}, {"c3"}, {"c1", "c2"}, {"c1", "c2", "c3"}}) {
    Rig rig(1, 3, 3);
    rig.all_go_live();
    rig.world.run_for(8s + slot_length / 2 - rig.world.now() % slot_length);
    const Slot ended = slot_at(rig.world.now());
    const std::array names{"s0-e", "s0-h", "s1-e", "s1-h"};
    for (const char* name : names) {
      rig.probes[name].live = false;
      rig.offer(name, batch::Gap{config::id_of(name), {ended, latest_slot}, rig.probes[name].incarnation});
    }
    rig.world.run_for(1s);
    for (const char* name : names) {
      rig.probes[name].live = rig.probes[name].cut = true;
      rig.offer(name,
                batch::Gap{config::id_of(name), {ended, slot_at(rig.world.now())}, ++rig.probes[name].incarnation});
    }
    const Second begin = rig.now() + 2;
    for (const std::string& name : full) rig.servers[name].disk->set_capacity(0);
    rig.world.run_for(8s);
    for (const std::string& name : full) rig.servers[name].disk->set_capacity(uint64_t{1} << 40);
    rig.world.run_for(5s);
    for (const char* name : names) rig.probes[name].cut = false;
    EXPECT_EQ(rig.await_final("c2", begin, rig.now(), 20s), "") << full.back() << " of " << full.size();
  }
}

TEST_F(Closing, AStatusThatWasHeldUpClosesNothingOfTheNextRun) {
  const Slot ended = end_stream(name);
  rig.world.run_for(1s);
  const auto [status, run] = std::pair(status_now(), probe.incarnation);
  rig.world.run_for(3s);
  probe.live = true;
  rig.offer(name, batch::Gap{id, {ended, slot_at(rig.world.now())}, ++probe.incarnation});
  expect_outage_measured([&, &status = status, run = run] {
    rig.world.run_for(20s);
    rig.servers["c2"].collector->hear(id, run, status);
  });
}

TEST_F(Closing, TheGapsOfManyRunsThatWereNeverHeardAllCount) {
  const Second begin = rig.now() + 1;
  Slot from = slot_at(rig.world.now());
  probe.live = false;
  rig.probes["s0-h"].cut = true;
  rig.world.run_for(25s);
  for (int run = 0; run < 80; ++run, ++from) rig.offer(name, batch::Gap{id, {from, from + 1}, ++probe.incarnation});
  probe.live = true;
  rig.offer(name, batch::Gap{id, {from, slot_at(rig.world.now())}, ++probe.incarnation});
  rig.world.run_for(5s);
  rig.probes["s0-h"].cut = false;
  rig.world.run_for(15s);
  EXPECT_GT(rig.status("c1").oldest_unfinished.value_or(rig.now()), begin + 30);
}

class ClockAheadBy : public Closing, public testing::WithParamInterface<Nanos> {};
INSTANTIATE_TEST_SUITE_P(Closing, ClockAheadBy, testing::Values(-5min, 0min, 5min));

TEST_P(ClockAheadBy, AReplacementThatRestartedOutOfReachIsNoReplay) {
  const Second died = rig.now();
  probe.live = false;
  rig.world.run_for(50s);
  probe.cut = true;
  probe.incarnation = (rig.world.now() + GetParam()) / 1ms;
  rig.go_live(name);
  probe.origin = probe.incarnation;
  rig.world.run_for(70s);
  probe.incarnation += 70'000;
  probe.cut = false;
  rig.world.run_for(20s);
  EXPECT_GT(rig.status("c1").oldest_unfinished.value_or(rig.now()), died + 60);
}

TEST_F(Closing, AnEndedStreamHoldsUpNoRowWhileItsProbeStillRuns) {
  const Second ended = second_of(end_stream(name));
  const Rig::Server& server = rig.servers["c2"];
  repeat(*server.host, 1s, [this, &server] { server.collector->hear(id, probe.incarnation, status_now()); });
  rig.world.run_for(30s);
  EXPECT_GT(rig.status("c1").oldest_unfinished.value_or(rig.now()), ended + 20);
}

TEST_F(Closing, WhenAllStreamsEndTheirLastSecondsTurnFinal) {
  for (const auto& [each, state] : rig.probes) {
    end_stream(each);
    rig.world.run_for(1s);
  }
  rig.world.run_for(15s);
  EXPECT_EQ(rig.status("c1").oldest_unfinished, std::nullopt);
}

class StreamsEndingAt : public Closing, public testing::WithParamInterface<Slot> {};
INSTANTIATE_TEST_SUITE_P(Closing, StreamsEndingAt, testing::Values(0, slots_per_second / 2));

TEST_P(StreamsEndingAt, OneSlotKeepWhatTheySpoolNextThoughMinutesAreRead) {
  const Slot end = first_slot_of(rig.now() / 60 * 60 + 70) + GetParam();
  rig.world.run_for(start_of(end) + slot_length / 2 - rig.world.now());
  for (auto& [each, state] : rig.probes) {
    state.live = false;
    rig.offer(each, batch::Gap{config::id_of(each), {end, latest_slot}, state.incarnation});
  }
  rig.world.run_for(slot_length / 4);
  ASSERT_TRUE(rig.world.run_until([&] { return rig.unacknowledged() == 0; }, 1s));
  for (auto& [each, state] : rig.probes) {
    state.live = state.cut = true;
    rig.offer(each, batch::Gap{config::id_of(each), {end, slot_at(rig.world.now())}, ++state.incarnation});
  }
  for (int turn = 0; turn < 6; ++turn) {
    rig.world.run_for(5s);
    std::ignore = rig.ask("c1", {.start = rig.now() - 300, .end = rig.now(), .step = 60});
  }
  for (auto& [each, state] : rig.probes) state.cut = false;
  EXPECT_EQ(rig.await_final("c2", second_of(end) + 2, rig.now(), 20s), "");
  EXPECT_FALSE(rig.paths("c2", second_of(end), second_of(end) + 1).rows.empty());
}

TEST_F(Closing, NoRowWaitsForGoodInTheSecondAfterAllStreamsEnded) {
  const Slot end = first_slot_of(rig.now() + 2);
  rig.world.run_for(start_of(end) + slot_length / 2 - rig.world.now());
  for (auto& [each, state] : rig.probes) state.live = false;
  // Streams on long links deliver their ends late, and a reader has that second judged meanwhile.
  rig.world.run_for(2s);
  for (auto& [each, state] : rig.probes)
    rig.offer(each, batch::Gap{config::id_of(each), {end, latest_slot}, state.incarnation});
  for (int turn = 0; turn < 100; ++turn) {
    std::ignore = rig.paths("c1", rig.now() - 10, rig.now());
    rig.world.run_for(200ms);
  }
  const results::Answer answer = rig.paths("c1", second_of(end) - 1, rig.now());
  EXPECT_THAT(answer.rows, testing::Not(testing::IsEmpty()));
  EXPECT_THAT(answer.rows, testing::Each(testing::Field(&results::Row::state, State::final)));
}

TEST_F(Closing, AStartThatGetsNoFrameIsNoReplay) {
  rig.world.run_for(std::chrono::seconds(rig.now() / 60 * 60 + 65) - rig.world.now());
  std::map<std::string, Slot> ends;
  for (const auto& [each, state] : rig.probes) ends[each] = end_stream(each);
  rig.world.run_for(1s);
  for (auto& [each, state] : rig.probes)
    rig.offer(each, batch::Gap{config::id_of(each), {ends[each], latest_slot}, ++state.incarnation});
  rig.world.run_for(1s);
  for (auto& [each, state] : rig.probes) {
    state.live = state.cut = true;
    rig.offer(each, batch::Gap{config::id_of(each), {ends[each], slot_at(rig.world.now())}, ++state.incarnation});
  }
  const Second begin = rig.now() + 1;
  for (int turn = 0; turn < 8; ++turn) {
    rig.world.run_for(5s);
    std::ignore = rig.ask("c1", {.start = rig.now() - 300, .end = rig.now(), .step = 60});
  }
  for (auto& [each, state] : rig.probes) state.cut = false;
  EXPECT_EQ(rig.await_final("c2", begin, rig.now(), 20s), "");
}

TEST_F(Closing, StreamsThatAllEndAndRestartOutOfReachKeepTheirSpools) {
  std::map<std::string, Slot> ends;
  for (const auto& [each, state] : rig.probes) ends[each] = end_stream(each);
  rig.world.run_for(500ms);
  for (auto& [each, state] : rig.probes) {
    state.live = state.cut = true;
    rig.offer(each, batch::Gap{config::id_of(each), {ends[each], slot_at(rig.world.now())}, ++state.incarnation});
  }
  const Second begin = rig.now() + 2;
  rig.world.run_for(30s);
  EXPECT_EQ(rig.status("c1").oldest_unfinished, std::nullopt);
  for (auto& [each, state] : rig.probes) state.cut = false;
  EXPECT_EQ(rig.await_final("c2", begin, rig.now(), 20s), "");
}

TEST_F(Closing, AReplayUnderALiveProbesNameLeavesItsLaterBacklogs) {
  replay_as_copy(rig.now() - 86'400, rig.now() - 86'398);
  rig.world.run_for(40s);
  expect_outage_measured();
}

TEST_F(Closing, AReplayLeavesTheBacklogOfALiveProbeThatIsOutOfReach) {
  expect_outage_measured([this] {
    rig.world.run_for(20s);
    replay_as_copy(rig.now() - 86'400, rig.now() - 86'398);
  });
}

TEST_F(Closing, ASecondCopyLeavesTheBacklogOfTheFirst) {
  probe.lag = 20 * slots_per_second;
  const Second begin = rig.now() + 1;
  const Rig::Server& server = rig.servers["c2"];
  repeat(*server.host, 1s,
         [this, &server] { server.collector->hear(id, probe.incarnation, {.origin = probe.origin}); });
  rig.world.run_for(15s);
  report_as_copy(batch::Gap{id, {earliest_slot, slot_at(rig.world.now())}, copy});
  EXPECT_EQ(rig.await_final("c2", begin, rig.now(), 40s), "");
}

TEST_F(Closing, AProbesGapsCountAgainOnceASecondCopyHasStopped) {
  report_as_copy(batch::Gap{id, {earliest_slot, slot_at(rig.world.now())}, copy});
  rig.world.run_for(8s);
  const Second begin = rig.now();
  probe.live = false;
  rig.world.run_for(10s);
  probe.live = true;
  rig.offer(name, batch::Gap{id, {first_slot_of(begin), slot_at(rig.world.now())}, probe.incarnation});
  rig.world.run_for(8s);
  const auto rows = rig.paths("c1", begin, begin + 10).rows;
  EXPECT_EQ(std::ranges::count(rows, State::final, &results::Row::state), 20);
}

TEST(Replay, ThatIsResumedKeepsTheRestOfItsFile) {
  constexpr Second then = 1'400'000'000;
  Rig rig(3, 3, 2);
  for (auto& [name, probe] : rig.probes) {
    probe.origin = probe.incarnation + 1;
    rig.replay(name, then + 86'400, then + 86'410);
  }
  rig.world.run_for(10s);
  for (auto& [name, probe] : rig.probes) {
    probe.origin = probe.incarnation + 1;
    rig.replay(name, then, then + 60);
  }
  Rig::Probe& stopped = rig.probes["s1-h"];
  const Slot stop = first_slot_of(then + 10);
  stopped.unacknowledged.erase(stopped.unacknowledged.lower_bound({stop, 0}), stopped.unacknowledged.end());
  rig.world.run_for(40s);
  ++stopped.incarnation;
  for (Slot slot = stop; slot < first_slot_of(then + 60); ++slot) {
    rig.offer("s1-h", rig.batch_of("s1-h", slot));
    rig.world.run_for(100ms);
  }
  EXPECT_EQ(rig.await_final("c1", then + 1, then + 55, 10s), "");
}

TEST_F(Closing, AReturnEndsARetirementThoughEtcdIsAwayAndCollectorsRestart) {
  probe.cut = true;
  ASSERT_TRUE(rig.order(order::Retire{name}));
  rig.world.run_for(8s);
  const auto set_etcd_cut = [this](bool cut) {
    for (const auto& [collector, server] : rig.servers) rig.world.set_cut(collector, fakes::etcd_name, cut);
  };
  set_etcd_cut(true);
  probe.cut = false;
  rig.world.run_for(15s);
  expect_outage_measured([&] {
    rig.world.run_for(1s);
    for (const char* collector : {"c1", "c2", "c3"}) rig.crash(collector, false);
    for (const char* collector : {"c1", "c2", "c3"}) rig.start(collector);
    rig.world.run_for(15s);
    set_etcd_cut(false);
  });
  EXPECT_FALSE(rig.status("c1").probes.back().retired);
}

TEST(RemovedProbe, IsWaitedForWhileItDeliversWhatItCapturedWhenListed) {
  Rig rig(1, 3, 3);
  rig.all_go_live();
  rig.world.run_for(3s);
  const Second begin = rig.now() + 1;
  rig.probes["s2-h"].lag = 100 * slots_per_second;
  rig.world.run_for(105s);
  ASSERT_TRUE(rig.order(order::Apply{"fewer.toml", network_text(2)}));
  const Second removed = rig.servers["c1"].collector->directory()->revisions.back().in_force_from;
  EXPECT_EQ(rig.await_final("c2", begin, removed, 120s), "");
}

TEST(Replay, IsNotWhatAProbeIsThatWasLongOutOfReach) {
  Rig rig(1, 3, 2);
  const Second begin = rig.now();
  rig.replay("s0-h", begin - 20, begin - 10);
  rig.world.run_for(1s);
  Rig::Probe& late = rig.probes["s0-h"];
  late.cut = true;
  late.started = rig.world.now();
  for (const char* name : {"s0-e", "s0-h", "s1-e"}) rig.go_live(name);
  rig.world.run_for(100s);
  late.cut = false;
  rig.world.run_for(1s);
  rig.replay("s1-h", begin - 20, begin - 10);
  rig.world.run_for(15s);
  EXPECT_GT(rig.status("c1").oldest_unfinished.value_or(rig.now()), begin + 40);
}

TEST(FastClock, ClosesNoTimeThatIsYetToComeForARetiredProbe) {
  Rig rig(1, 1, 2);
  rig.crash("c1", false);
  rig.start("c1");
  rig.servers["c1"].host->set_clock_offset(8s);
  rig.all_go_live();
  rig.world.run_for(11min);
  for (auto& [name, probe] : rig.probes) probe.live = false;
  for (const auto& [name, probe] : rig.probes) ASSERT_TRUE(rig.order(order::Retire{name}));
  rig.world.run_for(4s);
  rig.all_go_live();
  const Second back = rig.now() + 1;
  EXPECT_EQ(rig.await_final("c1", back, back + 8, 20s), "");
}

/// The batches look like a replay, but the probes' own clocks bear them out.
TEST(FastClock, ClosesNoTimeThatIsYetToComeHoweverFarItIsAhead) {
  for (const bool are_retired : {true, false}) {
    Rig rig(1, 1, 2);
    rig.crash("c1", false);
    rig.start("c1");
    rig.servers["c1"].host->set_clock_offset(2h);
    rig.world.run_for(20s);
    for (auto& [name, probe] : rig.probes) probe.incarnation = rig.world.now() / 1ms;
    rig.all_go_live();
    rig.world.run_for(30s + slot_length / 2);
    const Slot end = slot_at(rig.world.now());
    for (auto& [name, probe] : rig.probes) {
      probe.live = false;
      if (!are_retired) rig.offer(name, batch::Gap{config::id_of(name), {end, latest_slot}, probe.incarnation});
    }
    for (const auto& [name, probe] : rig.probes) ASSERT_TRUE(!are_retired || rig.order(order::Retire{name}));
    for (int ask = 0; ask < 2; ++ask) {
      std::ignore = rig.ask("c1", {.start = rig_start, .end = rig.now(), .step = 60});
      rig.world.run_for(2s);
    }
    for (auto& [name, probe] : rig.probes) {
      probe.live = true;
      probe.incarnation = rig.world.now() / 1ms;
      rig.offer(name, batch::Gap{config::id_of(name), {end, slot_at(rig.world.now())}, probe.incarnation});
    }
    EXPECT_EQ(rig.await_final("c1", rig.now() + 1, rig.now() + 9, 20s), "") << are_retired;
  }
}

TEST(FastClock, ClosesNoTimeThatIsYetToComeAfterAllStreamsHaveEnded) {
  for (const Nanos lead : {8s, 300s}) {
    Rig rig(1, 1, 2);
    rig.servers["c1"].host->set_clock_offset(lead);
    rig.all_go_live();
    rig.world.run_for(11min + slot_length / 2);
    const Slot end = slot_at(rig.world.now());
    for (auto& [name, probe] : rig.probes) {
      probe.live = false;
      rig.offer(name, batch::Gap{config::id_of(name), {end, latest_slot}, probe.incarnation});
    }
    rig.world.run_for(3s);
    for (auto& [name, probe] : rig.probes) {
      probe.live = true;
      rig.offer(name, batch::Gap{config::id_of(name), {end, slot_at(rig.world.now())}, ++probe.incarnation});
    }
    EXPECT_EQ(rig.await_final("c1", rig.now() + 1, rig.now() + 9, 20s), "") << lead / 1s;
  }
}

TEST(Replay, OfFreshFilesHasItsMinuteAndHourTurnFinal) {
  Rig rig(1, 3, 2);
  // Six minutes before the end of the hour.
  const Second minute = (rig.now() / 3600 + 1) * 3600 - 360;
  for (const auto& [name, server] : rig.servers) rig.crash(name, false);
  rig.world.run_for(std::chrono::seconds(minute + 15) - rig.world.now());
  for (const auto& [name, server] : rig.servers) rig.start(name);
  for (const auto& [name, probe] : rig.probes) rig.replay(name, minute + 2, minute + 12);
  for (const uint32_t step : {60, 3600}) {
    rig.world.run_for(step == 60 ? 60s : 300s);
    const results::Query sums{.start = minute / step * step, .end = minute + 60, .step = step};
    std::ignore = rig.ask("c1", sums);
    rig.world.run_for(2s);
    const auto rows = rig.ask("c1", sums).rows;
    EXPECT_FALSE(rows.empty());
    EXPECT_THAT(rows, testing::Each(testing::Field(&results::Row::state, State::final))) << step;
  }
}

TEST(Replay, OfFreshFilesLeavesLaterTimeToProbesThatGoLiveOutOfReach) {
  Rig rig(1, 3, 2);
  rig.world.run_for(20s);
  for (const auto& [name, probe] : rig.probes) rig.replay(name, rig.now() - 18, rig.now() - 8);
  rig.world.run_for(10s);
  const Second begin = rig.now() + 1;
  rig.all_go_live();
  for (auto& [name, probe] : rig.probes) probe.cut = true;
  rig.world.run_for(40s);
  for (auto& [name, probe] : rig.probes) {
    probe.cut = false;
    rig.world.run_for(5s);
  }
  EXPECT_EQ(rig.await_final("c1", begin, rig.now(), 20s), "");
}

TEST(Replay, IsUnfinishedInEveryStatusOnceItIsAcknowledged) {
  Rig rig(1, 6, 2);
  for (int turn = 0; turn < 24; ++turn) {
    const Second then = 1'400'000'000 - turn * 86'400;
    rig.offer("s0-h", rig.batch_of("s0-h", first_slot_of(then)));
    ASSERT_TRUE(rig.world.run_until([&] { return rig.unacknowledged() == 0; }, 10s));
    EXPECT_LE(rig.status(fmt::format("c{}", turn % 6 + 1)).oldest_unfinished.value_or(latest_slot), then) << turn;
  }
}

}  // namespace
}  // namespace sojourn::cluster
