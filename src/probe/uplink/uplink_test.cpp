#include <gmock/gmock.h>

#include "probe/plan.h"
#include "probe/probe_rig_test.h"

namespace sojourn::probe {
namespace {

using Mood = TestCollector::Mood;

class UplinkTest : public ProbeRig {
 protected:
  TestProbe& settled_probe(Nanos delay = 5ms) {
    TestProbe& probe = add_probe();
    set_delay(probe, delay);
    probe.boot();
    world.run_for(10s);
    return probe;
  }

  /// Whether any collector accepts one within `limit`.
  bool await_connection(Nanos limit) {
    const auto connections = [this] {
      size_t total = 0;
      for (const auto& [name, collector] : collectors) total += collector->connections;
      return total;
    };
    return world.run_until([&, before = connections()] { return connections() > before; }, limit);
  }
};

TEST_F(UplinkTest, SendsEachBatchOnceEvenOverALongUnevenLink) {
  TestProbe& probe = add_probe();
  set_delay(probe, 300ms);
  for (const auto& [name, collector] : collectors) world.link(name, "p0").jitter = 100ms;
  probe.boot();
  world.run_for(120s);
  EXPECT_TRUE(current(probe));
  EXPECT_EQ(from(probe).resends, 0);
  EXPECT_EQ(probe.probe->view().uplink.failovers, 0);
}

enum class Fault : uint8_t { killed, power_lost, frozen, deaf, mute, refusing, hanging };

class FailoverTest : public UplinkTest, public testing::WithParamInterface<std::tuple<Fault, int>> {};

TEST_P(FailoverTest, MovesOnPromptlyAndLosesNothing) {
  const auto [fault, delay_ms] = GetParam();
  const Nanos delay = std::chrono::milliseconds(delay_ms);
  TestProbe& probe = settled_probe(delay);
  const std::string name = probe.probe->view().collector;
  TestCollector& collector = collector_of(probe);
  if (fault == Fault::killed || fault == Fault::power_lost) collector.host.crash(fault == Fault::power_lost);
  if (fault == Fault::killed) collectors.erase(name);
  if (fault == Fault::frozen) collector.host.pause(1h);
  world.link("p0", name).cut = fault == Fault::deaf;
  world.link(name, "p0").cut = fault == Fault::mute;
  if (fault == Fault::refusing) collector.mood = Mood::refusing;
  if (fault == Fault::hanging) collector.mood = Mood::hanging;

  const Nanos began = world.now();
  world.run_for(40s);
  EXPECT_TRUE(current(probe, 4s));
  EXPECT_LT(worst_lag(probe, began - 1s, began + 2s), (fault == Fault::hanging ? 1600ms : 1s) + 5 * delay);
}

INSTANTIATE_TEST_SUITE_P(Faults, FailoverTest,
                         testing::Combine(testing::Values(Fault::killed, Fault::power_lost, Fault::frozen, Fault::deaf,
                                                          Fault::mute, Fault::refusing, Fault::hanging),
                                          testing::Values(5, 300)));

TEST_F(UplinkTest, SpreadsProbesAndReturnsToARestartedCollector) {
  std::set<std::string> chosen;
  for (int count = 0; count < 4; ++count) chosen.insert(settled_probe().probe->view().collector);
  EXPECT_GT(chosen.size(), 1);

  TestProbe& probe = probes.front();
  const std::string preferred = probe.probe->view().collector;
  collector_of(probe).host.crash(false);
  collectors.erase(preferred);
  world.run_for(20s);
  const size_t resends = from(probe).resends;
  boot_collector(preferred);
  world.run_for(3s);
  EXPECT_EQ(probe.probe->view().collector, preferred);
  EXPECT_EQ(from(probe).resends, resends);
  EXPECT_TRUE(current(probe));
}

TEST_F(UplinkTest, SpreadsProbesAgainAfterABlackoutThoughEachHasABacklog) {
  link_mbps = 2000;
  std::vector<std::string> preferred;
  preferred.reserve(4);
  for (int count = 0; count < 4; ++count) {
    add_probe(network_text(1, declared_clock, link_mbps)).packets_per_second = 25'000;
    probes.back().boot();
  }
  world.run_for(3s);
  for (const TestProbe& probe : probes) preferred.push_back(probe.probe->view().collector);
  ASSERT_GT(std::set(preferred.begin(), preferred.end()).size(), 1);
  for (const auto& [name, collector] : collectors) collector->host.crash(true);
  world.run_for(15s);
  boot_collector("c2");
  world.run_for(2s);
  for (const char* name : {"c1", "c3"}) boot_collector(name);
  world.run_for(3s);
  for (size_t index = 0; index < probes.size(); ++index) {
    EXPECT_FALSE(current(probes[index]));
    EXPECT_EQ(probes[index].probe->view().collector, preferred[index]);
  }
}

TEST_F(UplinkTest, AfterAnOutageReportsRightBehindItsHelloFromWhereTheNewestSecondReads) {
  TestProbe& probe = settled_probe(150ms);
  for (const auto& [name, collector] : collectors) {
    // The third has not met the probe.
    if (collector->connections == 0) collector->host.crash(true);
  }
  set_cut(probe, true);
  world.run_for(20s);
  world.heal_all();
  const Slot held = from(probe).batches.rbegin()->first;
  ASSERT_TRUE(await_connection(2s));
  ASSERT_TRUE(world.run_until([&] { return from(probe).batches.rbegin()->first > held; }, 450ms));
  const Slot first = from(probe).batches.upper_bound(held)->first;
  const Second newest = second_of(first + 10);
  EXPECT_EQ(first, first_slot_of(newest) - 10);
  EXPECT_THAT(world.now() - start_of(first_slot_of(newest)), testing::AllOf(testing::Gt(0s), testing::Lt(1500ms)));
}

// Collectors would take its last slots, sent alone, for an outage of a probe that had already begun.
TEST_F(UplinkTest, TheGapBeforeTheFirstBatchGoesWholeThoughTheBacklogGoesBackwards) {
  TestProbe& probe = add_probe();
  set_cut(probe, true);
  probe.boot();
  world.run_for(12s);
  world.heal_all();
  world.run_for(10s);
  ASSERT_TRUE(current(probe));
  const Slot first = from(probe).batches.begin()->first;
  EXPECT_GT(from(probe).arrivals.at(first), from(probe).arrivals.at(first + 6 * slots_per_second));
  ASSERT_EQ(from(probe).gaps.size(), 1);
  EXPECT_EQ(from(probe).gaps.front().slots, SlotRange(earliest_slot, first));
}

TEST_F(UplinkTest, DialsInTurnWhileNoneAnswers) {
  settled_probe();
  for (const auto& [name, collector] : collectors) world.link(name, "p0").cut = true;
  world.run_for(10s);
  ASSERT_TRUE(await_connection(2s));
  for (int dial = 0; dial < 30; ++dial) {
    EXPECT_FALSE(await_connection(300ms));
    ASSERT_TRUE(await_connection(2s));
  }
}

TEST_F(UplinkTest, ACollectorThatDiesJustAfterItsHandshakeDoesNotKeepAThinLinksOneDial) {
  link_mbps = 40;
  TestProbe& probe = add_probe(network_text(1, declared_clock, link_mbps));
  set_delay(probe, 5ms);
  probe.boot();
  ASSERT_TRUE(await_connection(2s));
  world.run_for(1ms);
  for (const auto& [name, collector] : collectors) {
    if (collector->connections > 0) collector->host.crash(true);
  }
  EXPECT_TRUE(await_connection(3s));
}

TEST_F(UplinkTest, ALargeDirectoryComesWithinAThinLinksShare) {
  constexpr size_t window_bytes = 1250;
  const std::string text = network_text(1, declared_clock, 40);
  std::string longer = text;
  for (int line = 0; line < 1000; ++line) longer += fmt::format("# {:x}\n", world.random()());
  for (const auto& [name, collector] : collectors)
    collector->published = std::make_shared<batch::Directory>(std::vector<config::Revision>{{5, 0, longer}});
  TestProbe& probe = add_probe(text);
  std::map<Nanos, size_t> replies;
  world.watch_wire([&](const std::string& sender, const std::string&, size_t bytes) {
    // A handshake is left out: the simulated transport does not send it in pieces.
    if (sender == probe.probe->view().collector) replies[world.now()] += bytes;
  });
  probe.boot();
  ASSERT_TRUE(world.run_until([&] { return from(probe).status.network_version == 5; }, 10s));
  for (const auto& [begin, unused] : replies) {
    size_t total = 0;
    for (auto one = replies.find(begin); one != replies.lower_bound(begin + budget_window); ++one) total += one->second;
    ASSERT_LE(total, window_bytes);
  }
}

TEST_F(UplinkTest, OnAThinLinkPingsToTwoCollectorsDoNotPutOffADialForGood) {
  TestProbe& probe = add_probe(network_text(1, declared_clock, 40));
  set_delay(probe, 5ms);
  probe.boot();
  world.run_for(10s);
  collector_of(probe).mood = Mood::hanging;
  const Nanos stalled = world.now();
  world.run_for(20s);
  EXPECT_LT(worst_lag(probe, stalled, stalled + 10s), 4s);
}

TEST_F(UplinkTest, AThinLinkKeepsUpWhileCollectorsThatItPrefersAreFrozen) {
  TestProbe& probe = add_probe(network_text(1, declared_clock, 120));
  probe.packets_per_second = 2000;
  set_delay(probe, 200ms);
  probe.boot();
  world.run_for(20s);
  // The second leaves it no standby.
  for (int frozen = 0; frozen < 2; ++frozen) {
    collector_of(probe).host.pause(1h);
    world.run_for(120s);
    EXPECT_LT(worst_lag(probe, world.now() - 60s, world.now() - 6s), 5s);
  }
  EXPECT_EQ(from(probe).status.shed_bits, 0);
}

TEST_F(UplinkTest, AThinLinkSoonFindsACollectorThatHasThawedOnceItsOwnHangs) {
  TestProbe& probe = add_probe(network_text(1, declared_clock, 120));
  set_delay(probe, 200ms);
  probe.boot();
  world.run_for(20s);
  for (const auto& [name, collector] : collectors) {
    if (name != probe.probe->view().collector) collector->host.pause(60s);
  }
  world.run_for(60s);
  collector_of(probe).mood = Mood::hanging;
  const Nanos stalled = world.now();
  world.run_for(40s);
  EXPECT_LT(worst_lag(probe, stalled, stalled + 20s), 10s);
}

TEST_F(UplinkTest, RepliesFollowAShareThatTheNetworkFileHasLowered) {
  TestProbe& probe = add_probe(network_text(1, declared_clock, 4000));
  const auto publish = [&](uint64_t version, const std::string& text) {
    for (const auto& [name, collector] : collectors)
      collector->published = std::make_shared<batch::Directory>(std::vector<config::Revision>{{version, 0, text}});
    ASSERT_TRUE(world.run_until([&] { return from(probe).status.network_version == version; }, 20s));
  };
  probe.boot();
  world.run_for(3s);
  std::string text = network_text(1, declared_clock, 40);
  publish(1, text);
  for (int line = 0; line < 1000; ++line) text += fmt::format("# {:x}\n", world.random()());
  size_t largest = 0;
  world.watch_wire([&](const std::string& sender, const std::string&, size_t bytes) {
    if (sender != "p0") largest = std::max(largest, bytes);
  });
  publish(2, text);
  EXPECT_LT(largest, 1250);
  EXPECT_EQ(probe.probe->view().uplink.failovers, 0);
}

class WarningsTest : public ProbeRig, public testing::WithParamInterface<int> {
 protected:
  WarningsTest() : probe(add_probe(network_text(1, declared_clock, GetParam()))) {
    link_mbps = GetParam() / 4.0;  // One probe of four has the whole of this.
    probe.packets_per_second = 10 * GetParam();
  }

  void expect_all_warnings() {
    EXPECT_THAT(from(probe).status.warnings,
                testing::AllOf(testing::SizeIs(3), testing::Each(testing::EndsWith("in the network file"))));
  }

  TestProbe& probe;
};

TEST_P(WarningsTest, ArriveWithinTheBudgetOutliveAFailoverAndEnd) {
  probe.boot();
  world.run_for(15s);
  peak_percent = 0;  // The simulated transport does not send a handshake in pieces.
  probe.transit_subnets = 3;
  world.run_for(20s);
  EXPECT_LT(peak_percent, 1);
  expect_all_warnings();
  collector_of(probe).host.crash(true);
  world.run_for(10s);
  expect_all_warnings();
  probe.transit_subnets = 0;
  world.run_for(95s);
  EXPECT_THAT(from(probe).status.warnings, testing::IsEmpty());
  EXPECT_TRUE(current(probe, 2s));
}

TEST_P(WarningsTest, ThoseOfAFilesLastFramesArriveBeforeTheProbeExits) {
  probe.settings.capture = packet::CaptureKind::file;
  probe.settings.file_begins = world.now() - 1min;
  probe.packets_per_second = 2000;
  probe.boot();
  world.run_for(10s);
  probe.transit_subnets = 3;
  probe.feed(world.now() - 1min, true);
  ASSERT_TRUE(world.run_until([&] { return probe.ending.has_value(); }, 10s));
  world.run_for(1s);
  expect_all_warnings();
}

INSTANTIATE_TEST_SUITE_P(Links, WarningsTest, testing::Values(24, 40, 120, 240));

TEST_F(UplinkTest, FindsTheOneCollectorThatWorks) {
  TestProbe& probe = settled_probe();
  for (const auto& [working, unused] : collectors) {
    for (const auto& [name, collector] : collectors) collector->mood = name == working ? Mood::saving : Mood::refusing;
    const Nanos began = world.now();
    world.run_for(30s);
    EXPECT_LT(worst_lag(probe, began, began + 25s), 3s) << working;
  }
}

TEST_F(UplinkTest, RefusalsByAllMakeNoDialsAndFewResends) {
  TestProbe& probe = settled_probe();
  for (const auto& [name, collector] : collectors) collector->mood = Mood::refusing;
  world.run_for(60s);
  for (const auto& [name, collector] : collectors) EXPECT_LE(collector->connections, 2) << name;
  EXPECT_LT(probe.probe->view().uplink.reports_refused, 60 * 5);
  for (const auto& [name, collector] : collectors) collector->mood = Mood::saving;
  world.run_for(5s);
  EXPECT_TRUE(current(probe));
  EXPECT_EQ(from(probe).resends, 0);
}

TEST_F(UplinkTest, ReturnsToItsOwnCollectorAtOnceAfterAllHaveRefused) {
  for (int count = 0; count < 4; ++count) settled_probe();
  std::vector<std::string> preferred;
  preferred.reserve(probes.size());
  for (const TestProbe& probe : probes) preferred.push_back(probe.probe->view().collector);
  for (const auto& [name, collector] : collectors) collector->mood = Mood::refusing;
  world.run_for(25s);
  for (const auto& [name, collector] : collectors) collector->mood = Mood::saving;
  world.run_for(3s);
  for (size_t index = 0; index < probes.size(); ++index)
    EXPECT_EQ(probes[index].probe->view().collector, preferred[index]);
}

TEST_F(UplinkTest, SettlesWhenAllCollectorsAreSlow) {
  TestProbe& probe = settled_probe();
  for (const auto& [name, collector] : collectors) collector->save_time = 5s;
  world.run_for(50s);
  EXPECT_LE(probe.probe->view().uplink.failovers, 3);
  EXPECT_LE(probe.probe->view().status.unacknowledged_batches, 22);
  for (const auto& [name, collector] : collectors) EXPECT_EQ(collector->connections, 1) << name;
}

class TwelveCollectors : public UplinkTest {
 protected:
  TwelveCollectors() : probe(add_probe()) {
    for (uint16_t number = 4; number <= 12; ++number)
      boot_collector(probe.settings.collectors.emplace_back(Member{fmt::format("c{}", number), {"h", number}}).name);
    set_delay(probe, 5ms);
    probe.boot();
    world.run_for(10s);
  }

  /// Each collector runs only for moments, up to `longest_pause` apart. Returns how many dials they got.
  size_t starve(Nanos time, Nanos longest_pause) {
    std::map<std::string, Nanos> next_pauses;
    for (const auto& [name, collector] : collectors) collector->connections = 0;
    for (const Nanos end = world.now() + time; world.now() < end; world.run_for(50ms)) {
      for (const auto& [name, collector] : collectors) {
        if (world.now() < next_pauses[name]) continue;
        const Nanos pause(world.random()() % longest_pause.count());
        collector->host.pause(pause);
        next_pauses[name] = world.now() + pause + 50ms;
      }
    }
    size_t dials = 0;
    for (const auto& [name, collector] : collectors) dials += collector->connections;
    return dials;
  }

  TestProbe& probe;
};

TEST_F(TwelveCollectors, ThatAreStarvedAreSeldomDialledAndFailoverStaysPrompt) {
  for (const Nanos longest_pause : {2s, 5s, 10s}) {
    SCOPED_TRACE(longest_pause / 1s);
    starve(1min, longest_pause);
    EXPECT_LE(starve(2min, longest_pause), 40);
    EXPECT_TRUE(current(probe, 30s));
    world.run_for(25s);
    EXPECT_TRUE(current(probe));
    collector_of(probe).host.pause(5s);
    const Nanos stalled = world.now();
    world.run_for(10s);
    EXPECT_LT(worst_lag(probe, stalled - 1s, stalled + 2s), 1025ms);
  }
}

TEST_F(TwelveCollectors, AreSearchedForTheOneThatWorksWithFourConnections) {
  for (const auto& [name, collector] : collectors) collector->mood = Mood::refusing;
  world.run_for(30s);
  // Each connection is pinged every second, and one may be replaced meanwhile.
  std::set<std::string> pinged;
  world.watch_wire([&](const std::string& sender, const std::string& receiver, size_t) {
    if (sender == "p0") pinged.insert(receiver);
  });
  world.run_for(1s);
  EXPECT_LE(pinged.size(), 5);
  std::ranges::find_if(collectors, [&](const auto& one) { return !pinged.contains(one.first); })->second->mood =
      Mood::saving;
  EXPECT_TRUE(world.run_until([&] { return current(probe); }, 2min));
  world.watch_wire({});
}

TEST_F(TwelveCollectors, DISABLED_B153TheOneThatRecoversIsFoundWithin10Seconds) {
  for (const char* name : {"c1", "c5", "c9", "c12"}) {
    for (const auto& [unused, collector] : collectors) collector->mood = Mood::refusing;
    world.run_for(30s);
    TestCollector& recovered = *collectors.at(name);
    recovered.mood = Mood::saving;
    recovered.saved = 0;
    EXPECT_TRUE(world.run_until([&] { return recovered.saved > 0; }, 10s)) << name;
  }
}

TEST_F(UplinkTest, DISABLED_B112LeavesACollectorThatStallsAsASlowSpellEnds) {
  TestProbe& probe = settled_probe();
  for (const Nanos spell : {20s, 30s, 40s, 50s, 60s}) {
    for (const auto& [name, collector] : collectors) collector->save_time = 9s;
    world.run_for(spell);
    for (const auto& [name, collector] : collectors) collector->save_time = 5ms;
    TestCollector& stalling = collector_of(probe);
    stalling.mood = Mood::hanging;
    const Nanos stalled = world.now();
    world.run_for(60s);
    EXPECT_LT(worst_lag(probe, stalled, stalled + 2s) / 1ms, 10'000) << spell / 1s;
    stalling.mood = Mood::saving;
    world.run_for(3min);
  }
}

TEST_F(UplinkTest, LeavesAStalledCollectorPromptlySoonAfterASlowSpell) {
  TestProbe& probe = settled_probe();
  for (const auto& [name, collector] : collectors) collector->save_time = 25s;
  world.run_for(50s);
  for (const auto& [name, collector] : collectors) collector->save_time = 5ms;
  world.run_for(28s);
  ASSERT_TRUE(current(probe));
  collector_of(probe).mood = Mood::hanging;
  const Nanos stalled = world.now();
  world.run_for(40s);
  EXPECT_LT(worst_lag(probe, stalled - 1s, stalled + 2s), 2s);
}

TEST_F(UplinkTest, OneReportThatIsAlwaysRefusedHoldsUpNoOther) {
  TestProbe& probe = settled_probe();
  const Slot poisoned = slot_at(world.now());
  for (const auto& [name, collector] : collectors) collector->poisoned = poisoned;
  world.run_for(30s);
  EXPECT_LT(worst_lag(probe, start_of(poisoned + 1), world.now() - 1s), 200ms);
  for (const auto& [name, collector] : collectors) collector->poisoned = latest_slot;
  world.run_for(1s);
  EXPECT_TRUE(current(probe));
}

TEST_F(UplinkTest, SendsTheOldInputThatNearlyFullCollectorsStillTake) {
  TestProbe& probe = settled_probe();
  const SlotRange old{slot_at(world.now()), slot_at(world.now() + 10s)};
  for (const auto& [name, collector] : collectors) collector->mood = Mood::hanging;
  world.run_for(60s);
  for (const auto& [name, collector] : collectors) {
    collector->mood = Mood::saving;
    collector->room_until = old.end;
  }
  world.run_for(60s);
  EXPECT_TRUE(from(probe).covered.contains(old));
}

TEST_F(UplinkTest, APausedProbeBlamesNoCollector) {
  TestProbe& probe = settled_probe();
  probe.host->pause(5s);
  world.run_for(10s);
  EXPECT_EQ(probe.probe->view().uplink.failovers, 0);
}

TEST_F(UplinkTest, SendsAShortOutageBackwardsThoughItsBatchesAreTooLargeToReadAhead) {
  link_mbps = 500;
  add_probe(network_text(1, declared_clock, link_mbps)).packets_per_second = 25'000;
  probes.front().boot();
  world.run_for(2s);
  set_cut(probes.front(), true);
  const Nanos cut = world.now();
  world.run_for(12s);
  world.heal_all();
  const Slot wanted = slot_at(world.now() - 6s);
  while (!from(probes.front()).covered.contains({wanted, slot_at(cut + 12s)})) world.run_for(50ms);
  EXPECT_FALSE(from(probes.front()).covered.overlaps({slot_at(cut + 1s), wanted - slots_per_second}));
}

/// The parameter is the link's speed in Mb/s.
class BudgetTest : public ProbeRig, public testing::WithParamInterface<size_t> {
 protected:
  BudgetTest() {
    link_mbps = static_cast<double>(GetParam());
    for (int count = 0; count < 4; ++count) {
      set_delay(add_probe(network_text(1, declared_clock, link_mbps)), 40ms);
      probes.back().packets_per_second = GetParam() * 25 / 2;  // Of its share, about what the reference load takes.
      probes.back().boot();
    }
  }
};

TEST_P(BudgetTest, ASiteCatchesUpLiveFirstAndWithinOnePercentDespiteAFailover) {
  world.run_for(5s);
  for (const TestProbe& probe : probes) set_cut(probe, true);
  world.run_for(30s);
  world.heal_all();
  const Nanos healed = world.now();
  world.run_for(10s);
  for (const TestProbe& probe : probes) {
    EXPECT_FALSE(current(probe));
    EXPECT_LT(worst_lag(probe, healed + 1s, healed + 4s), 2s);
    EXPECT_LT(worst_lag(probe, healed + 4s, healed + 9s), 500ms);
  }
  collector_of(probes.front()).host.crash(true);
  EXPECT_TRUE(
      world.run_until([&] { return std::ranges::all_of(probes, [&](auto& one) { return current(one); }); }, 50s));
  for (const TestProbe& probe : probes) {
    EXPECT_EQ(from(probe).gaps.size(), 1);
    EXPECT_GT(from(probe).records(), probe.packets_seen - probe.packets_per_second);
  }
  EXPECT_THAT(peak_percent, testing::AllOf(testing::Gt(0.7), testing::Lt(1)));
}

TEST_P(BudgetTest, WhatTheFirstLiveVerdictsReadDoesNotWaitForTheBacklog) {
  world.run_for(5s);
  set_cut(probes.front(), true);
  world.run_for(40s);
  world.heal_all();
  const Nanos healed = world.now();
  world.run_for(5s);
  EXPECT_TRUE(from(probes.front()).covered.contains({slot_at(healed - 2500ms), slot_at(healed + 3s)}));
  world.run_for(7s);
  EXPECT_TRUE(from(probes.front()).covered.contains({slot_at(healed - 6s), slot_at(healed + 10s)}));
  EXPECT_FALSE(current(probes.front()));
}

TEST_P(BudgetTest, NorForTheBacklogOfAnEarlierRun) {
  TestProbe& probe = probes.front();
  world.run_for(5s);
  set_cut(probe, true);
  world.run_for(40s);
  probe.crash();
  world.heal_all();
  const Nanos restarted = world.now();
  probe.boot();
  world.run_for(12s);
  EXPECT_TRUE(from(probe).covered.contains({slot_at(restarted - 6s), slot_at(restarted + 10s)}));
  EXPECT_FALSE(current(probe));
}

TEST_P(BudgetTest, OnALongLinkTheReturnToThePreferredCollectorWaitsForThat) {
  TestProbe& probe = probes.front();
  world.run_for(5s);
  const std::string preferred = probe.probe->view().collector;
  set_cut(probe, true);
  set_delay(probe, 150ms);
  world.run_for(30s);
  world.heal_all();
  world.set_cut("p0", preferred, true);
  ASSERT_TRUE(world.run_until([&] { return !probe.probe->view().collector.empty(); }, 5s));
  world.heal_all();
  world.run_for(2800ms);
  EXPECT_NE(probe.probe->view().collector, preferred);
  world.run_for(2s);
  EXPECT_EQ(probe.probe->view().collector, preferred);
  EXPECT_FALSE(current(probe));
}

TEST_P(BudgetTest, AFailoverDuringCatchUpLeavesNoHoleInLiveTime) {
  TestProbe& probe = probes.front();
  for (TestProbe& sibling : probes) sibling.packets_per_second *= &sibling == &probe ? 1 : 0;
  set_delay(probe, 300ms);
  set_cut(probe, true);
  world.run_for(30s);
  world.heal_all();
  world.run_for(10s);
  const Nanos frozen = world.now();
  collector_of(probe).host.pause(1h);
  world.run_for(10s);
  EXPECT_FALSE(current(probe));
  EXPECT_LT(worst_lag(probe, frozen - 3s, frozen + 5s), 3s);
}

TEST_P(BudgetTest, TheMostThatThePlanAllowsIsNotShed) {
  TestProbe& probe = probes.front();
  const auto fits = [&](size_t packets_per_second) {
    return plan_links(*probe.settings.network, {.packets_per_second = static_cast<double>(packets_per_second)})
               .front()
               .densest_one_in == 1U;
  };
  while (fits(probe.packets_per_second + 20)) probe.packets_per_second += 20;
  ASSERT_TRUE(fits(probe.packets_per_second));
  world.run_for(15s);
  EXPECT_TRUE(current(probe));
  EXPECT_GT(from(probe).records(), probe.packets_seen - probe.packets_per_second);
}

TEST_P(BudgetTest, ASmallBatchIsNotSpreadOut) {
  for (TestProbe& probe : probes) probe.packets_per_second /= 6;
  world.run_for(10s);
  const Nanos unpaced_lag = TestProbe::block_time + 40ms;
  for (const TestProbe& probe : probes)
    EXPECT_LT(worst_lag(probe, world.now() - 5s, world.now() - 1s), unpaced_lag + 4ms);
  EXPECT_LT(peak_percent, 1);
}

TEST_P(BudgetTest, TrafficBeyondTheShareIsShedAndNeverPilesUp) {
  TestProbe& probe = probes.front();
  probe.packets_per_second *= 4;
  world.run_for(15s);
  EXPECT_TRUE(current(probe));
  EXPECT_GT(from(probe).status.shed_bits, 0);
  EXPECT_LT(peak_percent, 1);
}

INSTANTIATE_TEST_SUITE_P(Links, BudgetTest, testing::Values(200, 400));

class SheddingTest : public ProbeRig, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(SheddingTest, TheBacklogOfHalfAMinuteIsSentWithinAMinute) {
  const auto [mbps, packets_per_second] = GetParam();
  TestProbe& probe = add_probe(network_text(1, declared_clock, mbps));
  probe.packets_per_second = packets_per_second * mbps;
  set_delay(probe, 20ms);
  probe.boot();
  world.run_for(10s);
  ASSERT_GT(from(probe).status.shed_bits, 0);
  set_cut(probe, true);
  world.run_for(30s);
  world.heal_all();
  EXPECT_TRUE(world.run_until([&] { return current(probe); }, 55s));
}

INSTANTIATE_TEST_SUITE_P(Links, SheddingTest,
                         testing::Combine(testing::Values(40, 120, 400), testing::Values(35, 42, 50, 60)));
INSTANTIATE_TEST_SUITE_P(ThinnestLinks, SheddingTest,
                         testing::Combine(testing::Values(16, 24), testing::Values(10, 50)));

}  // namespace
}  // namespace sojourn::probe
