#include <gmock/gmock.h>

#include "batch/roster.h"
#include "packet/test_frames.h"
#include "probe/metrics.h"
#include "probe/probe_rig_test.h"

namespace sojourn::probe {
namespace {

using packet::CaptureKind;
using testing::HasSubstr;

class ProbeTest : public ProbeRig {
 protected:
  void publish(std::vector<config::Revision> revisions, std::vector<Member> members = {}) {
    const auto directory = std::make_shared<batch::Directory>(std::move(revisions), std::move(members));
    for (const auto& [name, collector] : collectors) collector->published = directory;
  }

  /// Reads as fast as the probe lets it.
  void read_file(TestProbe& probe, Nanos begin, Nanos length) {
    probe.settings.capture = CaptureKind::file;
    probe.settings.file_begins = begin;
    probe.boot();
    for (Nanos time = begin + TestProbe::block_time; time <= begin + length; time += TestProbe::block_time) {
      ASSERT_TRUE(world.run_until([&] { return probe.probe->has_room(); }, 1h));
      probe.feed(time, time == begin + length);
    }
  }
};

TEST_F(ProbeTest, AFileEndsOnlyOnceAllIsAcknowledgedAndIsNeverShed) {
  TestProbe& probe = add_probe();
  probe.packets_per_second = 20'000;
  set_cut(probe, true);
  read_file(probe, world.now() - 24h, 5s);
  world.run_for(20s);
  EXPECT_FALSE(probe.ending);
  world.heal_all();
  ASSERT_TRUE(world.run_until([&] { return probe.ending.has_value(); }, 60s));
  EXPECT_TRUE(*probe.ending);
  EXPECT_EQ(from(probe).covered, RangeSet({earliest_slot, latest_slot}));
  EXPECT_EQ(from(probe).records(), probe.packets_seen);
  EXPECT_EQ(from(probe).batches.begin()->first, slot_at(fakes::World::start - 24h));
}

TEST_F(ProbeTest, AFileThatIsStoppedFailsAndTheNextRunFinishesIt) {
  TestProbe& probe = add_probe();
  set_cut(probe, true);
  read_file(probe, fakes::World::start - 24h, 5s);
  probe.probe->stop();
  world.run_for(1s);
  EXPECT_THAT(probe.ending.value().error().message, HasSubstr("stopped before"));
  world.heal_all();
  probe.packets_seen = 0;
  read_file(probe, fakes::World::start - 24h, 5s);
  world.run_for(5s);
  EXPECT_TRUE(probe.ending.value());
  EXPECT_EQ(from(probe).records(), probe.packets_seen);
  EXPECT_EQ(from(probe).covered, RangeSet({earliest_slot, latest_slot}));
}

TEST_F(ProbeTest, AnOlderFileIsReportedTooUnlessLaterReportsAreUnsent) {
  TestProbe& probe = add_probe();
  for (const Nanos age : {1h, 2h}) {
    read_file(probe, fakes::World::start - age, 5s);
    world.run_for(5s);
    EXPECT_TRUE(probe.ending.value());
  }
  EXPECT_EQ(from(probe).records(), probe.packets_seen);

  read_file(probe, fakes::World::start + 24h, 5s);
  world.run_for(5s);
  EXPECT_THAT(probe.ending.value().error().message, HasSubstr("in the future"));
  EXPECT_THAT([&] { read_file(probe, fakes::World::start - 3h, 5s); },
              testing::ThrowsMessage<std::exception>(HasSubstr("unsent reports")));
}

TEST_F(ProbeTest, LeavesACollectorWhoseClockIsBehind) {
  TestProbe& probe = add_probe();
  probe.boot();
  world.run_for(3s);
  collector_of(probe).host.set_clock_offset(-1h);
  world.run_for(30s);
  EXPECT_LT(worst_lag(probe, world.now() - 30s, world.now() - 2s), 1500ms);
}

TEST_F(ProbeTest, AStreamWithNoFrameHoldsUpNoRowAndMayStillBeginInThePast) {
  for (const Nanos lag : {Nanos(3s), Nanos(1000h)}) {
    TestProbe& probe = add_probe();
    probe.settings.capture = CaptureKind::stream;
    probe.packets_per_second = 0;
    probe.boot();
    world.run_for(10s);
    EXPECT_TRUE(from(probe).covered.contains({slot_at(world.now() - 15s), slot_at(world.now() - 2s)}));
    EXPECT_FALSE(from(probe).covered.contains(slot_at(world.now() - 1h)));
    probe.stamp_lag = lag;
    probe.packets_per_second = 200;
    world.run_for(5s);
    probe.feed(world.now() - lag + TestProbe::block_time, true);
    world.run_for(2s);
    EXPECT_TRUE(probe.ending.value());
    EXPECT_EQ(from(probe).records(), probe.packets_seen);
  }
}

TEST_F(ProbeTest, AVeryThinLinkStillCarriesASample) {
  const Level newest = levels_of_this_release().newest;
  for (const auto& [mbps, level, least_records] : {std::tuple(20, first_level, 50), std::tuple(40, first_level, 250),
                                                   std::tuple(20, newest, 47), std::tuple(40, newest, 250)}) {
    link_mbps = mbps;
    TestProbe& probe = add_probe(network_text(1, declared_clock, mbps));
    const auto directory = std::make_shared<const batch::Directory>(
        batch::Directory{.revisions = {{1, 0, probe.settings.network->text}}, .level = level});
    for (const auto& [name, collector] : collectors) collector->published = directory;
    probe.packets_per_second = 700;
    probe.boot();
    world.run_for(10s);
    peak_percent = 0;  // A handshake is more than such a link's 100 ms.
    world.run_for(30s);
    EXPECT_TRUE(current(probe));
    EXPECT_GT(from(probe).records(), 40 * least_records);
    EXPECT_LT(peak_percent, 0.25);
    EXPECT_TRUE(from(probe).batches.rbegin()->second.unhealthy.empty());
    probe.crash();
    world.run_for(1s);
  }
}

TEST_F(ProbeTest, OnAThinLinkSoonFindsTheOneCollectorThatAnswers) {
  TestProbe& probe = add_probe(network_text(1, declared_clock, 100));
  probe.packets_per_second = 20;
  probe.boot();
  for (Nanos outage = 5s; outage < 25s; outage += 1300ms) {
    set_cut(probe, true);
    world.run_for(outage);
    world.set_cut("p0", "c2", false);
    ASSERT_TRUE(world.run_until([&] { return probe.probe->view().collector == "c2"; }, 6s));
  }
}

TEST_F(ProbeTest, OnAThinLinkSoonLeavesARefusingCollectorThoughAnotherIsDead) {
  for (Nanos calm = 3s; calm < 14s; calm += 700ms) {
    probes.clear();
    received.clear();
    TestProbe& probe = add_probe(network_text(1, declared_clock, 100));
    probe.packets_per_second = 20;
    probe.boot();
    world.run_for(8s);
    world.set_cut("p0", probe.probe->view().collector, true);
    world.run_for(calm);
    TestCollector& refuser = collector_of(probe);
    refuser.mood = TestCollector::Mood::refusing;
    const Slot next = slot_at(world.now()) + 1;
    EXPECT_TRUE(world.run_until([&] { return from(probe).covered.contains(next); }, 4s)) << calm / 1ms;
    refuser.mood = TestCollector::Mood::saving;
    probe.crash();
    world.heal_all();
    world.run_for(1s);
  }
}

TEST_F(ProbeTest, ASlowFirstAnswerExcusesNoLongSilence) {
  TestProbe& probe = add_probe();
  set_delay(probe, 100ms);
  probe.boot();
  world.run_for(250ms);  // It has connected, and its first ping is on the way.
  for (const auto& [name, collector] : collectors) collector->host.pause(6s);
  ASSERT_TRUE(world.run_until([&] { return !probe.probe->view().collector.empty(); }, 10s));
  collector_of(probe).host.crash(true);
  world.run_for(10s);
  EXPECT_TRUE(current(probe));
}

TEST_F(ProbeTest, HoldsReportsFromTheFutureUntilTheyAreDue) {
  TestProbe& probe = add_probe();
  read_file(probe, world.now() + 60s, 5s);
  world.run_for(50s);
  EXPECT_TRUE(from(probe).covered.empty());
  EXPECT_EQ(probe.probe->view().uplink.reports_refused, 0);
  world.run_for(12s);
  EXPECT_TRUE(probe.ending.value());
}

TEST_F(ProbeTest, AStopLeavesLaterTimeOpenAndTheNextRunDeclaresTheGap) {
  TestProbe& probe = add_probe();
  probe.boot();
  world.run_for(5100ms);
  probe.probe->stop();
  ASSERT_TRUE(world.run_until([&] { return probe.ending.has_value(); }, 200ms));
  EXPECT_TRUE(*probe.ending);
  const Slot stopped = from(probe).covered.hull().end;
  EXPECT_EQ(stopped, slot_at(world.now()) + 1);

  world.run_for(20s);
  probe.boot();
  world.run_for(3s);
  EXPECT_TRUE(current(probe));
  EXPECT_EQ(from(probe).resends, 0);
  ASSERT_EQ(from(probe).gaps.size(), 2);
  EXPECT_EQ(from(probe).gaps.back().slots.begin, stopped);
}

TEST_F(ProbeTest, OneThatAMirrorFedDoesNotVouchByHellosAfterARestart) {
  using namespace packet::test;
  const Bytes lanes = ethernet(ipv4(17, udp(counting(9))));
  const Bytes hello = hex("01005e000012 020000000002 0800") + Ip{"10.1.9.254", "224.0.0.18"}(112, counting(20));
  TestProbe& probe = add_probe();
  for (const bool is_fed : {false, true}) {
    probe.other_frame = is_fed ? ethernet(carrier(47, hex("0000 88be") + lanes)) : lanes;
    for (int run = 0; run < 2; ++run) {
      probe.boot();
      world.run_for(8s);
      probe.crash();
      probe.other_frame = hello;
    }
    EXPECT_EQ(from(probe).batches.rbegin()->second.unhealthy.empty(), !is_fed);
  }
}

auto session(uint16_t id) {
  using namespace packet::test;
  return ethernet(carrier(47, hex("1000 88be 00000001 1000") + be16(id) + be32(0) + ethernet(ipv4(17, udp(be16(id))))));
}

TEST_F(ProbeTest, ATapsOnlySessionMayComeBackRenumberedAfterAShortRun) {
  TestProbe& probe = add_probe();
  for (const uint16_t id : {1, 2}) {
    probe.other_frame = session(id);
    probe.boot();
    world.run_for(8s);
    probe.crash();
    EXPECT_TRUE(from(probe).batches.rbegin()->second.unhealthy.empty());
    EXPECT_TRUE(or_throw(probe.disk->list("mirror-sessions/")).empty());
  }
}

TEST_F(ProbeTest, DISABLED_AStrayPlainPacketDoesNotKeepASessionFromComingBackRenumbered) {
  using namespace packet::test;
  TestProbe& probe = add_probe();
  probe.other_frame = ethernet(ipv4(17, udp(counting(9))));
  probe.boot();
  world.run_for(2 * TestProbe::block_time);
  probe.other_frame = session(1);
  world.run_for(8s);
  probe.crash();
  probe.other_frame = session(2);
  probe.boot();
  world.run_for(2000 * TestProbe::block_time);
  EXPECT_TRUE(from(probe).batches.rbegin()->second.unhealthy.empty());
}

TEST_F(ProbeTest, ARestartForgetsNoSessionWhoseSilenceAnotherFeedWouldHide) {
  using namespace packet::test;
  const Bytes plain = ethernet(ipv4(17, udp(counting(9))));
  TestProbe& probe = add_probe();
  const auto vouches_with = [&](const std::vector<Bytes>& feeds) {
    probe.boot();
    for (size_t block = 0; block < 160; ++block) {
      probe.other_frame = feeds[block % feeds.size()];
      world.run_for(TestProbe::block_time);
    }
    probe.crash();
    return from(probe).batches.rbegin()->second.unhealthy.empty();
  };
  for (const Bytes& other : {plain, session(2)}) {
    EXPECT_TRUE(vouches_with({other, session(1)}));
    EXPECT_FALSE(vouches_with({other}));
    EXPECT_FALSE(vouches_with({other}));
    EXPECT_TRUE(vouches_with({other, session(1)}));
    for (const FileInfo& file : or_throw(probe.disk->list("mirror-sessions/"))) or_throw(probe.disk->remove(file.name));
    EXPECT_TRUE(vouches_with({other}));
  }
}

TEST_F(ProbeTest, AStopWithNoCollectorKeepsAllForTheNextRun) {
  TestProbe& probe = add_probe();
  set_cut(probe, true);
  probe.boot();
  world.run_for(5100ms);
  probe.probe->stop();
  ASSERT_TRUE(world.run_until([&] { return probe.ending.has_value(); }, 200ms));
  probe.crash();
  world.heal_all();
  probe.packets_per_second = 0;
  probe.boot();
  world.run_for(3s);
  EXPECT_TRUE(current(probe));
  EXPECT_GE(from(probe).records(), 5 * 200);
}

TEST_F(ProbeTest, ARunWithNoFrameKeepsWhatEarlierOnesCouldNotPlace) {
  for (const bool is_restarted : {false, true}) {
    SCOPED_TRACE(is_restarted);
    TestProbe& probe = add_probe(network_text(1, "{ source = 'none' }"));
    probe.settings.capture = packet::CaptureKind::stream;
    set_cut(probe, true);
    probe.boot();
    const Slot begin = slot_at(world.now());
    world.run_for(20s);
    probe.crash();
    probe.boot();
    probe.probe->consume({.ended = true}, {probe.host->steady_now(), probe.host->wall_now()});
    world.run_for(5s);
    if (is_restarted) probe.crash();
    if (is_restarted) probe.boot();
    set_cut(probe, false);
    world.run_for(20s);
    for (Slot slot = begin + 2; slot < begin + 70; ++slot) ASSERT_TRUE(from(probe).batches.contains(slot));
    EXPECT_EQ(probe.ending.has_value(), !is_restarted);
  }
}

TEST_F(ProbeTest, AStreamWithNoFrameGivesUpNoTimeThatWaitsForItsPlace) {
  TestProbe& probe = add_probe(network_text(1, "{ source = 'none' }"));
  probe.settings.capture = packet::CaptureKind::stream;
  set_cut(probe, true);
  probe.boot();
  const Slot begin = slot_at(world.now());
  world.run_for(300s);
  const RangeSet spooled({begin + 2, slot_at(world.now() - 3s)});
  probe.crash();
  probe.packets_per_second = 0;
  probe.boot();
  world.run_for(120s);
  probe.host->set_pool_delay(Pool::disk, 1s);
  set_cut(probe, false);
  const auto has_given_up = [&] {
    return std::ranges::any_of(from(probe).gaps, [&](const batch::Gap& gap) { return spooled.overlaps(gap.slots); });
  };
  ASSERT_TRUE(world.run_until(has_given_up, 600s));
  EXPECT_GE(from(probe).batches.size(), spooled.size());
}

TEST_F(ProbeTest, AProbeWithAWrongClockPlacesWhatItSpooledBeforeItsFirstContact) {
  TestProbe& probe = add_probe(network_text(1, "{ source = 'none' }"));
  probe.clock_offset = 3h;
  set_cut(probe, true);
  probe.boot();
  world.run_for(150s);
  EXPECT_TRUE(probe.probe->view().spool.holds_unplaced);
  world.heal_all();
  world.run_for(20s);
  EXPECT_TRUE(current(probe));
  EXPECT_NEAR(from(probe).batches.begin()->first, slot_at(fakes::World::start), 1);
  EXPECT_GE(from(probe).records(), 168 * 200);
}

TEST_F(ProbeTest, SendsNoBatchThatTheDiskRefusesAndLosesNoneIfItRecovers) {
  TestProbe& probe = add_probe();
  probe.disk->set_capacity(0);
  probe.boot();
  world.run_for(10s);
  EXPECT_TRUE(from(probe).batches.empty());
  EXPECT_THAT(health_problem(probe.probe->view()).value_or(""), HasSubstr("No space left"));
  EXPECT_THAT(format_metrics(probe.probe->view()), HasSubstr("\nsojourn_probe_spool_writable 0\n"));
  probe.disk->set_capacity(1 << 30);
  world.run_for(1s);
  EXPECT_TRUE(current(probe));
  EXPECT_EQ(from(probe).gaps.size(), 1);
  EXPECT_EQ(health_problem(probe.probe->view()), std::nullopt);
}

TEST_F(ProbeTest, SendsFromMemoryOnceTheDiskHasFailedForLong) {
  TestProbe& probe = add_probe();
  probe.disk->set_failing(true);
  probe.packets_per_second = 20;
  probe.boot();
  world.run_for(590s);
  EXPECT_TRUE(from(probe).covered.empty());
  world.run_for(25s);
  EXPECT_TRUE(current(probe));
  EXPECT_GT(from(probe).batches.size(), 610U * slots_per_second);
  EXPECT_EQ(from(probe).gaps.size(), 1);
}

TEST_F(ProbeTest, AFileThatCannotBeSpooledFailsAndDeclaresNothing) {
  TestProbe& probe = add_probe();
  probe.disk->set_capacity(0);
  read_file(probe, world.now() - 24h, 5s);
  world.run_for(35s);
  EXPECT_THAT(probe.ending.value().error().message, HasSubstr("No space left"));
  EXPECT_TRUE(from(probe).covered.empty());
}

TEST_F(ProbeTest, LeavesOutTheTrafficOfACollectorThatGoesByName) {
  TestProbe& probe = add_probe();
  probe.protocol = 6;
  probe.settings.collectors[0].address = {"c1.example", 9};
  Result<std::vector<std::string>> addresses = std::vector<std::string>{"10.2.0.1"};
  int look_ups = 0;
  probe.settings.resolve = [&](const std::string& host) {
    look_ups += host == "c1.example" ? 1 : 0;
    return host == "c1.example" ? addresses : fail("no such host");
  };
  probe.boot();
  world.run_for(5s);
  addresses = fail("the server is down");
  world.run_for(20s);
  EXPECT_EQ(from(probe).records(), 0);
  probe.crash();
  const int before = look_ups;
  probe.boot();
  EXPECT_EQ(look_ups, before) << "a restart waits for no name server";
  world.run_for(20s);
  EXPECT_EQ(from(probe).records(), 0);
  addresses = std::vector<std::string>{"10.2.0.2"};
  world.run_for(20s);
  EXPECT_GT(from(probe).records(), 1000);
  EXPECT_NE(from(probe).batches.begin()->second.own_traffic, from(probe).batches.rbegin()->second.own_traffic);
}

TEST_F(ProbeTest, OnAThinLinkReportsPauseForEachHandshake) {
  for (const double mbps : {80, 120, 160}) {
    link_mbps = mbps;
    peak_percent = 0;
    TestProbe& probe = add_probe(network_text(1, declared_clock, mbps));
    probe.packets_per_second = 400;
    set_cut(probe, true);
    probe.boot();
    world.run_for(20s);
    world.heal_all();
    world.set_cut(probe.settings.name, "c2", true);
    world.run_for(60s);
    EXPECT_TRUE(current(probe, 2s));
    EXPECT_LT(peak_percent, 0.25) << mbps;  // Its part of the site's 1%.
    probe.crash();
    world.run_for(1s);
  }
}

TEST_F(ProbeTest, FollowsEachRevisionFromItsSecondAndPassesOverABadOne) {
  TestProbe& probe = add_probe();
  const Second start = fakes::World::start / 1s;
  publish({{1, 0, network_text(1)},
           {2, start + 10, network_text(2)},
           {3, start + 11, "[[site]"},
           {4, start + 12, network_text(4)}});
  probe.boot();
  world.run_for(20s);
  ASSERT_GT(from(probe).batches.size(), 70);
  for (const auto& [slot, header] : from(probe).batches) {
    EXPECT_EQ(header.one_in_log2, second_of(slot) >= start + 12 ? 2 : second_of(slot) >= start + 10 ? 1 : 0) << slot;
    EXPECT_EQ(std::max<uint64_t>(header.network_version, 1), 1U << header.one_in_log2) << slot;
  }
  EXPECT_EQ(from(probe).status.network_version, 4);
}

TEST_F(ProbeTest, FollowsARevisionFromItsSecondThoughSealingTrailsTheFrames) {
  for (const Nanos lag : {1000ms, 1500ms, 3000ms}) {
    TestProbe& probe = add_probe();
    probe.reading_lag = lag;
    const Second change = world.now() / 1s + 10;
    publish({{1, 0, network_text(1)}, {2, change, network_text(2)}});
    world.run_for(200ms);
    probe.boot();
    world.run_for(20s);
    for (const Slot slot : {first_slot_of(change) - 1, first_slot_of(change)})
      EXPECT_EQ(from(probe).batches.at(slot).one_in_log2, second_of(slot) == change ? 1 : 0) << lag / 1ms;
  }
}

TEST_F(ProbeTest, ReadsAnOlderFileUnderTheVersionOfItsTime) {
  TestProbe& probe = add_probe();
  publish({{1, 0, network_text(2)}, {2, fakes::World::start / 1s - 60, network_text(4)}});
  read_file(probe, world.now() - 24h, 5s);
  world.run_for(1s);
  ASSERT_GE(from(probe).batches.size(), 19);
  for (const auto& [slot, header] : from(probe).batches) EXPECT_EQ(header.network_version, header.one_in_log2) << slot;
  EXPECT_EQ(from(probe).batches.begin()->second.network_version, 1);
}

TEST_F(ProbeTest, SaysWhichAddressesItsOwnFileHas) {
  TestProbe& probe = add_probe();
  publish({});
  probe.boot();
  world.run_for(3s);
  ASSERT_FALSE(from(probe).batches.empty());
  for (const auto& [slot, header] : from(probe).batches)
    EXPECT_EQ(header.addresses, batch::addresses_digest(*probe.settings.network)) << slot;
}

TEST_F(ProbeTest, ReadsAFileUnderTheClustersSettingsFromItsFirstFrame) {
  TestProbe& probe = add_probe();
  publish({{2, 0, network_text(8)}});
  read_file(probe, world.now() - 24h, 5s);
  world.run_for(1s);
  ASSERT_TRUE(probe.ending.value());
  ASSERT_GE(from(probe).batches.size(), 19);
  for (const auto& [slot, header] : from(probe).batches) EXPECT_EQ(header.one_in_log2, 3) << slot;
}

TEST_F(ProbeTest, RemembersTheDirectoryAcrossARestart) {
  TestProbe& probe = add_probe();
  probe.settings.collectors.resize(1);
  publish({{5, 0, network_text(8)}}, {{"c1", {"h", 1}}, {"c2", {"h", 2}}});
  probe.boot();
  world.run_for(3s);
  probe.crash();
  collectors.at("c1")->host.crash(true);
  collectors.at("c2")->published = nullptr;
  const Slot restarted = slot_at(world.now());
  probe.boot();
  world.run_for(3s);
  EXPECT_EQ(probe.probe->view().collector, "c2");
  EXPECT_EQ(from(probe).batches.upper_bound(restarted)->second.one_in_log2, 3);
}

class ProbeFaultTest : public ProbeRig, public testing::WithParamInterface<uint64_t> {
 protected:
  ProbeFaultTest() : ProbeRig(GetParam()) {}

  void strike(TestProbe& probe) {
    const std::string name = fmt::format("c{}", 1 + world.random()() % 3);
    const bool flag = world.random()() % 2 == 0;
    const uint64_t kind = world.random()() % 8;
    spdlog::debug("at slot {}: fault {}, {}, {}", slot_at(world.now()), kind, name, flag);
    switch (kind) {
      case 0:
        probe.crash();
        if (flag) probe.disk->damage(world.random());
        world.run_for(std::chrono::milliseconds(300 + world.random()() % 3000));
        return probe.boot();
      case 1:
        collectors.at(name)->host.crash(flag);
        return void(boot_collector(name));
      case 2:
        return set_cut(probe, flag);
      case 3:
        return world.set_cut("p0", name, flag);
      case 4:
        return void(collectors.at(name)->mood = static_cast<TestCollector::Mood>(world.random()() % 3));
      case 5:
        return probe.disk->set_failing(flag);
      case 6:
        return probe.host->set_pool_delay(Pool::disk, flag ? 900ms : 2ms);
      default:
        return (flag ? *probe.host : collectors.at(name)->host).pause(2s);
    }
  }
};

TEST_P(ProbeFaultTest, EverySlotEndsAsOneBatchOrAGap) {
  TestProbe& probe = add_probe(
      network_text(1, GetParam() % 2 == 0 ? "{ source = 'none' }" : "{ source = 'declared', max_error_us = 9 }"));
  probe.packets_per_second = 20;
  set_cut(probe, GetParam() % 4 == 0);
  probe.boot();
  for (int round = 0; round < 40; ++round) {
    world.run_for(std::chrono::milliseconds(world.random()() % 4000));
    strike(probe);
  }
  world.heal_all();
  probe.disk->set_failing(false);
  probe.host->set_pool_delay(Pool::disk, 2ms);
  for (const auto& [name, collector] : collectors) collector->mood = TestCollector::Mood::saving;
  EXPECT_TRUE(world.run_until([&] { return current(probe); }, 45s))
      << from(probe).covered.range_count() << " ranges, the first of which ends at slot "
      << (from(probe).covered.empty() ? 0 : from(probe).covered.begin()->end);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ProbeFaultTest, testing::Range<uint64_t>(0, 30));

TEST_F(ProbeTest, SendsTheFilesBehindOnesThatFailToRead) {
  TestProbe& probe = add_probe();
  probe.boot();
  world.run_for(2s);
  set_cut(probe, true);
  world.run_for(150s);
  const std::vector<FileInfo> files = or_throw(probe.disk->list("spool/"));
  for (const size_t position : {0, 1}) probe.disk->set_unreadable(files.at(position).name);
  const Slot returned = slot_at(world.now());
  set_cut(probe, false);
  world.run_for(30s);
  EXPECT_TRUE(from(probe).covered.contains({returned - 25 * slots_per_second, returned}));
  for (const size_t position : {0, 1}) probe.disk->set_unreadable(files.at(position).name, 0, 0);
  world.run_for(30s);
  EXPECT_TRUE(current(probe));
  EXPECT_EQ(probe.probe->view().spool.slots_lost, 0);
}

TEST_F(ProbeTest, ARunWithNoFrameDeclaresNothingOverANewestFileThatFailsToRead) {
  for (const bool ends : {true, false}) {
    TestProbe& probe = add_probe();
    probe.settings.capture = CaptureKind::stream;
    probe.boot();
    world.run_for(2s);
    set_cut(probe, true);
    world.run_for(20s);
    const SlotRange spooled{slot_at(world.now() - 8s), slot_at(world.now() - 1s)};
    probe.crash();
    const std::string newest = or_throw(probe.disk->list("spool/")).back().name;
    probe.disk->set_unreadable(newest);
    probe.packets_per_second = 0;
    set_cut(probe, false);
    probe.boot();
    if (ends) probe.feed(world.now(), true);
    world.run_for(20s);
    EXPECT_FALSE(from(probe).covered.overlaps(spooled)) << ends;
    probe.disk->set_unreadable(newest, 0, 0);
    world.run_for(10s);
    for (Slot slot = spooled.begin; slot < spooled.end; ++slot) ASSERT_TRUE(from(probe).batches.contains(slot)) << ends;
    EXPECT_TRUE(current(probe, 3s)) << ends;
    EXPECT_EQ(probe.ending.has_value(), ends);
  }
}

TEST_F(ProbeTest, NorDoesItWaitForThatFileForGood) {
  TestProbe& probe = add_probe();
  probe.settings.capture = CaptureKind::stream;
  probe.boot();
  world.run_for(5s);
  probe.crash();
  probe.disk->set_unreadable(or_throw(probe.disk->list("spool/")).back().name);
  probe.packets_per_second = 0;
  probe.boot();
  probe.feed(world.now(), true);
  ASSERT_TRUE(world.run_until([&] { return probe.ending.has_value(); }, disk_patience + 5s));
  EXPECT_TRUE(current(probe));
}

TEST_F(ProbeTest, SaysThatItsDiskHangs) {
  TestProbe& probe = add_probe();
  probe.boot();
  world.run_for(2s);
  EXPECT_EQ(probe.probe->view().spool.problem, "");
  probe.host->set_pool_delay(Pool::disk, 1000h);
  world.run_for(10s);
  EXPECT_NE(probe.probe->view().spool.problem, "");
}

}  // namespace
}  // namespace sojourn::probe
