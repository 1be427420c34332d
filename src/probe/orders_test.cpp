// What a probe takes from the cluster's directory, and how soon.
#include "probe/orders.h"

#include <gmock/gmock.h>

#include "batch/roster.h"
#include "probe/probe_rig_test.h"

namespace sojourn::probe {
namespace {

class OrdersTest : public ProbeRig {
 protected:
  void publish(batch::Directory directory) {
    const auto shared = std::make_shared<const batch::Directory>(std::move(directory));
    for (const auto& [name, collector] : collectors) collector->published = shared;
  }
  [[nodiscard]] Second now() const { return second_of(slot_at(world.now())); }
};

TEST_F(OrdersTest, ARestartTakesUpTheClockOfTheVersionInForce) {
  TestProbe& probe = add_probe(network_text(1, "{ source = 'none' }"));
  publish({{{1, 0, probe.settings.network->text}, {2, now() + 3, network_text()}}, {}});
  probe.boot();
  world.run_for(8s);
  ASSERT_THAT(from(probe).status.clock_problem, testing::HasSubstr("restart the probe"));
  probe.crash();
  probe.boot();
  world.run_for(5s);
  EXPECT_EQ(from(probe).status.clock_problem, "");
  const batch::Header& newest = from(probe).batches.rbegin()->second;
  EXPECT_TRUE(newest.clock.anchor);
  EXPECT_EQ(newest.network_version, 2U);
  EXPECT_EQ(newest.roster, batch::roster_digest(*probe.settings.network, newest.site));
}

TEST_F(OrdersTest, WhatIsSpooledBeforeAnyDirectoryHasAllThatTheClustersLevelAllows) {
  TestProbe& probe = add_probe(network_text());
  publish({.revisions = {{1, 0, probe.settings.network->text}}, .level = levels_of_this_release().newest});
  for (const auto& [name, collector] : collectors) collector->gives_pongs = false;
  probe.boot();
  world.run_for(20s);
  for (const auto& [name, collector] : collectors) collector->gives_pongs = true;
  world.run_for(20s);
  const batch::Header& spooled = from(probe).batches.begin()->second;
  const batch::Header& newest = from(probe).batches.rbegin()->second;
  ASSERT_EQ(spooled.network_version, 0U);
  EXPECT_EQ(spooled.fingerprint, newest.fingerprint);
  EXPECT_NE(spooled.additions.value.rules_fingerprint, 0U);
}

TEST_F(OrdersTest, AClusterAtALowerLevelGetsNoFieldThatItLacks) {
  TestProbe& probe = add_probe(network_text());
  publish({.revisions = {{1, 0, probe.settings.network->text}}, .level = first_level});
  for (const auto& [name, collector] : collectors) collector->gives_pongs = false;
  probe.boot();
  world.run_for(20s);
  for (const auto& [name, collector] : collectors) collector->gives_pongs = true;
  world.run_for(20s);
  ASSERT_EQ(from(probe).batches.begin()->second.network_version, 0U);
  for (const auto& [slot, header] : from(probe).batches) EXPECT_EQ(header.additions.value, batch::Additions());
}

TEST_F(OrdersTest, AnOlderReleaseTakesTheFolderOnlyUntilTheLevelIsRaised) {
  const std::string text = network_text();
  const config::NetworkPtr network = or_throw(config::parse_network(text, "test"));
  const auto opens_after = [&](Level in_force, Level newest) {
    fakes::Host& host = world.boot({Role::probe, "p0"});
    fakes::FakeDisk disk;
    Orders orders(host, disk, "p0", network, {}, earliest_slot, newest);
    orders.receive({.revisions = {{1, 0, text}}, .level = in_force}, 1);
    orders.lower_folder();
    world.run_for(1s);
    host.crash(false);
    return check_level_of_folder(disk, 1);
  };
  EXPECT_TRUE(opens_after(1, 2));
  EXPECT_TRUE(opens_after(2, 1));
  EXPECT_THAT(opens_after(2, 2).error().message, testing::HasSubstr("is at level 2"));
}

TEST_F(OrdersTest, AnOlderReleaseIsKeptOutUntilWhatWasSealedAboveItsLevelIsDelivered) {
  for (const Level level : {first_level, levels_of_this_release().newest - 1}) {
    TestProbe& probe = add_probe();
    publish({.revisions = {{1, 0, probe.settings.network->text}}, .level = level});
    const auto lets_in_after_a_run = [&] {
      probe.boot();
      world.run_for(20s);
      probe.crash();
      return check_level_of_folder(*probe.disk, level).has_value();
    };
    set_cut(probe, true);
    EXPECT_FALSE(lets_in_after_a_run());
    EXPECT_FALSE(has_had_orders(*probe.disk));

    set_cut(probe, false);
    const Slot held_back = slot_at(world.now() - 10s);
    for (const auto& [name, collector] : collectors) collector->poisoned = held_back;
    EXPECT_FALSE(lets_in_after_a_run());
    EXPECT_TRUE(has_had_orders(*probe.disk));
    EXPECT_FALSE(lets_in_after_a_run());

    for (const auto& [name, collector] : collectors) collector->poisoned = latest_slot;
    EXPECT_TRUE(lets_in_after_a_run());
    EXPECT_TRUE(from(probe).batches.contains(held_back));
  }
}

TEST_F(OrdersTest, ANewAddressOfACollectorIsUsedUnlessOneIsGiven) {
  const Member old{"c1", {"old", 1}};
  const Member moved{"c1", {"new", 1}};
  const std::string text = network_text() + "[[collector]]\nname = 'c1'\naddress = 'old:1'\n";
  const config::NetworkPtr network = or_throw(config::parse_network(text, "test"));
  fakes::Host& host = world.boot({Role::probe, "p0"});
  fakes::FakeDisk disk;
  Orders filed(host, disk, "p0", network, {}, earliest_slot);
  Orders given(host, disk, "p0", network, {old}, earliest_slot);
  for (Orders* orders : {&filed, &given}) {
    orders->receive({{{1, 0, text}}, {moved}, 6}, 1);
    orders->receive({{{1, 0, text}}, {old}, 5}, 1);
  }
  EXPECT_THAT(filed.collectors(), testing::ElementsAre(moved, old));
  EXPECT_THAT(given.collectors(), testing::ElementsAre(old));
  host.crash(false);
}

TEST_F(OrdersTest, ARestartFollowsAnOlderDirectoryOnlyFromALaterReign) {
  TestProbe& probe = add_probe();
  publish({{{4, 0, network_text(2)}}, {}, 9});
  probe.boot();
  world.run_for(3s);
  probe.crash();
  publish({{{3, 0, network_text(4)}}, {}, 8});
  probe.boot();
  world.run_for(5s);
  EXPECT_EQ(from(probe).status.network_version, 4U) << "they may be cut off";
  for (auto& [name, collector] : collectors) collector->set_reign(collector->reign() + 1);
  world.run_for(5s);
  EXPECT_EQ(from(probe).status.network_version, 4U) << "they may be waiting for `recover`";
  for (auto& [name, collector] : collectors) collector->succeeds = collector->reign() - 1;
  world.run_for(5s);
  EXPECT_EQ(from(probe).status.network_version, 3U);
}

TEST_F(OrdersTest, AListedCollectorThatRefusesEverythingIsLeftForAGivenOne) {
  TestProbe& probe = add_probe();
  publish({{{1, 0, network_text()}}, {{"c1", {"h", 1}}}, 1});
  probe.boot();
  world.run_for(10s);
  probe.crash();
  collectors.at("c1")->mood = TestCollector::Mood::refusing;
  probe.boot();
  const Slot restarted = slot_at(world.now());
  world.run_for(55s);
  EXPECT_FALSE(from(probe).covered.contains(restarted + 5)) << "its cluster may only be starting";
  world.run_for(20s);
  EXPECT_TRUE(current(probe));
  world.run_for(100s);
  EXPECT_TRUE(current(probe, 2s));
}

TEST_F(OrdersTest, AClusterThatHasSavedThisRunsReportsIsNotLeftWhileItAnswers) {
  TestProbe& probe = add_probe();
  publish({{{1, 0, network_text()}}, {{"c1", {"h", 1}}}, 1});
  probe.boot();
  world.run_for(10s);
  collectors.at("c1")->mood = TestCollector::Mood::refusing;
  const Slot refused = slot_at(world.now()) + 5;
  world.run_for(150s);
  EXPECT_FALSE(from(probe).covered.contains(refused));
}

TEST_F(OrdersTest, ACollectorThatWasRemovedIsDialledOnlyOnceTheClusterIsGone) {
  for (const std::string listed : {"c1", "c2", "c3"}) {
    TestProbe& probe = add_probe();
    publish({{{1, 0, network_text()}}, {{listed, {"h", 1}}}, 1});
    for (int run = 0; run < 2; ++run) {
      probe.boot();
      world.run_for(10s);
      EXPECT_EQ(probe.probe->view().collector, listed);
      if (run == 0) probe.crash();
    }
    world.set_cut(probe.settings.name, listed, true);
    world.run_for(50s);
    EXPECT_THAT(probe.probe->view().collector, testing::AnyOf("", listed));
    world.run_for(50s);
    EXPECT_THAT(probe.probe->view().collector, testing::Not(testing::AnyOf("", listed)));
    probe.crash();
  }
}

TEST_F(OrdersTest, ADirectoryThatFailedToSaveIsSavedLater) {
  const config::NetworkPtr network = or_throw(config::parse_network(network_text(), "test"));
  fakes::Host& host = world.boot({Role::probe, "p0"});
  fakes::FakeDisk disk;
  Orders orders(host, disk, "p0", network, {});
  disk.set_capacity(0);
  orders.receive({{{7, 0, network_text()}}, {}, 1}, 1);
  world.run_for(12s);
  disk.set_capacity(1 << 30);
  world.run_for(6s);
  EXPECT_EQ(Orders(host, disk, "p0", network, {}).current().version, 7U);
  host.crash(false);
}

TEST_F(OrdersTest, ALargeFileReachesAProbeOnAThinLinkAndHoldsUpNoReport) {
  link_mbps = 16;
  const auto text = [this](int one_in, uint64_t seed) {
    std::mt19937_64 random(seed);
    std::string padded = network_text(one_in, declared_clock, link_mbps);
    while (padded.size() < 90'000) padded += fmt::format("# {:x}\n", random());
    return padded;
  };
  TestProbe& probe = add_probe(text(64, 1));
  publish({{{1, 0, text(64, 1)}}, {}});
  probe.boot();
  world.run_for(10s);
  const Nanos begin = world.now();
  publish({{{1, 0, text(64, 1)}, {2, now() + 3, text(32, 1)}}, {}});
  world.run_for(4s);
  EXPECT_EQ(from(probe).status.network_version, 2U) << "a small change is in time";
  publish({{{2, 0, text(32, 1)}, {3, now() + 3, text(32, 2)}}, {}});
  world.run_for(120s);
  EXPECT_EQ(from(probe).status.network_version, 3U);
  EXPECT_EQ(probe.probe->view().uplink.failovers, 0U);
  EXPECT_LT(worst_lag(probe, begin, world.now() - 3s), 2s);
}

TEST_F(OrdersTest, ADataFolderKeepsItsOrigin) {
  TestProbe& probe = add_probe();
  std::vector<uint64_t> origins;
  for (const bool new_disk : {true, false, true}) {
    if (new_disk) probe.disk = std::make_unique<fakes::FakeDisk>();
    probe.boot();
    world.run_for(3s);
    origins.push_back(from(probe).status.origin);
    probe.crash();
  }
  EXPECT_NE(origins[0], 0U);
  EXPECT_EQ(origins[1], origins[0]);
  EXPECT_GT(origins[2], origins[0]);
}

TEST_F(OrdersTest, CollectorsThatLosePowerBeforeTheirFirstPongKeepNoOtherFromBeingDialled) {
  TestProbe& probe = add_probe();
  for (auto& [name, collector] : collectors) collector->gives_pongs = false;
  probe.boot();
  world.run_for(500ms);
  for (auto& [name, collector] : collectors) {
    if (collector->connections > 0) collector->host.crash(true);
    collector->gives_pongs = true;
  }
  EXPECT_TRUE(world.run_until([&] { return !probe.probe->view().collector.empty(); }, 4s));
}

}  // namespace
}  // namespace sojourn::probe
