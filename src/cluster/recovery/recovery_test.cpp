// Going on after losses that the fault model does not cover.
#include <gmock/gmock.h>

#include "cluster/events.h"
#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

/// A verdict may read this far back, so these seconds after a loss go with it.
constexpr Second widest_look_back = 22;

using Disks = std::map<std::string, std::unique_ptr<fakes::FakeDisk>>;

struct Disaster : Rig {
  explicit Disaster(int collectors, uint64_t seed = 1) : Rig(seed, collectors, 3) {
    all_go_live();
    world.run_for(12s);
  }

  Disks copy_disks() {
    Disks copies;
    for (const auto& [name, server] : servers) copies[name] = server.disk->clone();
    return copies;
  }

  /// A collector that `disks` leaves out gets an empty one.
  void swap_disks(Disks disks, Nanos outage) {
    for (const auto& [name, server] : servers) crash(name, false);
    world.run_for(outage);
    for (auto& [name, server] : servers) {
      server.disk = disks.contains(name) ? std::move(disks[name]) : std::make_unique<fakes::FakeDisk>();
      start(name);
    }
  }

  /// Follows the chains from their start, as the stream of final rows does.
  results::Answer follow(const std::string& name) {
    return ask(name, {.start = begin, .end = latest_slot, .limit = 1'000'000, .after = results::Heights()});
  }

  void expect_to_measure_from(Second second) {
    EXPECT_TRUE(await_settled(20s));
    const Second end = std::max(now(), second) + 2;
    for (const auto& [name, server] : servers) {
      EXPECT_EQ(await_final(name, second, end, 40s), "") << name;
      EXPECT_THAT(status(name).problems, IsEmpty());
      const std::vector<results::Row> rows = follow(name).rows;
      EXPECT_GE(std::ranges::max(rows, {}, &results::Row::time).time, end - 1);
      std::set<results::Position> positions;
      for (const results::Row& row : rows) EXPECT_TRUE(positions.insert(results::position_of(row)).second) << row.time;
    }
  }

  void expect_nothing_waits() { EXPECT_GT(status("c1").oldest_unfinished.value_or(now()), now() - 6); }

  Second begin = rig_start + 2;
};

class AfterAllDisks : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Collectors, AfterAllDisks, testing::Values(1, 2, 3, 4));

TEST_P(AfterAllDisks, AreEmptiedRecoverNamesTheLossAndKeepsWhatProbesSpooled) {
  Disaster rig(GetParam());
  const Second lost_at = rig.now();
  rig.swap_disks({}, 30s);
  rig.world.run_for(3s);
  EXPECT_THAT(rig.status("c1").problems, Contains(HasSubstr("run `sojourn recover`")));
  EXPECT_THAT(or_throw(rig.order(order::Recover{})),
              testing::ContainsRegex("before 2026-01-01 00:00:.. UTC are gone, for s. <-> s."));
  rig.expect_to_measure_from(lost_at + widest_look_back);
  rig.expect_nothing_waits();
  EXPECT_THAT(rig.paths("c1", rig.begin, lost_at).unavailable, Contains(HasSubstr("has lost the results")));
  EXPECT_THAT(rig.follow("c1").unavailable, Contains(HasSubstr("has lost the results")));
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("has everything"));
}

TEST_P(AfterAllDisks, GoBackToCopiesTheirRowsStayAndNoSecondTurnsFinalTwice) {
  Disaster rig(GetParam());
  const Second copied_at = rig.now();
  Disks copies = rig.copy_disks();
  rig.world.run_for(20s);
  const Second lost_at = rig.now();
  rig.swap_disks(std::move(copies), 2s);
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
  rig.expect_to_measure_from(lost_at + widest_look_back);
  rig.expect_nothing_waits();
  EXPECT_EQ(rig.fault_in("c1", rig.begin, copied_at - 4), "");
  EXPECT_THAT(rig.paths("c1", rig_start - 7200, rig_start - 10).unavailable, IsEmpty());
  const results::Answer hole = rig.paths("c1", copied_at, lost_at);
  EXPECT_THAT(hole.rows, IsEmpty());
  EXPECT_THAT(hole.unavailable, Not(IsEmpty()));
  const results::Answer summary = rig.ask("c1", {.start = rig.begin, .end = lost_at, .step = 0});
  EXPECT_THAT(summary.rows, Not(IsEmpty()));
  EXPECT_THAT(summary.unavailable, Not(IsEmpty()));
}

TEST(Recovery, AReportOnItsWayToSomeReplicasDoesNotCostTheSpools) {
  for (Nanos phase{}; phase < slot_length; phase += 50ms) {
    Disaster rig(5);
    const Second lost_at = rig.now();
    rig.swap_disks({}, 5s);
    for (const auto& [name, server] : rig.servers) {
      for (const auto& [other, same] : rig.servers) rig.world.link(name, other).delay = 40ms;
    }
    rig.world.run_for(5s + phase);
    // As a status that left each probe just before its newest batch.
    repeat(*rig.servers["c1"].host, 10ms, [&] {
      for (const auto& [name, probe] : rig.probes)
        rig.servers["c1"].collector->hear(config::id_of(name), probe.incarnation, {});
    });
    ASSERT_TRUE(rig.order(order::Recover{}));
    EXPECT_THAT(rig.paths("c1", lost_at + widest_look_back, lost_at + 60).unavailable,
                Not(Contains(HasSubstr("has lost"))));
  }
}

TEST(Recovery, ADiskThatTurnsUpLaterFillsTheHole) {
  Disaster rig(3);
  const Second lost_at = rig.now();
  Disks unmounted = rig.copy_disks();
  rig.swap_disks({}, 2s);
  ASSERT_TRUE(rig.order(order::Recover{}));
  rig.expect_to_measure_from(lost_at + widest_look_back);
  rig.crash("c2", false);
  rig.servers["c2"].disk = std::move(unmounted["c2"]);
  rig.start("c2");
  rig.world.run_for(20s);
  rig.crash("c2", false);
  EXPECT_EQ(rig.paths("c1", rig.begin, lost_at - 4).rows.size(), 6U * (lost_at - 4 - rig.begin));
}

TEST(Recovery, WhatWasClosedBeyondADiskThatTurnsUpStaysNamed) {
  Disaster rig(3);
  const Second cut_at = rig.now();
  rig.probes["s0-h"].cut = true;
  rig.world.run_for(25s);
  Disks unmounted = rig.copy_disks();
  rig.swap_disks({}, 2s);
  rig.probes["s0-h"].cut = false;
  rig.world.run_for(3s);
  ASSERT_TRUE(rig.order(order::Recover{}));
  rig.expect_to_measure_from(rig.now() + widest_look_back);
  const auto restart = [&](const std::string& name, std::unique_ptr<fakes::FakeDisk> disk) {
    rig.crash(name, false);
    rig.servers[name].disk = std::move(disk);
    rig.start(name);
    rig.world.run_for(20s);
  };
  const auto expect_the_truth = [&](const std::string& name, uint32_t step) {
    const results::Query closed{.start = cut_at + 5, .end = cut_at + 20, .step = step, .src_site = "s0"};
    EXPECT_THAT(rig.ask(name, closed).unavailable, Contains(HasSubstr("has lost the results"))) << name;
    EXPECT_THAT(rig.paths(name, rig.begin, cut_at - 4).unavailable, Not(Contains(HasSubstr("has lost")))) << name;
  };
  restart("c2", std::move(unmounted["c2"]));
  for (const auto& [name, server] : rig.servers) expect_the_truth(name, 1);
  EXPECT_THAT(rig.follow("c1").unavailable, Contains(HasSubstr("has lost the results")));

  // The chain remembers it once the blocks that turned up have expired.
  rig.world.run_for(300s);
  for (const auto& [name, server] : rig.servers) {
    rig.crash(name, false);
    auto archive = or_throw(store::Archive::open(*server.disk));
    for (int call = 0; call < 10; ++call) or_throw(archive->maintain(std::chrono::seconds(call), {.flow_seconds = 1s}));
    archive.reset();
    rig.start(name);
  }
  restart("c3", std::make_unique<fakes::FakeDisk>());
  ASSERT_THAT(rig.paths("c3", rig.begin, cut_at - 4).unavailable, Contains(HasSubstr("have expired")));
  expect_the_truth("c3", 0);
}

/// Leaves c1 with the only copy of the newest blocks, as when `recover` has just adopted them, and then takes its disk.
Disks lose_the_newest_blocks(
    Disaster& rig, const Task& before_the_loss = [] {}) {
  rig.world.etcd().available = false;
  rig.world.run_for(6s);
  for (auto& [name, probe] : rig.probes) probe.cut = true;
  rig.world.run_for(1s);
  Disks older = rig.copy_disks();
  for (auto& [name, disk] : older) {
    for (const FileInfo& file : or_throw(disk->list("results/staged/"))) or_throw(disk->remove(file.name));
  }
  older.erase("c1");
  rig.world.etcd().available = true;
  rig.world.run_for(3s);
  before_the_loss();
  Disks newer = rig.copy_disks();
  rig.swap_disks(std::move(older), 0s);
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  return newer;
}

class AfterTheNewestBlocks : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(EtcdJustRestored, AfterTheNewestBlocks, testing::Bool());

TEST_P(AfterTheNewestBlocks, AreLostButNotTheirInputNoSecondIsJudgedAgain) {
  Disaster rig(3);
  results::Answer streamed;
  Disks newer = lose_the_newest_blocks(rig, [&] {
    if (GetParam()) {
      rig.world.etcd().entries.clear();
      or_throw(rig.order(order::Recover{}));
    }
    streamed = rig.follow("c1");
  });
  const Second last = std::ranges::max(streamed.rows, {}, &results::Row::time).time;
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("Any results from"));
  const results::Answer hole = rig.paths("c1", last - 3, last);
  EXPECT_THAT(hole.rows, IsEmpty());
  EXPECT_THAT(hole.unavailable, Contains(HasSubstr("has lost the results")));
  rig.expect_to_measure_from(last + 1);
  const results::Query rest{.start = rig.begin, .end = last + 1, .limit = 1'000'000, .after = streamed.heights};
  EXPECT_THAT(rig.ask("c2", rest).rows, IsEmpty());

  rig.crash("c1", false);
  rig.servers["c1"].disk = std::move(newer["c1"]);
  rig.start("c1");
  EXPECT_EQ(rig.await_final("c2", rig.begin, last - 1, 20s), "");
}

TEST(Recovery, LostBlocksWithNoSpanInEtcdAreMadeAgainAndCannotComeBackToCountTwice) {
  Disaster rig(3);
  Disks newer = lose_the_newest_blocks(rig);
  std::erase_if(rig.world.etcd().entries, [](const auto& entry) { return entry.first.starts_with("span/"); });
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("made again"));
  rig.expect_to_measure_from(rig.begin);
  rig.crash("c1", false);
  rig.servers["c1"].disk = std::move(newer["c1"]);
  rig.start("c1");
  const auto complains = [&] {
    rig.world.run_for(130ms);
    return testing::Value(rig.status("c1").problems, Contains(HasSubstr("empty the data folder")));
  };
  bool complained = false;
  for (int look = 0; look < 40; ++look) complained |= complains();
  EXPECT_TRUE(complained);
  for (const char* name : {"c1", "c2", "c3"}) EXPECT_EQ(rig.fault_in(name, rig.begin, rig.now() - 5), "") << name;
}

TEST(Recovery, RowsWhoseInputIsGoneTurnFinalAsUnknownWhereNoBlockIs) {
  Disaster rig(3);
  rig.world.etcd().available = false;
  rig.world.run_for(2s);
  const Second copied_at = rig.now();
  Disks copies = rig.copy_disks();
  rig.world.run_for(4s);
  rig.swap_disks(std::move(copies), 1s);
  rig.world.etcd().available = true;
  rig.world.run_for(5s);
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("turn final as unknown"));
  rig.expect_to_measure_from(copied_at + 12);
  rig.expect_nothing_waits();
  const std::vector<results::Row> rows = rig.paths("c1", copied_at - 1, copied_at + 1).rows;
  EXPECT_GE(rows.size(), 6U);
  EXPECT_THAT(rows, testing::Each(testing::Field(&results::Row::state, results::State::final)));
  EXPECT_THAT(rows, Contains(testing::Field(&results::Row::unknown_because,
                                            Contains(testing::Field(&match::Cause::reason, Reason::never_reported)))));
}

TEST(Recovery, CostsAHealthyClusterNothingWhileABacklogDrains) {
  Disaster rig(3);
  rig.world.run_for(60s);
  for (const char* name : {"s1-e", "s1-h"}) rig.probes[name].cut = true;
  rig.world.run_for(30s);
  rig.probes["s1-e"].cut = false;
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("has everything"));
  rig.probes["s1-h"].cut = false;
  rig.expect_to_measure_from(rig.begin);
}

TEST(Recovery, NothingIsWrittenOffWhileACollectorIsAway) {
  Disaster rig(3);
  Disks disks = rig.copy_disks();
  disks.erase("c1");
  disks.erase("c2");
  rig.swap_disks(std::move(disks), 0s);
  rig.crash("c3", false);
  EXPECT_THAT(rig.order(order::Recover{}).error().message, HasSubstr("c3 cannot be reached"));
  rig.start("c3");
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), Not(HasSubstr("Any results")));
  EXPECT_EQ(rig.await_final("c1", rig.begin, rig.begin + 5, 10s), "");
}

TEST(Recovery, ProbesThatComeAfterTheWriteOffKeepTheirSpools) {
  Disaster rig(3);
  const Second lost_at = rig.now();
  for (auto& [name, probe] : rig.probes) probe.cut = true;
  rig.swap_disks({}, 30s);
  ASSERT_TRUE(rig.order(order::Recover{}));
  const Second recovered_at = rig.now();
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  rig.world.run_for(10s);
  ASSERT_TRUE(rig.order(order::Recover{}));
  rig.expect_to_measure_from(recovered_at + 1);
  rig.expect_nothing_waits();
  EXPECT_EQ(rig.paths("c1", lost_at + widest_look_back, recovered_at).rows.size(),
            6U * (recovered_at - lost_at - widest_look_back));
}

TEST(Recovery, AHoleBelowTheHeadStopsTheStreamOnlyUntilItIsWrittenOff) {
  Disaster rig(1);
  rig.world.run_for(40s);
  Disks disks = rig.copy_disks();
  for (const FileInfo& file : or_throw(disks["c1"]->list("results/"))) {
    if (file.name.find("page_") == std::string::npos) continue;
    Bytes bytes = or_throw(or_throw(disks["c1"]->open(file.name))->read(0, file.size));
    bytes[bytes.size() / 4] ^= 1;
    or_throw(or_throw(disks["c1"]->create(file.name))->append(bytes));
  }
  const Second damaged_at = rig.now();
  rig.swap_disks(std::move(disks), 0s);
  rig.world.run_for(5s);
  EXPECT_LT(std::ranges::max(rig.follow("c1").rows, {}, &results::Row::time).time, damaged_at - 10);
  EXPECT_THAT(rig.status("c1").problems, Contains(HasSubstr("run `sojourn recover`")));
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
  rig.expect_to_measure_from(damaged_at - 20);
  EXPECT_EQ(rig.fault_in("c1", rig.begin, rig.begin + 3), "");
}

TEST(Recovery, DisksThatGoBackWhileEtcdIsLostChangeNoRowAndRepeatNone) {
  Disaster rig(3);
  const Second copied_at = rig.now();
  Disks copies = rig.copy_disks();
  rig.world.run_for(20s);
  const results::Answer streamed = rig.follow("c1");
  const Second lost_at = rig.now();
  rig.world.etcd().entries.clear();
  rig.swap_disks(std::move(copies), 2s);
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
  rig.expect_to_measure_from(lost_at + widest_look_back);
  const results::Answer hole = rig.paths("c1", copied_at, lost_at);
  EXPECT_THAT(hole.rows, IsEmpty());
  EXPECT_THAT(hole.unavailable, Contains(HasSubstr("has lost the results")));
  results::Query rest{.start = rig.begin, .end = rig.now() - 4, .limit = 1'000'000, .after = streamed.heights};
  EXPECT_EQ(rig.ask("c2", rest).rows.size(),
            rig.ask("c2", {.start = lost_at, .end = rest.end, .limit = rest.limit}).rows.size());
}

TEST(Recovery, DisksThatGoBackTogetherWithEtcdChangeNoRowAndRepeatNone) {
  for (const int collectors : {1, 3, 5}) {
    Disaster rig(collectors);
    rig.probes["s1-h"].milestone.emplace();
    const Second copied_at = rig.now();
    Disks copies = rig.copy_disks();
    const Registry::Entries snapshot = rig.world.etcd().entries;
    rig.world.run_for(20s);
    const results::Answer streamed = rig.follow("c1");
    const Second lost_at = rig.now();
    rig.world.etcd().entries = snapshot;
    rig.swap_disks(std::move(copies), 2s);
    rig.world.run_for(40s);
    EXPECT_THAT(rig.status("c1").problems, Contains(HasSubstr("run `sojourn recover`")));
    EXPECT_THAT(rig.paths("c1", copied_at, lost_at).unavailable, Contains(HasSubstr("the newest rows")));
    EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
    rig.expect_to_measure_from(lost_at + 4);
    const results::Answer hole = rig.paths("c1", copied_at, lost_at);
    EXPECT_THAT(hole.rows, IsEmpty());
    EXPECT_THAT(hole.unavailable, Contains(HasSubstr("has lost the results")));
    const results::Query rest{.start = rig.begin, .end = rig.now() - 4, .limit = 1'000'000, .after = streamed.heights};
    EXPECT_EQ(rig.ask("c1", rest).rows.size(),
              rig.ask("c1", {.start = lost_at, .end = rest.end, .limit = rest.limit}).rows.size());
  }
}

TEST(Recovery, EmptyCollectorsFoundNoRivalWhileOneWithADiskIsOff) {
  Disaster rig(3);
  const Second lost_at = rig.now();
  for (const char* name : {"c1", "c2", "c3"}) rig.crash(name, false);
  rig.world.etcd().entries.clear();
  for (const char* name : {"c1", "c2"}) {
    rig.fit_new_disk(name);
    rig.start(name);
  }
  rig.world.run_for(20s);
  EXPECT_THAT(rig.world.etcd().entries, IsEmpty());
  rig.start("c3");
  ASSERT_TRUE(rig.order(order::Recover{}));
  rig.expect_to_measure_from(lost_at + widest_look_back);
  EXPECT_EQ(rig.fault_in("c1", rig.begin, lost_at - 4), "");
}

TEST(Recovery, DoesNotSayThatAllIsWellWithoutHearingEveryCollector) {
  Disaster rig(3);
  Rig other(2, 3, 3);
  other.world.run_for(2s);
  rig.crash("c3", false);
  rig.servers["c3"].disk = other.servers["c3"].disk->clone();
  rig.start("c3");
  const auto outcome = rig.order(order::Recover{});
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr("another cluster"));
}

TEST(Recovery, TheHoleEndsWithTheLostReportsIfEveryProbeIsHeard) {
  for (const bool with_etcd : {false, true}) {
    Disaster rig(3);
    Disks copies = rig.copy_disks();
    rig.world.run_for(10s);
    const Second lost_at = rig.now();
    if (with_etcd) rig.world.etcd().entries.clear();
    rig.swap_disks(std::move(copies), 30s);
    ASSERT_TRUE(rig.order(order::Recover{}));
    rig.expect_to_measure_from(lost_at + 4);
    rig.expect_nothing_waits();
  }
}

TEST(Recovery, ABlockThatOneDiskHoldsIsCopiedBeforeItBecomesAHead) {
  Disaster rig(3);
  for (const auto& [name, server] : rig.servers) {
    for (const auto& [other, same] : rig.servers) rig.world.link(name, other).delay = 30ms;
  }
  rig.world.run_for(3500ms);
  std::string proposer;
  const auto staged_bytes = [&](const std::string& name) {
    uint64_t bytes = 0;
    for (const FileInfo& file : or_throw(rig.servers[name].disk->list("results/staged/"))) bytes += file.size;
    return bytes;
  };
  std::map<std::string, uint64_t> before;
  const auto one_proposes = [&] {
    for (const auto& [name, server] : rig.servers) {
      const uint64_t bytes = staged_bytes(name);
      if (std::exchange(before.try_emplace(name, bytes).first->second, bytes) < bytes) proposer = name;
    }
    return !proposer.empty();
  };
  ASSERT_TRUE(rig.world.run_until(one_proposes, 2s));
  rig.world.run_for(10ms);
  rig.world.etcd().entries.clear();
  for (const auto& [name, server] : rig.servers) rig.crash(name, true);
  for (const auto& [name, server] : rig.servers) rig.start(name);
  Task lose_its_disk = [&] {
    if (rig.world.etcd().entries.empty()) return rig.world.schedule(100us, lose_its_disk);
    rig.crash(proposer, true);
    rig.fit_new_disk(proposer);
    rig.start(proposer);
  };
  lose_its_disk();
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), Not(HasSubstr("are gone")));
  rig.expect_to_measure_from(rig.begin);
}

TEST(Recovery, AProbeThatWasAwayDoesNotBoundTheHoleOfThoseThatAreNotHeard) {
  Disaster rig(3);
  Disks copies = rig.copy_disks();
  rig.world.run_for(3s);
  for (auto& [name, probe] : rig.probes) probe.cut = probe.site == 0;
  rig.world.run_for(50s);
  const Second lost_at = rig.now();
  for (auto& [name, probe] : rig.probes) probe.cut = true;
  rig.world.etcd().entries.clear();
  rig.swap_disks(std::move(copies), 2s);
  for (auto& [name, probe] : rig.probes) probe.cut = probe.site != 0;
  ASSERT_TRUE(rig.order(order::Recover{}));
  for (const char* site : {"s1", "s2"}) {
    const results::Query path{.start = lost_at - 10, .end = lost_at - 5, .src_site = site, .dst_site = "s0"};
    EXPECT_THAT(rig.ask("c1", path).unavailable, Contains(HasSubstr("has lost the results"))) << site;
  }
}

TEST(Recovery, ACursorOfAnotherClusterIsNamed) {
  Disaster rig(3);
  rig.world.run_for(40s);
  const results::Query rest{.start = rig.begin, .end = latest_slot, .after = rig.follow("c1").heights};
  EXPECT_THAT(rig.ask("c2", rest).unavailable, IsEmpty());
  rig.world.etcd().entries.clear();
  rig.swap_disks({}, 1s);
  ASSERT_TRUE(rig.await_settled(10s));
  for (int page = 0; page < 2; ++page) EXPECT_THAT(rig.ask("c1", rest).unavailable, Contains(HasSubstr("start again")));
}

TEST(Recovery, AHeadThatHasNoRoomInItsPageIsNotLost) {
  Disaster rig(1);
  rig.world.link("c1", fakes::etcd_name).delay = 100ms;
  const auto heads = [&] {
    Registry::Entries entries = rig.world.etcd().entries;
    std::erase_if(entries, [](const auto& entry) { return !entry.first.starts_with("state/shard/"); });
    return entries;
  };
  ASSERT_TRUE(rig.world.run_until([&, before = heads()] { return heads() != before; }, 2s));
  rig.servers["c1"].disk->set_capacity(0);
  rig.world.run_for(2s);
  EXPECT_THAT(rig.status("c1").problems, Not(Contains(HasSubstr("no collector holds"))));
}

TEST(Recovery, ABacklogThatLiveReportsHadPassedDoesNotBoundTheHole) {
  Disaster rig(3);
  Disks copies = rig.copy_disks();
  rig.world.run_for(3s);
  for (auto& [name, probe] : rig.probes) probe.cut = true;
  rig.world.run_for(1s);
  for (auto& [name, probe] : rig.probes) {
    probe.unacknowledged.rbegin()->second.second = rig.world.now() + 1h;
    probe.cut = false;
  }
  rig.world.run_for(50s);
  const Second lost_at = rig.now();
  ASSERT_EQ(rig.fault_in("c1", lost_at - 10, lost_at - 5), "");
  rig.world.etcd().entries.clear();
  rig.swap_disks(std::move(copies), 2s);
  ASSERT_TRUE(rig.order(order::Recover{}));
  EXPECT_THAT(rig.paths("c1", lost_at - 10, lost_at - 5).unavailable, Contains(HasSubstr("has lost the results")));
}

Disks copy_and_go_on_before_confirmers(Disaster& rig) {
  for (auto& [name, probe] : rig.probes) probe.milestone.emplace();
  Disks copies = rig.copy_disks();
  rig.world.run_for(20s);
  return copies;
}

/// The receipts of the last seconds never came, but for the newest. The backlog gets through `after` the order.
void expect_the_hole_to_reach_past_a_backlog(Nanos after) {
  Disaster rig(1);
  Disks copies = copy_and_go_on_before_confirmers(rig);
  const Second lost_at = rig.now();
  ASSERT_EQ(rig.fault_in("c1", lost_at - 7, lost_at - 5), "");
  for (auto& [name, probe] : rig.probes) {
    probe.cut = true;
    for (Slot slot = first_slot_of(lost_at - 8); slot < slot_at(rig.world.now()) - 1; ++slot)
      rig.offer(name, rig.batch_of(name, slot));
  }
  rig.world.etcd().entries.clear();
  rig.swap_disks(std::move(copies), 2s);
  for (auto& [name, probe] : rig.probes) {
    probe.cut = false;
    for (auto& [key, waiting] : probe.unacknowledged) waiting.second = rig.world.now() + 2s + after;
  }
  rig.world.run_for(2s);
  ASSERT_TRUE(rig.order(order::Recover{}));
  EXPECT_THAT(rig.paths("c1", lost_at - 7, lost_at - 5).unavailable, Contains(HasSubstr("has lost the results")));
}

TEST(Recovery, ABacklogThatArrivesAfterItsStatusDoesNotBoundTheHole) { expect_the_hole_to_reach_past_a_backlog(200ms); }

TEST(Recovery, ABacklogThatIsHeldUpHidesNoLostReportBehindIt) { expect_the_hole_to_reach_past_a_backlog(20s); }

TEST(Recovery, SecondsThatWereFinalWithNoReceiptAreNotJudgedAgain) {
  Disaster rig(3);
  Disks copies = copy_and_go_on_before_confirmers(rig);
  const Second lost_at = rig.now();
  ASSERT_EQ(rig.fault_in("c1", lost_at - 7, lost_at - 4), "");
  for (auto& [name, probe] : rig.probes) {
    for (Slot slot = first_slot_of(lost_at - 10); slot < slot_at(rig.world.now()); ++slot)
      rig.offer(name, rig.batch_of(name, slot));
  }
  rig.world.etcd().entries.clear();
  rig.swap_disks(std::move(copies), 2s);
  ASSERT_TRUE(rig.order(order::Recover{}));
  rig.expect_to_measure_from(lost_at + 4);
  const results::Answer hole = rig.paths("c1", lost_at - 7, lost_at - 4);
  EXPECT_THAT(hole.rows, IsEmpty());
  EXPECT_THAT(hole.unavailable, Contains(HasSubstr("has lost the results")));
}

TEST(Recovery, AnOpeningThatIsOnItsWayAddsNoRows) {
  const auto rows = [](bool recovers) {
    Rig rig(1, 3, 3);
    for (const char* name : {"s0-e", "s0-h", "s1-e", "s1-h"}) rig.go_live(name);
    rig.world.run_for(10s);
    const batch::ProbeStatus status{.oldest_unacknowledged = slot_at(rig.world.now()),
                                    .origin = static_cast<uint64_t>(rig.world.now() / 1ms)};
    const Nanos began = rig.world.now();
    for (const char* name : {"s2-e", "s2-h"}) {
      rig.probes[name].incarnation = (rig.probes[name].origin = status.origin) - 1;
      rig.probes[name].cut = true;
      rig.go_live(name);
      rig.servers["c1"].collector->hear(config::id_of(name), status.origin, status);
    }
    if (recovers) or_throw(rig.order(order::Recover{}));
    rig.world.run_for(began + 4s - rig.world.now());
    for (auto& [name, probe] : rig.probes) probe.cut = false;
    rig.world.run_for(10s);
    return rig.ask("c1", {.start = rig_start - 10, .end = rig_start + 12, .limit = 1'000'000}).rows.size();
  };
  EXPECT_EQ(rows(true), rows(false));
}

TEST(Recovery, DisksOfAClusterThatWasJustFoundedAreNotTakenForReplacedOnes) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Rig rig(seed, 3, 2);
    for (auto& [name, probe] : rig.probes) probe.origin = probe.incarnation = (probe.started = rig.world.now()) / 1ms;
    rig.all_go_live();
    const auto has_committed = [](const auto& server) { return server.second.collector->self().blocks_committed > 0; };
    ASSERT_TRUE(rig.world.run_until([&] { return std::ranges::any_of(rig.servers, has_committed); }, 5s));
    rig.world.run_for(50ms);
    for (const auto& [name, server] : rig.servers) rig.crash(name, true);
    rig.world.etcd().entries.clear();
    for (const auto& [name, server] : rig.servers) rig.start(name);
    EXPECT_THAT(or_throw(rig.order(order::Recover{})), Not(HasSubstr("are gone"))) << seed;
  }
}

}  // namespace
}  // namespace sojourn::cluster
