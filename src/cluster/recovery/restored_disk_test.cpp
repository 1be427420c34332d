// A restored disk shows that results are lost only if no other disk has gone further.
#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/record_file.h"
#include "cluster/recovery/restoring_test.h"

namespace sojourn::cluster {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class RestoredDisks : public testing::TestWithParam<std::pair<int, bool>> {};
INSTANTIATE_TEST_SUITE_P(CountAndOneAway, RestoredDisks,
                         testing::Values(std::pair(1, false), std::pair(1, true), std::pair(2, false)));

TEST_P(RestoredDisks, BesideOneThatHasEverythingNameNoHoleAndEndNoRetirement) {
  const auto [restored, one_away] = GetParam();
  Restoring rig;
  rig.probes[rig.dead].live = false;
  rig.world.run_for(2s);
  ASSERT_TRUE(rig.order(order::Retire{rig.dead}));
  const auto backup = rig.backup();
  rig.world.run_for(20s);
  const Second lost_at = rig.now();
  rig.lose_etcd_and_power();
  for (int number = 1; number <= restored; ++number) rig.servers[fmt::format("c{}", number)].disk = backup->clone();
  rig.start_all();
  if (one_away) rig.crash("c3", false);
  EXPECT_THAT(or_throw(rig.order(order::Recover{one_away})), Not(HasSubstr("are gone")));
  rig.world.run_for(20s);
  EXPECT_TRUE(rig.status("c1").probes.back().retired);
  const results::Answer answer = rig.paths("c1", lost_at - 20, lost_at + 10);
  EXPECT_THAT(answer.unavailable, testing::IsEmpty());
  EXPECT_EQ(std::ranges::count(answer.rows, results::State::final, &results::Row::state), 6 * 30);
}

TEST(RestoredDisk, StillShowsALossBesideDisksThatMayBeOldOrHaveOnlyCopiedIt) {
  for (const bool has_snapshot : {false, true}) {
    Restoring rig;
    const auto backup = rig.backup();
    rig.world.run_for(5s);
    auto snapshot = rig.servers["c3"].disk->clone();
    rig.world.run_for(15s);
    const Second lost_at = rig.now();
    for (auto& [name, probe] : rig.probes) probe.cut = true;
    rig.lose_etcd_and_power();
    rig.servers["c1"].disk = backup->clone();
    for (const char* name : {"c2", "c3"}) rig.fit_new_disk(name);
    if (has_snapshot) rig.servers["c3"].disk = std::move(snapshot);
    rig.start_all();
    rig.world.run_for(5s);
    rig.lose_etcd_and_power();
    rig.start_all();
    EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
    EXPECT_THAT(rig.paths("c1", lost_at - 8, lost_at - 4).unavailable, Contains(HasSubstr("has lost the results")));
  }
}

class BesideAStaleCollector : public testing::TestWithParam<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(RestoredAndRunning, BesideAStaleCollector, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(BesideAStaleCollector, TwoLostDisksChangeNoRowAndRepeatNone) {
  const auto [restored, running] = GetParam();
  Restoring rig;
  const auto backup = rig.backup();
  rig.world.run_for(5s);
  running ? rig.isolate("c1", true) : rig.crash("c1", false);
  const Second left_at = rig.now();
  for (auto& [name, probe] : rig.probes) probe.target = 1;
  rig.world.run_for(20s);
  const results::Query stream{
      .start = rig_start, .end = rig.now() - 5, .limit = 1'000'000, .after = results::Heights()};
  results::Query rest = stream;
  rest.after = rig.ask("c2", stream).heights;
  for (auto& [name, probe] : rig.probes) probe.cut = true;
  for (const char* name : {"c2", "c3"}) rig.crash(name, false);
  rig.world.etcd().entries.clear();
  rig.world.heal_all();
  for (const char* name : {"c2", "c3"}) {
    rig.servers[name].disk = restored ? backup->clone() : std::make_unique<fakes::FakeDisk>();
    rig.start(name);
  }
  if (!running) rig.start("c1");
  rig.world.run_for(2s);
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  rig.world.run_for(10s);
  ASSERT_TRUE(rig.order(order::Recover{}));
  EXPECT_EQ(rig.await_final("c1", rig.now() + 1, rig.now() + 3, 20s), "");
  EXPECT_THAT(rig.paths("c1", left_at + 5, left_at + 10).unavailable, Contains(HasSubstr("has lost the results")));
  EXPECT_EQ(rig.ask("c1", rest).rows.size(), 0U);
}

class ClocksSlowBy : public testing::TestWithParam<Nanos> {};
INSTANTIATE_TEST_SUITE_P(RestoredDisk, ClocksSlowBy, testing::Values(0min, 5min));

TEST_P(ClocksSlowBy, IsNotOutvotedByProbesOnNewFolders) {
  Restoring rig;
  const auto backup = rig.backup();
  rig.world.run_for(5s);
  rig.crash("c1", false);
  const Second left_at = rig.now();
  rig.world.run_for(20s);
  results::Query rest{.start = rig_start, .end = rig.now() - 5, .limit = 1'000'000, .after = results::Heights()};
  rest.after = rig.ask("c2", rest).heights;
  for (const char* name : {"c2", "c3"}) {
    rig.crash(name, false);
    rig.servers[name].disk = backup->clone();
  }
  rig.world.etcd().entries.clear();
  for (auto& [name, probe] : rig.probes) probe.origin = (probe.incarnation = (rig.world.now() - GetParam()) / 1ms) + 1;
  rig.all_go_live();
  const Second back = rig.now() + 1;
  rig.start_all();
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
  EXPECT_EQ(rig.await_final("c1", back + 3, rig.now() + 3, 20s), "");
  EXPECT_THAT(rig.paths("c1", left_at + 5, left_at + 10).unavailable, Contains(HasSubstr("has lost the results")));
  EXPECT_EQ(rig.ask("c1", rest).rows.size(), 0U);
}

/// Each folder's first run had a slow clock and was never heard, so its pause seems to cover time that was final.
TEST(RestoredDisk, NewFoldersThatWereMadeUnderASlowClockVouchForNoPause) {
  for (const bool keeps_one_disk : {false, true}) {
    SCOPED_TRACE(keeps_one_disk);
    Restoring rig;
    const auto backup = rig.backup();
    rig.world.run_for(5s);
    rig.crash("c1", false);
    const Second left_at = rig.now();
    rig.world.run_for(20s);
    results::Query rest{.start = rig_start, .end = rig.now() - 5, .limit = 1'000'000, .after = results::Heights()};
    rest.after = rig.ask("c2", rest).heights;
    for (const char* name : {"c2", "c3"}) rig.crash(name, false);
    for (auto& [name, server] : rig.servers) {
      if (name != "c1" || !keeps_one_disk) server.disk = backup->clone();
    }
    rig.world.etcd().entries.clear();
    const Nanos made_at = rig.world.now() - 5min;
    for (auto& [name, probe] : rig.probes) {
      probe.origin = made_at / 1ms;
      probe.incarnation = rig.world.now() / 1ms;
      probe.started = rig.world.now();
      probe.milestone.emplace();
      probe.pin = {};
      probe.unacknowledged.clear();
      rig.offer(name, batch::Gap{config::id_of(name), {earliest_slot, slot_at(made_at)}, probe.origin});
      rig.offer(name, batch::Gap{config::id_of(name), {slot_at(made_at), slot_at(rig.world.now())}, probe.incarnation});
    }
    const Second back = rig.now() + 1;
    rig.start_all();
    EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
    EXPECT_EQ(rig.await_final("c1", back + 3, back + 8, 20s), "");
    EXPECT_THAT(rig.paths("c1", left_at + 5, left_at + 10).unavailable, Contains(HasSubstr("has lost the results")));
    EXPECT_EQ(rig.ask("c1", rest).rows.size(), 0U);
  }
}

/// Their first runs had a slow clock, which put their batches in time that had been final.
TEST(RestoredDisk, NewFoldersThatAreHeardOnlyLaterGiveTheHoleNoRowByGapOrByBatch) {
  Restoring rig;
  const auto backup = rig.backup();
  rig.world.run_for(60s);
  const Second lost_at = rig.now();
  rig.lose_etcd_and_power();
  for (auto& [name, server] : rig.servers) server.disk = backup->clone();
  const SlotRange slow{first_slot_of(lost_at - 40), first_slot_of(lost_at - 30)};
  for (auto& [name, probe] : rig.probes) {
    probe.cut = true;
    probe.pin = {};
    probe.unacknowledged.clear();
    probe.incarnation = probe.origin = start_of(slow.begin) / 1ms;
    rig.offer(name, batch::Gap{config::id_of(name), {earliest_slot, slow.begin}, probe.origin});
    for (Slot slot = slow.begin; slot < slow.end; ++slot) rig.offer(name, rig.batch_of(name, slot));
    probe.incarnation = (probe.started = rig.world.now()) / 1ms;
    rig.offer(name, batch::Gap{config::id_of(name), {slow.end, slot_at(rig.world.now())}, probe.incarnation});
  }
  rig.start_all();
  or_throw(rig.order(order::Recover{}));
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  EXPECT_EQ(rig.await_final("c1", lost_at + 4, rig.now() + 3, 20s), "");
  const results::Answer hole = rig.paths("c1", lost_at - 55, lost_at);
  EXPECT_EQ(hole.rows.size(), 0U);
  EXPECT_THAT(hole.unavailable, Contains(HasSubstr("has lost the results")));
}

/// The probe is away for the first `recover`, so rows still wait for its lost reports at the second.
TEST(RestoredDisk, ReportsThatAnEarlierRestoreLostDoNotMakeSoundDisksSeemOld) {
  Restoring rig;
  rig.probes["s0-h"].cut = true;
  rig.world.run_for(4s);
  const auto backup = rig.backup();
  rig.world.run_for(6s);
  for (auto& [name, server] : rig.servers) {
    rig.crash(name, true);
    server.disk = backup->clone();
  }
  rig.start_all();
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
  rig.probes["s0-h"].cut = false;
  rig.world.run_for(25s);
  const Second lost_at = rig.now();
  rig.lose_etcd_and_power();
  rig.start_all();
  or_throw(rig.order(order::Recover{}));
  EXPECT_EQ(rig.await_final("c1", lost_at - 4, lost_at + 4, 20s), "");
}

TEST(RestoredDisk, GivesNoRowsToTheHoleOfProbesThatReturnOnNewFolders) {
  Restoring rig;
  const auto backup = rig.backup();
  rig.world.run_for(30s);
  const Second lost_at = rig.now();
  for (auto& [name, probe] : rig.probes) probe.cut = probe.site > 0;
  rig.lose_etcd_and_power();
  for (auto& [name, server] : rig.servers) server.disk = backup->clone();
  rig.start_all();
  or_throw(rig.order(order::Recover{}));
  for (auto& [name, probe] : rig.probes) {
    if (!std::exchange(probe.cut, false)) continue;
    probe.origin = (probe.incarnation = (probe.started = rig.world.now()) / 1ms) + 1;
    rig.go_live(name);
  }
  rig.world.run_for(20s);
  const results::Answer hole =
      rig.ask("c1", {.start = lost_at - 20, .end = lost_at, .src_site = "s1", .dst_site = "s2"});
  EXPECT_EQ(hole.rows.size(), 0U);
  EXPECT_THAT(hole.unavailable, Contains(HasSubstr("has lost the results")));
}

TEST(RestoredDisk, DoesNotTakeProbesThatAreStillAwayForNoTraffic) {
  Restoring rig;
  const auto backup = rig.backup();
  rig.world.run_for(5s);
  for (auto& [name, probe] : rig.probes) probe.cut = probe.site > 0;
  rig.lose_etcd_and_power();
  for (auto& [name, server] : rig.servers) server.disk = backup->clone();
  rig.start_all();
  or_throw(rig.order(order::Recover{}));
  const Second recovered = rig.now();
  rig.world.run_for(20s);
  results::Query lane{
      .start = recovered + 2, .end = recovered + 6, .src_site = "s1", .dst_site = "s2", .segment = match::Segment::wan};
  EXPECT_THAT(rig.ask("c1", lane).unavailable, Not(testing::IsEmpty()));
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  rig.world.run_for(10s);
  lane.start = recovered - 2;
  const auto is_measured = [](const results::Row& row) {
    return row.state == results::State::final && row.delivered > 0 && row.unknown == 0;
  };
  EXPECT_EQ(std::ranges::count_if(rig.ask("c1", lane).rows, is_measured), 8);
}

/// Every disk is lost with no backup, and the collectors start again on a file that lacks the newest site.
results::Answer spooled_for_a_newer_site(bool etcd_survives, Nanos recover_after, bool applies_first = false) {
  Restoring rig;
  const order::Apply four{"four.toml", network_text(4)};
  or_throw(rig.order(four));
  rig.sites = 4;
  for (const char* name : {"s3-e", "s3-h"}) {
    rig.probes[name] = {3, name[3] == 'e'};
    rig.go_live(name);
  }
  rig.world.run_for(3s);
  for (auto& [name, probe] : rig.probes) {
    rig.follow_file(name, 2, four.text);
    probe.origin = probe.incarnation = (probe.started = rig.world.now()) / 1ms;
  }
  rig.world.run_for(15s);
  for (const auto& [name, server] : rig.servers) {
    rig.crash(name, true);
    rig.fit_new_disk(name);
  }
  if (!etcd_survives) rig.world.etcd().entries.clear();
  const Second spooled = rig.now() + 10;
  rig.world.run_for(20s);
  rig.start_all();
  rig.world.run_for(recover_after);
  if (applies_first) or_throw(rig.order(four));
  or_throw(rig.order(order::Recover{.network = four.text}));
  or_throw(rig.order(four));
  rig.world.run_for(20s);
  return rig.paths("c1", spooled, spooled + 5);
}

size_t rows_spooled_for_a_newer_site(bool etcd_survives, Nanos recover_after = 3s, bool applies_first = false) {
  const auto is_measured = [](const results::Row& row) {
    return row.state == results::State::final && row.src_site == "s3" && row.delivered > 0;
  };
  return std::ranges::count_if(spooled_for_a_newer_site(etcd_survives, recover_after, applies_first).rows, is_measured);
}

TEST(EmptyDisks, KeepANewerSitesSpoolIfEtcdSurvives) { EXPECT_EQ(rows_spooled_for_a_newer_site(true), 15U); }

TEST(EmptyDisks, KeepANewerSitesSpoolIfRecoverComesSoon) { EXPECT_EQ(rows_spooled_for_a_newer_site(false), 15U); }

TEST(EmptyDisks, NameTheLostTimeToItsEndAndNoneOfTheirOwn) {
  Restoring rig;
  for (auto& [name, probe] : rig.probes) probe.origin = probe.incarnation = (probe.started = rig.world.now()) / 1ms;
  rig.world.run_for(20s);
  const Second lost_at = rig.now();
  for (const auto& [name, server] : rig.servers) {
    rig.crash(name, true);
    rig.fit_new_disk(name);
  }
  rig.world.etcd().entries.clear();
  rig.start_all();
  rig.world.run_for(20s);
  or_throw(rig.order(order::Recover{}));
  EXPECT_EQ(rig.await_final("c1", lost_at + 3, rig.now() + 3, 20s), "");
  EXPECT_EQ(rig.paths("c1", lost_at - 10, lost_at - 1).rows.size(), 0U);
}

/// Every disk and etcd are lost, and the collectors start again on the file that the probes follow.
struct FoundedAnew : Restoring {
  explicit FoundedAnew(
      uint64_t followed = 0, const std::function<void(Rig&)>& first = [](Rig&) {})
      : Restoring(first) {
    for (auto& [name, probe] : probes) {
      probe.origin = probe.incarnation = (probe.started = world.now()) / 1ms;
      if (followed != 0) follow_file(name, followed, network_text(3));
    }
    world.run_for(20s);
    rest.after = ask("c1", rest).heights;
    lost_at = now();
    lost_rows = paths("c1", lost_at - 15, lost_at - 4).rows;
    lose_etcd_and_power();
    world.run_for(10s);
    for (const auto& [name, server] : servers) fit_new_disk(name);
    start_all();
  }

  void cut_sites_from(int first, bool cut) {
    for (auto& [name, probe] : probes) probe.cut = cut && probe.site >= first;
  }

  void give_new_folders_from(int first) {
    for (auto& [name, probe] : probes) {
      if (probe.site < first) continue;
      probe.origin = (probe.incarnation = (probe.started = world.now()) / 1ms) + 1;
      go_live(name);
    }
  }

  results::Query rest{.start = rig_start, .end = latest_slot, .limit = 1'000'000, .after = results::Heights()};
  Second lost_at = 0;
  std::vector<results::Row> lost_rows;
  const order::Recover recover{.network = network_text(3)};
};

TEST(EmptyDisks, TellAFollowerOfTheFormerClusterToStartAgain) {
  FoundedAnew rig;
  rig.world.run_for(3s);
  or_throw(rig.order(rig.recover));
  EXPECT_THAT(rig.ask("c1", rig.rest).unavailable, Contains(results::foreign_cursor()));
}

TEST(EmptyDisks, LetTheirOwnFollowerPassTheFormerClustersHole) {
  FoundedAnew rig;
  rig.world.run_for(3s);
  results::Query own = rig.rest;
  own.after->clear();
  own.after = rig.ask("c1", own).heights;
  or_throw(rig.order(rig.recover));
  for (int page = 0; page < 2; ++page) {
    rig.world.run_for(2s);
    const results::Answer answer = rig.ask("c1", own);
    EXPECT_THAT(answer.unavailable, Not(Contains(results::foreign_cursor())));
    EXPECT_FALSE(answer.rows.empty());
    own.after = answer.heights;
  }
}

TEST(EmptyDisks, KeepTheirOwnSecondsThatWaitForAProbeDuringRecover) {
  FoundedAnew rig;
  rig.world.run_for(10s);
  const Second cut_at = rig.now();
  rig.cut_sites_from(2, true);
  rig.world.run_for(30s);
  EXPECT_THAT(or_throw(rig.order(rig.recover)), HasSubstr("are gone"));
  rig.cut_sites_from(2, false);
  EXPECT_EQ(rig.await_final("c1", cut_at - 5, cut_at + 20, 20s), "");
}

TEST(EmptyDisks, NameTheLostTimeOfALaneThatIsHeardOnlyAtTheSecondRecover) {
  FoundedAnew rig;
  rig.cut_sites_from(1, true);
  rig.world.run_for(10s);
  or_throw(rig.order(rig.recover));
  rig.cut_sites_from(1, false);
  rig.world.run_for(5s);
  or_throw(rig.order(rig.recover));
  EXPECT_EQ(rig.await_final("c1", rig.lost_at + 25, rig.now() + 3, 20s), "");
  const results::Answer hole =
      rig.ask("c1", {.start = rig.lost_at - 20, .end = rig.lost_at - 4, .src_site = "s1", .dst_site = "s2"});
  EXPECT_EQ(hole.rows.size(), 0U);
  EXPECT_THAT(hole.unavailable, Contains(HasSubstr("has lost the results")));
}

/// A status gives a run's age in whole seconds, so a folder seems to have begun up to a second after it did.
TEST(EmptyDisks, NameTheSecondInWhichTheOldestFolderBegan) {
  Rig rig(1, 3, 3);
  rig.world.run_for(start_of(first_slot_of(rig.now() + 2)) - 50ms - rig.world.now());
  for (auto& [name, probe] : rig.probes)
    probe.origin = (probe.incarnation = (probe.started = rig.world.now()) / 1ms) + 1;
  const Second began = rig.now();
  rig.all_go_live();
  rig.world.run_for(45500ms);
  ASSERT_FALSE(rig.paths("c1", began, began + 1).rows.empty());
  for (const auto& [name, server] : rig.servers) {
    rig.crash(name, true);
    rig.fit_new_disk(name);
  }
  rig.world.etcd().entries.clear();
  for (const auto& [name, server] : rig.servers) rig.start(name);
  rig.world.run_for(5s);
  or_throw(rig.order(order::Recover{}));
  rig.world.run_for(5s);
  const results::Answer first = rig.paths("c1", began, began + 1);
  EXPECT_EQ(first.rows.size(), 0U);
  EXPECT_THAT(first.unavailable, Contains(HasSubstr("has lost the results")));
}

/// A site that was cut off before the loss has a spool from then, which the new cluster makes final before `recover`.
TEST(EmptyDisks, GiveNoNewRowsToTheLastSecondsThatWereFinal) {
  Rig rig(1, 3, 7);
  for (auto& [name, probe] : rig.probes) probe.origin = probe.incarnation = (probe.started = rig.world.now()) / 1ms;
  rig.all_go_live();
  rig.world.run_for(10s);
  for (auto& [name, probe] : rig.probes) probe.cut = probe.site < 2;
  rig.world.run_for(15s);
  const results::Query last{.start = rig.now() - 20, .end = rig.now(), .limit = 1'000'000};
  std::set<std::tuple<Second, std::string, std::string, match::Segment>> were_final;
  for (const results::Row& row : rig.ask("c1", last).rows) {
    if (row.state == results::State::final) were_final.emplace(row.time, row.src_site, row.dst_site, row.segment);
  }
  ASSERT_FALSE(were_final.empty());
  for (const auto& [name, server] : rig.servers) {
    rig.crash(name, true);
    rig.fit_new_disk(name);
  }
  rig.world.etcd().entries.clear();
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  for (const auto& [name, server] : rig.servers) rig.start(name);
  rig.world.run_for(15s);
  or_throw(rig.order(order::Recover{}));
  EXPECT_EQ(rig.await_final("c1", last.end + 3, rig.now() + 3, 20s), "");
  const auto is_again = [&](const results::Row& row) {
    return were_final.contains({row.time, row.src_site, row.dst_site, row.segment});
  };
  EXPECT_EQ(std::ranges::count_if(rig.ask("c1", last).rows, is_again), 0);
}

TEST(EmptyDisks, NameTheLostTimeOfALaneWhoseProbesAllHaveNewFolders) {
  FoundedAnew rig;
  rig.give_new_folders_from(1);
  const Second back = rig.now() + 1;
  rig.world.run_for(5s);
  or_throw(rig.order(rig.recover));
  EXPECT_EQ(rig.await_final("c1", back + 1, back + 8, 20s), "");
  const results::Answer hole =
      rig.ask("c1", {.start = rig.lost_at - 15, .end = rig.lost_at - 4, .src_site = "s1", .dst_site = "s2"});
  EXPECT_EQ(hole.rows.size(), 0U);
  EXPECT_THAT(hole.unavailable, Contains(HasSubstr("has lost the results")));
}

TEST(TwoTruths, ALaneThatWasIdleLooksLikeABusyOneOnceItsFoldersAndAllDisksAreLost) {
  std::vector<results::Omissions> named;
  for (const bool was_busy : {true, false}) {
    FoundedAnew rig(
        0, [=](Rig& first) { first.sends = [=](int from, int to, Slot) { return was_busy || from + to != 3; }; });
    const auto is_the_lanes = [](const results::Row& row) { return row.src_site == "s1" && row.dst_site == "s2"; };
    EXPECT_EQ(std::ranges::any_of(rig.lost_rows, is_the_lanes), was_busy);
    rig.sends = [](int, int, Slot) { return true; };
    rig.give_new_folders_from(1);
    rig.world.run_for(5s);
    or_throw(rig.order(rig.recover));
    rig.world.run_for(10s);
    named.push_back(
        rig.ask("c1", {.start = rig.lost_at - 15, .end = rig.lost_at - 4, .src_site = "s1", .dst_site = "s2"})
            .unavailable);
  }
  EXPECT_THAT(named[0], Contains(HasSubstr("has lost the results")));
  EXPECT_EQ(results::texts_of(named[0]), results::texts_of(named[1]));
}

TEST(EmptyDisks, NewFoldersThatAreHeardAfterRecoverGetTheFormerClustersHole) {
  FoundedAnew rig;
  rig.cut_sites_from(1, true);
  rig.world.run_for(5s);
  or_throw(rig.order(rig.recover));
  rig.cut_sites_from(1, false);
  rig.give_new_folders_from(1);
  rig.world.run_for(6s);
  or_throw(rig.order(rig.recover));
  rig.world.run_for(10s);
  const results::Answer hole =
      rig.ask("c1", {.start = rig.lost_at - 15, .end = rig.lost_at - 4, .src_site = "s1", .dst_site = "s2"});
  EXPECT_EQ(hole.rows.size(), 0U);
  EXPECT_THAT(hole.unavailable, Contains(HasSubstr("has lost the results")));
}

TEST(EmptyDisks, TheTimeFromAFormerClustersEndUntilNewFoldersIsNoSilence) {
  FoundedAnew rig;
  rig.give_new_folders_from(1);
  rig.world.run_for(5s);
  or_throw(rig.order(rig.recover));
  rig.world.run_for(10s);
  const results::Answer between =
      rig.ask("c1", {.start = rig.lost_at + 3, .end = rig.lost_at + 7, .src_site = "s1", .dst_site = "s2"});
  EXPECT_FALSE(between.rows.empty() && between.unavailable.empty());
}

TEST(EmptyDisks, ARetiredProbeBesideNewFoldersHidesNoFormerClustersHole) {
  FoundedAnew rig;
  rig.give_new_folders_from(1);
  rig.probes["s1-e"].cut = true;
  rig.world.run_for(5s);
  or_throw(rig.order(order::Retire{"s1-e"}));
  or_throw(rig.order(rig.recover));
  rig.world.run_for(10s);
  const results::Answer hole =
      rig.ask("c1", {.start = rig.lost_at - 15, .end = rig.lost_at - 4, .src_site = "s1", .dst_site = "s2"});
  EXPECT_THAT(hole.unavailable, Contains(HasSubstr("has lost the results")));
}

TEST(EmptyDisks, WaitForTheProbesIfRecoverComesAtOnce) {
  FoundedAnew rig;
  rig.cut_sites_from(0, true);
  rig.world.schedule(5s, [&] { rig.cut_sites_from(0, false); });
  EXPECT_THAT(or_throw(rig.order(rig.recover)), HasSubstr("are gone"));
}

TEST(EmptyDisks, JudgeTheSpoolsIfTheUnchangedFileIsAppliedFirst) {
  FoundedAnew rig(3);
  rig.world.run_for(2s);
  or_throw(rig.order(order::Apply{"same.toml", network_text(3)}));
  or_throw(rig.order(rig.recover));
  EXPECT_EQ(rig.await_final("c1", rig.lost_at + 2, rig.lost_at + 7, 20s), "");
}

TEST(EmptyDisks, JudgeTheSpoolsIfTodaysFileIsAppliedFirst) {
  FoundedAnew rig(3);
  rig.world.run_for(2s);
  const order::Apply today{"today.toml", network_text(3) + "# Changed since it was installed.\n"};
  or_throw(rig.order(today));
  or_throw(rig.order(order::Recover{.network = today.text}));
  EXPECT_EQ(rig.await_final("c1", rig.lost_at + 2, rig.lost_at + 7, 20s), "");
  EXPECT_GT(rig.status("c1").network_version, static_cast<uint64_t>(rig.lost_at));
}

TEST(EmptyDisks, DateNoChangeBackOverTheSpools) {
  FoundedAnew rig(3);
  rig.world.run_for(2s);
  or_throw(rig.order(order::Apply{"smaller.toml", network_text(2)}));
  EXPECT_THAT(rig.order(order::Recover{.network = network_text(2)}).error().message, HasSubstr("other sites"));
  or_throw(rig.order(rig.recover));
  EXPECT_EQ(rig.await_final("c1", rig.lost_at + 2, rig.lost_at + 7, 60s), "");
}

const std::string moved_text =
    boost::replace_all_copy(network_text(3), R"("10.2.0.0/16")", R"("10.2.0.0/16", "10.1.7.0/24")");

/// The file that they were founded on may be the one that they were installed with, and `--config` names it too. A
/// probe that was cut off, or has a new folder, follows it as well.
TEST(EmptyDisks, RefuseTheFileThatTheyWereInstalledWithIfTheProbesHaveALaterOne) {
  for (const bool has_new_folder : {false, true}) {
    FoundedAnew rig;
    rig.all_follow_file(3, moved_text);
    rig.follow_file("s1-h", 1, network_text(3));
    if (has_new_folder) rig.go_live("s1-h");
    rig.world.run_for(65s);
    EXPECT_THAT(rig.order(rig.recover).error().message, HasSubstr("give that file with --config"));
    EXPECT_EQ(rig.status("c1").network_version, 1U);
    EXPECT_THAT(or_throw(rig.order(order::Recover{.network = moved_text})), HasSubstr("the one given is in force"));
    rig.world.run_for(10s);
    EXPECT_GT(rig.status("c1").network_version, 3U);
    std::map<bool, uint64_t> lost;
    for (const results::Row& row : rig.paths("c1", rig.now() - 10, rig.now()).rows)
      lost[row.dst_site == "s1"] += row.lost;
    EXPECT_EQ(lost.at(true), 0U);
    EXPECT_GT(lost.at(false), 0U);
    rig.start("c4");
    EXPECT_THAT(or_throw(rig.order(order::ChangeMembers{.add = Member{"c4", {"host", 1}}})), HasSubstr("c4"));
  }
}

/// The new folders' slices for the site that the file lacks are deleted, and must not read as loss.
TEST(EmptyDisks, NameANewerSitesSpoolIfTheyHaveTakenNewFoldersFirst) {
  FoundedAnew rig;
  rig.sites = 4;
  const batch::Pin former = rig.probes["s0-e"].pin;
  for (const char* name : {"s3-e", "s3-h"}) rig.probes[name] = {3, name[3] == 'e'};
  rig.give_new_folders_from(1);
  for (const char* name : {"s3-e", "s3-h"}) rig.probes[name].pin = former;
  rig.all_follow_file(2, network_text(4));
  for (auto& [name, probe] : rig.probes) probe.cut = probe.site == 0;
  const Second spooled = rig.now() + 5;
  rig.world.run_for(60s);
  rig.cut_sites_from(0, false);
  rig.world.run_for(2s);
  or_throw(rig.order(order::Recover{.network = network_text(4)}));
  EXPECT_EQ(rig.await_final("c1", rig.now() + 5, rig.now() + 8, 30s), "");
  const results::Answer answer = rig.paths("c1", spooled, spooled + 5);
  EXPECT_EQ(answer.rows.size(), 6U * 5);
  for (const results::Row& row : answer.rows) {
    EXPECT_TRUE(row.src_site != "s3" && row.dst_site != "s3");
    EXPECT_TRUE(row.src_site != "s0" || row.delivered + row.lost == 12);
  }
  EXPECT_THAT(answer.unavailable, Contains(HasSubstr("has lost the results")));
}

TEST(EmptyDisks, TellTheirOwnFollowerOfTheFormerClustersHoleOnce) {
  FoundedAnew rig;
  rig.world.run_for(3s);
  results::Query own = rig.rest;
  own.after->clear();
  own.after = rig.ask("c1", own).heights;
  or_throw(rig.order(rig.recover));
  rig.world.run_for(10s);
  const results::Answer first = rig.ask("c1", own);
  EXPECT_THAT(first.unavailable, Contains(HasSubstr("has lost the results")));
  own.after = first.heights;
  EXPECT_THAT(rig.ask("c1", own).unavailable, testing::IsEmpty());
}

TEST(RestoredDisk, KeepsAllThatWasNeverSentOnALaneWhoseSitesWereCutOff) {
  for (const bool is_heard : {true, false}) {
    Restoring rig;
    const auto backup = rig.backup();
    rig.world.run_for(5s);
    const Second cut_at = rig.now();
    for (auto& [name, probe] : rig.probes) probe.cut = probe.site > 0;
    rig.world.run_for(40s);
    rig.lose_etcd_and_power();
    for (auto& [name, server] : rig.servers) server.disk = backup->clone();
    for (auto& [name, probe] : rig.probes) probe.cut &= !is_heard;
    rig.start_all();
    or_throw(rig.order(order::Recover{}));
    for (auto& [name, probe] : rig.probes) probe.cut = false;
    rig.world.run_for(15s);
    const results::Answer answer = rig.ask("c1", {.start = cut_at + 1,
                                                  .end = cut_at + 41,
                                                  .src_site = "s1",
                                                  .dst_site = "s2",
                                                  .segment = match::Segment::wan,
                                                  .state = results::State::final});
    EXPECT_EQ(answer.rows.size(), 40U) << is_heard;
    EXPECT_THAT(answer.unavailable, testing::IsEmpty());
    EXPECT_GT(rig.status("c1").oldest_unfinished.value_or(rig.now()), rig.now() - 6);
  }
}

/// A second folder, or one whose disk refused the mark, looks like one that was put back.
TEST(RestoredDisk, CannotTellSpoolsThatWereNeverSentFromCopiesOfSpoolsThatWere) {
  std::array<std::vector<results::Row>, 2> rows;
  for (const bool were_sent : {false, true}) {
    Restoring rig;
    const auto backup = rig.backup();
    rig.world.run_for(5s);
    const Second cut_at = rig.now();
    for (auto& [name, probe] : rig.probes) probe.cut = true;
    rig.world.run_for(20s);
    for (auto& [name, probe] : rig.probes) probe.live = false;
    const std::map<std::string, Rig::Probe> folders = rig.probes;
    for (auto& [name, probe] : rig.probes) probe.cut = !were_sent;
    EXPECT_EQ(rig.await_final("c1", cut_at + 2, cut_at + 12, 10s).empty(), were_sent);
    rig.lose_etcd_and_power();
    for (auto& [name, server] : rig.servers) server.disk = backup->clone();
    for (auto& [name, probe] : rig.probes) {
      EXPECT_EQ(probe.pin.sent_until > folders.at(name).pin.sent_until, were_sent);
      if (were_sent) probe = folders.at(name);
      probe.cut = false;
    }
    rig.start_all();
    or_throw(rig.order(order::Recover{}));
    EXPECT_EQ(rig.await_final("c1", cut_at + 2, cut_at + 12, 20s), "");
    rows.at(were_sent ? 1 : 0) = rig.paths("c1", cut_at + 2, cut_at + 12).rows;
  }
  EXPECT_TRUE(rows[0] == rows[1]);
}

TEST(EmptyDisks, AClusterFoundedOnAnOlderFileKeepsANewerSitesSpool) {
  EXPECT_EQ(rows_spooled_for_a_newer_site(false, 70s), 15U);
}

TEST(EmptyDisks, TodaysFileThatIsAppliedBeforeRecoverKeepsANewerSitesSpool) {
  EXPECT_EQ(rows_spooled_for_a_newer_site(false, 3s, true), 15U);
}

TEST(EmptyDisks, TakeTheSpoolsOfAnotherClustersProbesOnlyAfterRecover) {
  Rig rig(1, 3, 2);
  rig.all_follow_file(5, network_text(2));
  const Second begin = rig.now() + 2;
  rig.all_go_live();
  for (auto& [name, probe] : rig.probes) probe.pin = {77, first_slot_of(rig_start)};
  rig.world.run_for(90s);
  EXPECT_EQ(rig.status("c1").collectors.front().batches_saved, 0U);
  EXPECT_THAT(rig.status("c1").problems, Contains(HasSubstr("(s0-e, s0-h, s1-e, s1-h); to take them over, run")));
  EXPECT_THAT(rig.paths("c1", rig_start - 20, rig_start).unavailable, Contains(HasSubstr("before this one")));
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("taken over"));
  EXPECT_EQ(rig.await_final("c1", begin, begin + 90, 20s), "");
}

/// The folder last reported to a trial cluster, before this one was founded.
TEST(OldFolder, ThatIsTakenOverCostsNoSiteOrVersionThatWasAddedSince) {
  Restoring rig;
  or_throw(rig.order(order::Apply{"four.toml", network_text(4)}));
  rig.sites = 4;
  for (const char* name : {"s3-e", "s3-h"}) rig.probes[name] = {3, name[3] == 'e'};
  for (const char* name : {"s3-e", "s3-h"}) rig.go_live(name);
  rig.all_follow_file(2, network_text(4));
  const Second added = rig.now() + 8;
  rig.world.run_for(30s);
  rig.probes["s1-h"].cut = true;
  rig.probes["s0-e"].pin = {77, first_slot_of(rig_start - 60)};
  rig.world.run_for(5s);
  EXPECT_EQ(or_throw(rig.order(order::Recover{.network = network_text(4)})).find("file was lost"), std::string::npos);
  rig.probes["s1-h"].cut = false;
  EXPECT_EQ(rig.await_final("c1", added, rig.now() + 5, 20s), "");
  EXPECT_EQ(rig.servers["c1"].collector->history().size(), 2U);
  EXPECT_THAT(rig.status("c1").problems, testing::IsEmpty());
}

TEST(NewFolder, WhoseFirstReportWaitsForItsDiskHasHadNothingAcknowledged) {
  Rig rig(1, 3, 2);
  for (const char* name : {"s0-e", "s0-h", "s1-e"}) rig.go_live(name);
  rig.world.run_for(12s);
  const uint64_t origin = rig.world.now() / 1ms;
  const Slot began = slot_at(origin * 1ms);
  for (Nanos after{}; after < 30s; after += 500ms) {
    rig.world.schedule(after, [&rig, origin, began] {
      const batch::ProbeStatus status{
          .unacknowledged_batches = static_cast<uint64_t>(slot_at(rig.world.now()) - began + 1),
          .oldest_unacknowledged = began,
          .origin = origin};
      const Rig::Server& server = rig.servers["c1"];
      server.host->post([&server, origin, status] { server.collector->hear(config::id_of("s1-h"), origin, status); });
    });
  }
  rig.world.run_for(2s);
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), Not(HasSubstr("are gone")));
}

TEST(RestoredDisk, NamesNothingThatWasMeasuredBetweenAnOldPauseAndTheBackup) {
  const Second hour = rig_start / 3600 * 3600 - 10 * 3600;
  const Second after_pause = hour + 3 * 3600;
  Restoring rig([&](Rig& fresh) {
    for (const Second begin : {hour, after_pause}) {
      for (const auto& [name, probe] : fresh.probes) fresh.replay(name, begin, begin + 10);
      fresh.world.run_for(10s);
    }
  });
  const auto backup = rig.backup();
  rig.world.run_for(10s);
  rig.lose_etcd_and_power();
  for (auto& [name, server] : rig.servers) server.disk = backup->clone();
  rig.start_all();
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
  rig.world.run_for(2s);
  EXPECT_THAT(rig.paths("c1", after_pause + 2, after_pause + 6).unavailable, testing::IsEmpty());
}

}  // namespace
}  // namespace sojourn::cluster
