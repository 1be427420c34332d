#include "cluster/backup/backup.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <ranges>

#include "cluster/rig_test.h"
#include "fakes/fixture.h"
#include "store/archive/history.h"

namespace sojourn::cluster {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

struct Saved : Rig {
  explicit Saved(int collectors = 3, uint64_t seed = 1) : Rig(seed, collectors, 3) {
    all_go_live();
    world.run_for(10s);
  }

  /// Each answer takes simulated time, so the cluster works on meanwhile.
  Result<BackupSummary> save(bool rereads = false, int answers = INT_MAX) {
    const auto ask = [&](const Orders& orders) {
      std::optional<Replies> replies;
      give_orders(admin, admin, orders, [&](Replies given) { replies = std::move(given); });
      world.run_until([&] { return replies.has_value(); }, 5min);
      for (Result<std::string>& reply : replies.value()) {
        if (--answers < 0) reply = fail("the link is down");
      }
      return *replies;
    };
    return back_up(folder, std::vector<Member>{{"c2", {"host", 1}}}, ask, rereads);
  }

  /// Every disk goes, and then the first `restored` collectors get the backup.
  void lose_all(size_t restored, bool with_etcd) {
    for (const auto& [name, server] : servers) crash(name, true);
    if (with_etcd) world.etcd().entries.clear();
    world.run_for(5s);
    for (size_t count = 0; auto& [name, server] : servers) {
      fit_new_disk(name);
      if (count++ < restored) warnings = or_throw(restore(folder, *server.disk)).warnings;
      start(name);
    }
  }

  std::vector<results::Row> final_rows(results::RowKind kind, Second end, uint32_t step = 1) {
    return ask("c1", {.kind = kind,
                      .start = rig_start,
                      .end = end,
                      .step = step,
                      .state = results::State::final,
                      .limit = 1'000'000})
        .rows;
  }

  /// Expires all that may go at one collector.
  void expire_at(const std::string& name, config::Retention retention = {.disk_cap_bytes = 1}) {
    crash(name, false);
    auto archive = or_throw(store::Archive::open(*servers[name].disk));
    for (int call = 0; call < 10; ++call) or_throw(archive->maintain(std::chrono::seconds(call), retention));
    archive.reset();
    start(name);
  }

  void expire_seconds() {
    for (const auto& [name, server] : servers) expire_at(name, {.flow_seconds = 1s});
    ASSERT_TRUE(await_settled(30s));
  }

  std::string first_file(std::string_view kind) {
    const auto files = or_throw(folder.list("results/"));
    const auto found =
        std::ranges::find_if(files, [&](const FileInfo& file) { return file.name.find(kind) != std::string::npos; });
    return files.at(found - files.begin()).name;
  }

  void flip_a_bit(const std::string& name) {
    const auto file = or_throw(folder.open(name));
    Bytes bytes = or_throw(file->read(0, file->size()));
    bytes[bytes.size() / 3] ^= 1;
    or_throw(or_throw(folder.create(name))->append(bytes));
  }

  void expect_to_measure(const testing::Matcher<std::vector<std::string>>& problems = IsEmpty()) {
    EXPECT_TRUE(await_settled(20s));
    const Second from = now() + 22;
    EXPECT_EQ(await_final("c1", from, from + 2, 40s), "");
    EXPECT_THAT(status("c1").problems, problems);
  }

  fakes::FakeDisk folder;
  fakes::Host& admin = world.boot({Role::admin, "backup"});
  std::vector<std::string> warnings;
};

struct Loss {
  int collectors;
  size_t restored;
  bool with_etcd;
};

class WholeCluster : public testing::TestWithParam<Loss> {};
INSTANTIATE_TEST_SUITE_P(Losses, WholeCluster,
                         testing::Values(Loss{3, 3, true}, Loss{3, 3, false}, Loss{4, 1, true}, Loss{4, 1, false}));

TEST_P(WholeCluster, ComesBackWithEveryRowAndSettingOfItsBackup) {
  Saved rig(GetParam().collectors);
  ASSERT_TRUE(rig.order(order::Apply{"next.toml", network_text(3) + "# the second version\n"}));
  const Second end = rig.now() - 4;
  const auto paths = rig.final_rows(results::RowKind::path, end);
  const auto flows = rig.final_rows(results::RowKind::flow, end);
  ASSERT_GT(flows.size(), 100U);
  ASSERT_TRUE(rig.save());
  rig.world.run_for(10s);
  const results::Query stream{.start = rig_start, .end = latest_slot, .limit = 1'000'000, .after = results::Heights()};
  results::Query follower = stream;
  follower.after = rig.ask("c1", stream).heights;
  const Second lost_at = rig.now();

  rig.lose_all(GetParam().restored, GetParam().with_etcd);
  EXPECT_THAT(rig.warnings, IsEmpty());
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
  rig.expect_to_measure();
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, end) == paths);
  EXPECT_TRUE(rig.final_rows(results::RowKind::flow, end) == flows);
  EXPECT_THAT(rig.paths("c1", lost_at - 5, lost_at).unavailable, Contains(HasSubstr("has lost the results")));
  EXPECT_THAT(rig.paths("c1", rig_start - 7200, end).unavailable, IsEmpty()) << "nothing was lost before it began";
  EXPECT_EQ(rig.status("c1").network_version, 2U);
  // A follower from before the loss misses none of the new rows.
  const auto is_new = [&](const results::Row& row) { return row.time >= lost_at && row.time < rig.now() - 5; };
  const auto followed = rig.ask("c1", follower).rows;
  const auto all = rig.ask("c1", stream).rows;
  EXPECT_EQ(std::ranges::count_if(followed, is_new), std::ranges::count_if(all, is_new));
  EXPECT_TRUE(rig.save()) << "the same folder serves on";
}

TEST(Backup, CopiesOnlyWhatIsNewAndKeepsPacksAndRollUps) {
  Saved rig(2);
  rig.world.run_for(290s);
  const uint64_t first = or_throw(rig.save()).bytes_copied;
  EXPECT_THAT(or_throw(rig.folder.list("")), Contains(testing::Field(&FileInfo::name, HasSubstr("/minutes_"))));
  const auto minutes = rig.final_rows(results::RowKind::path, rig_start + 240, 60);
  rig.world.run_for(3s);
  EXPECT_LT(or_throw(rig.save()).bytes_copied, first / 20);
  rig.folder.crash(rig.world.random());
  rig.lose_all(2, true);
  EXPECT_THAT(rig.warnings, IsEmpty());
  ASSERT_TRUE(rig.order(order::Recover{}));
  ASSERT_TRUE(rig.await_settled(20s));
  EXPECT_EQ(minutes.size(), 4U * 6 * 4);
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, rig_start + 240, 60) == minutes);
}

TEST(Backup, AsksForManyPiecesAtOnceUnlessTheyComeSlowly) {
  Saved rig(1);
  const auto time_to_give = [&](size_t count, Nanos delay) {
    rig.world.link("backup", "c1").delay = rig.world.link("c1", "backup").delay = delay;
    const Nanos began = rig.world.now();
    Replies replies;
    give_orders(rig.admin, rig.admin, Orders(count, {Member{"c1", {"host", 1}}, FetchHistory{}}),
                [&](Replies given) { replies = std::move(given); });
    rig.world.run_until([&] { return !replies.empty(); }, 5min);
    EXPECT_EQ(std::ranges::count_if(replies, [](const auto& reply) { return reply.has_value(); }), count);
    return rig.world.now() - began;
  };
  EXPECT_LT(time_to_give(48, 35ms), 6 * time_to_give(1, 35ms));
  EXPECT_GT(time_to_give(4, 1600ms), 3 * time_to_give(1, 1600ms));
}

TEST(Backup, GoesOnWithACollectorDownAndResumesAfterAnInterruption) {
  Saved rig;
  rig.crash("c1", false);
  EXPECT_THAT(rig.save(false, 4).error().message, HasSubstr("the link is down"));
  fakes::FakeDisk unfinished;
  EXPECT_THAT(or_throw(restore(rig.folder, unfinished)).warnings, Contains(HasSubstr("never finished")));
  ASSERT_TRUE(rig.save());
  fakes::FakeDisk whole;
  EXPECT_THAT(or_throw(restore(rig.folder, whole)).warnings, IsEmpty());
}

TEST(Backup, DamageIsNamedByARestoreAndMendedByARereading) {
  Saved rig;
  ASSERT_TRUE(rig.save());
  const FileInfo page = or_throw(rig.folder.list("results/")).front();
  Bytes bytes = or_throw(or_throw(rig.folder.open(page.name))->read(0, page.size));
  bytes[bytes.size() / 2] ^= 1;
  or_throw(or_throw(rig.folder.create(page.name))->append(bytes));
  fakes::FakeDisk damaged;
  EXPECT_THAT(or_throw(restore(rig.folder, damaged)).warnings, Contains(HasSubstr("damaged")));
  ASSERT_TRUE(rig.save(true));
  fakes::FakeDisk mended;
  EXPECT_THAT(or_throw(restore(rig.folder, mended)).warnings, IsEmpty());
}

TEST(Backup, RefusesFoldersThatAreNotItsOwn) {
  Saved rig;
  fakes::FakeDisk empty;
  EXPECT_THAT(restore(rig.folder, empty).error().message, HasSubstr("holds no backup"));
  or_throw(rig.folder.create("thesis.txt"));
  EXPECT_THAT(rig.save().error().message, HasSubstr("thesis.txt"));
  or_throw(rig.folder.remove("thesis.txt"));
  ASSERT_TRUE(rig.save());
  EXPECT_THAT(restore(rig.folder, *rig.servers["c1"].disk).error().message, HasSubstr("only into an empty one"));
  rig.lose_all(0, true);
  rig.world.run_for(5s);
  EXPECT_THAT(rig.save().error().message, HasSubstr("another cluster's backup"));
}

TEST(Backup, NoCollectorStartsOnHalfARestoreAndASecondTryFinishesIt) {
  Saved rig;
  ASSERT_TRUE(rig.save());
  rig.crash("c1", false);
  rig.fit_new_disk("c1");
  fakes::FakeDisk& disk = *rig.servers["c1"].disk;
  disk.set_capacity(rig.folder.used_bytes() / 2);
  ASSERT_FALSE(restore(rig.folder, disk));
  disk.set_capacity(uint64_t{1} << 40);
  EXPECT_THAT([&] { rig.start("c1"); }, testing::ThrowsMessage<std::runtime_error>(HasSubstr("sojourn restore")));
  ASSERT_TRUE(restore(rig.folder, disk));
  rig.start("c1");
  rig.expect_to_measure();
}

TEST(Restore, ASecondOneFromTheSameBackupUsesNoHeightOrVersionAgain) {
  Saved rig;
  ASSERT_TRUE(rig.save());
  results::Query follower{.start = rig_start, .end = latest_slot, .limit = 1'000'000, .after = results::Heights()};
  std::set<uint64_t> versions{1};
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(rig.order(order::Apply{"next.toml", network_text(3) + fmt::format("# {}\n", round)}));
    EXPECT_TRUE(versions.insert(rig.status("c1").network_version).second);
    follower.after = rig.ask("c1", follower).heights;
    const Second lost_at = rig.now();
    rig.lose_all(3, true);
    ASSERT_TRUE(rig.order(order::Recover{}));
    rig.expect_to_measure();
    const auto is_new = [&, end = rig.now() - 3](const results::Row& row) {
      return row.time >= lost_at && row.time < end;
    };
    const auto all = std::ranges::count_if(rig.final_rows(results::RowKind::path, rig.now()), is_new);
    EXPECT_GT(all, 0);
    EXPECT_EQ(std::ranges::count_if(rig.ask("c1", follower).rows, is_new), all) << round;
  }
}

TEST(Restore, ASiteThatTheBackupLacksIsNamedAndFollowedAndNoOldDiskTakesItAway) {
  Saved rig;
  ASSERT_TRUE(rig.save());
  const auto add_site = [&] {
    ASSERT_TRUE(rig.order(order::Apply{"four.toml", network_text(4)}));
    rig.sites = 4;
    rig.probes["s3-e"] = {3, true};
    rig.probes["s3-h"] = {3, false};
    for (const char* name : {"s3-e", "s3-h"}) rig.go_live(name);
  };
  for (int order = 0; order < 4; ++order)
    ASSERT_TRUE(rig.order(order::Apply{"next.toml", network_text(3) + fmt::format("# {}\n", order)}));
  add_site();
  rig.world.run_for(3s);
  rig.all_follow_file(6, network_text(4));
  rig.world.run_for(37s);
  const results::Query path{.start = rig.now() - 20, .end = rig.now() - 10, .src_site = "s3", .dst_site = "s0"};
  const auto rows = rig.ask("c1", path).rows;
  ASSERT_EQ(rows.size(), 40U);
  results::Query follower{.start = rig_start, .end = latest_slot, .limit = 1'000'000, .after = results::Heights()};
  follower.after = rig.ask("c1", follower).heights;
  auto old_disk = rig.servers["c3"].disk->clone();

  for (const char* name : {"s3-e", "s3-h"}) rig.probes[name].live = false;
  rig.sites = 3;
  rig.lose_all(3, true);
  ASSERT_TRUE(rig.order(order::Recover{.accepts_network = true}));
  rig.all_follow_file(rig.status("c1").network_version, network_text(3));
  rig.world.run_for(40s);
  results::Query until_applied{.start = rig.now() - 5, .end = rig.now(), .src_site = "s3", .dst_site = "s0"};
  add_site();
  rig.all_follow_file(rig.status("c1").network_version, network_text(4));
  rig.expect_to_measure();
  EXPECT_THAT(rig.ask("c1", until_applied).unavailable, Contains(HasSubstr("has lost the results")));
  until_applied.src_site = "s1";
  EXPECT_THAT(rig.ask("c1", until_applied).unavailable, IsEmpty());
  EXPECT_THAT(rig.ask("c1", path).unavailable, Contains(HasSubstr("has lost the results")));
  EXPECT_THAT(rig.ask("c1", follower).rows, Contains(testing::Field(&results::Row::src_site, "s3")));

  const uint64_t version = rig.status("c1").network_version;
  rig.crash("c3", false);
  rig.servers["c3"].disk = std::move(old_disk);
  rig.start("c3");
  rig.expect_to_measure();
  EXPECT_EQ(rig.status("c3").network_version, version);
  EXPECT_TRUE(rig.ask("c1", path).rows == rows);
}

/// What is named for seconds that were measured after a restore, once `later` has run.
std::vector<std::string> named_after_a_restore(const std::function<void(Saved&)>& later) {
  Saved rig;
  EXPECT_TRUE(rig.save());
  rig.world.run_for(10s);
  rig.lose_all(3, true);
  EXPECT_TRUE(rig.order(order::Recover{}));
  rig.world.run_for(60s);
  const results::Query measured{.start = rig.now() - 10, .end = rig.now() - 5};
  later(rig);
  rig.world.run_for(20s);
  const results::Answer answer = rig.ask("c1", measured);
  EXPECT_FALSE(answer.rows.empty());
  return texts_of(answer.unavailable);
}

TEST(Restore, NamesNoMeasuredTimeOnceItsVersionIsForgotten) {
  const auto apply_many = [](Saved& rig) {
    for (size_t number = 0; number < most_revisions + 2; ++number) {
      EXPECT_TRUE(rig.order(order::Apply{"next.toml", network_text(3) + fmt::format("# {}\n", number)}));
      rig.world.run_for(1s);
    }
  };
  EXPECT_THAT(named_after_a_restore(apply_many), IsEmpty());
}

/// Adds a site whose probes' folders began so long ago.
std::function<void(Saved&)> adding_a_site(Nanos edge_age, Nanos handoff_age) {
  return [=](Saved& rig) {
    EXPECT_TRUE(rig.order(order::Apply{"four.toml", network_text(4)}));
    rig.sites = 4;
    for (const auto& [name, age] : {std::pair("s3-e", edge_age), std::pair("s3-h", handoff_age)}) {
      const uint64_t origin = (rig.world.now() - age) / 1ms;
      rig.probes[name] = {3, name[3] == 'e', origin - 1, origin, rig.world.now() - age};
      rig.go_live(name);
    }
  };
}

TEST(Restore, ANewSiteHasLostNothingWheneverItsProbesBegan) {
  EXPECT_THAT(named_after_a_restore(adding_a_site(0s, 30s)), IsEmpty());
  EXPECT_THAT(named_after_a_restore(adding_a_site(0s, 75s)), IsEmpty());
}

TEST(Restore, ANewSiteThatIsNotYetHeardHasLostNothing) {
  const auto add_site = [](Saved& rig) { EXPECT_TRUE(rig.order(order::Apply{"four.toml", network_text(4)})); };
  EXPECT_THAT(named_after_a_restore(add_site), IsEmpty());
}

TEST(Restore, SecondsThatWaitedForADeadProbeAreNotTakenForNoTraffic) {
  for (const bool has_backup : {true, false}) {
    Saved rig;
    rig.probes["s1-h"].live = false;
    const Second died = rig.now();
    rig.world.run_for(45s);
    ASSERT_TRUE(rig.save());
    rig.lose_all(has_backup ? 3 : 0, false);
    SCOPED_TRACE(or_throw(rig.order(order::Recover{})));
    ASSERT_TRUE(rig.order(order::Retire{"s1-h"}));
    rig.world.run_for(20s);
    for (const auto& [near, far] : {std::pair("s0", "s1"), std::pair("s1", "s0")}) {
      const results::Answer answer = rig.ask(
          "c1",
          {.start = died + 10, .end = died + 20, .src_site = near, .dst_site = far, .segment = match::Segment::wan});
      EXPECT_TRUE(answer.rows.size() == 10 || !answer.unavailable.empty()) << near << has_backup;
    }
  }
}

/// Of seconds that were final before every disk and etcd were lost, with no backup.
results::Answer after_losing_everything() {
  Saved rig;
  for (auto& [name, probe] : rig.probes) probe.origin = probe.incarnation = (probe.started = rig.world.now()) / 1ms;
  rig.world.run_for(40s);
  rig.lose_all(0, true);
  rig.world.run_for(5s);
  or_throw(rig.order(order::Recover{}));
  rig.world.run_for(20s);
  return rig.ask("c1", {.start = rig_start + 20, .end = rig_start + 30, .src_site = "s0", .dst_site = "s1"});
}

TEST(Restore, WithNoBackupEarlierTimeIsNotTakenForNoTraffic) {
  const results::Answer answer = after_losing_everything();
  EXPECT_TRUE(!answer.rows.empty() || !answer.unavailable.empty());
}

TEST(Restore, WithNoBackupEarlierTimeIsNamedAndGetsNoNewRows) {
  const results::Answer answer = after_losing_everything();
  EXPECT_THAT(answer.rows, IsEmpty());
  EXPECT_THAT(answer.unavailable, testing::Not(IsEmpty()));
}

/// The later file has another site, and names the carriers.
TEST(Restore, WhatWasSpooledUnderALaterFileIsJudgedByIt) {
  for (const bool are_heard : {true, false}) {
    SCOPED_TRACE(are_heard);
    Saved rig;
    ASSERT_TRUE(rig.save());
    const std::string text =
        boost::replace_all_copy(network_text(4), "\"handoff\"\n", "\"handoff\"\ncarrier = \"Red\"\n");
    ASSERT_TRUE(rig.order(order::Apply{"four.toml", text}));
    rig.world.run_for(3s);
    rig.sites = 4;
    rig.probes["s3-e"] = {3, true};
    rig.probes["s3-h"] = {3, false};
    for (const char* name : {"s3-e", "s3-h"}) rig.go_live(name);
    rig.all_follow_file(2, text);
    rig.world.run_for(20s);
    for (auto& [name, probe] : rig.probes) probe.cut = true;
    const Second cut_at = rig.now();
    rig.world.run_for(30s);
    rig.lose_all(3, true);
    for (auto& [name, probe] : rig.probes) probe.cut = !are_heard;
    if (are_heard) {
      EXPECT_THAT(rig.order(order::Recover{}).error().message, HasSubstr("--config"));
    }
    EXPECT_THAT(or_throw(rig.order(order::Recover{.network = text})), HasSubstr("the one given is in force"));
    for (auto& [name, probe] : rig.probes) probe.cut = false;
    rig.world.run_for(20s);
    if (!are_heard) {
      ASSERT_TRUE(rig.order(order::Recover{.network = text}));
    }
    const std::vector<results::Row> rows = rig.paths("c1", cut_at + 25, cut_at + 30).rows;
    EXPECT_EQ(rows.size(), 5U * 12);
    for (const results::Row& row : rows)
      EXPECT_EQ(std::tuple(row.state, row.carrier, row.unknown), std::tuple(results::State::final, "Red", 0U));
    if (are_heard) {
      EXPECT_EQ(rig.fault_in("c1", cut_at + 5, cut_at + 40), "");
    }
    EXPECT_GT(rig.status("c1").network_version, 2U);
  }
}

std::string with_a_moved_subnet() {
  return boost::replace_all_copy(network_text(3), R"("10.2.0.0/16")", R"("10.2.0.0/16", "10.1.7.0/24")");
}

/// On the lane whose probes had come only to version 2 of 3, which had other addresses.
uint64_t lost_under_an_outdated_version(bool are_heard) {
  Saved rig;
  or_throw(rig.save());
  for (auto& [name, probe] : rig.probes) {
    name.starts_with("s2") ? rig.follow_file(name, 3, network_text(3))
                           : rig.follow_file(name, 2, with_a_moved_subnet());
    probe.cut = true;
  }
  const Second cut_at = rig.now();
  rig.world.run_for(30s);
  rig.lose_all(3, true);
  const order::Recover recover{.network = network_text(3) + "# version 3\n"};
  if (!are_heard) or_throw(rig.order(recover));
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  or_throw(rig.order(recover));
  rig.world.run_for(20s);
  uint64_t lost = 0;
  uint64_t delivered = 0;
  for (const results::Row& row : rig.paths("c1", cut_at + 25, cut_at + 30).rows) {
    if (row.src_site == "s2" || row.dst_site == "s2") continue;
    lost += row.lost;
    delivered += row.delivered;
  }
  EXPECT_GT(delivered, 0);
  return lost;
}

TEST(Restore, NoOtherLostVersionPassesForTheGivenFile) { EXPECT_EQ(lost_under_an_outdated_version(true), 0); }

TEST(Restore, NoOtherLostVersionPassesForTheGivenFileThoughNoProbeIsHeard) {
  EXPECT_EQ(lost_under_an_outdated_version(false), 0);
}

TEST(Restore, AStaleFileThatRecoverIsGivenVouchesForNoSiteWithOtherProbes) {
  Saved rig;
  ASSERT_TRUE(rig.save());
  for (auto& [name, probe] : rig.probes) {
    rig.follow_file(name, 3, network_text(3));
    probe.roster += probe.site == 1 ? 1 : 0;
    probe.cut = true;
  }
  const Second cut_at = rig.now();
  rig.world.run_for(10s);
  rig.lose_all(3, true);
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  ASSERT_FALSE(rig.order(order::Recover{.network = network_text(3)}));
  ASSERT_TRUE(rig.order(order::Recover{.network = network_text(3), .accepts_network = true}));
  rig.world.run_for(10s);
  std::map<bool, uint64_t> lost;
  for (const results::Row& row : rig.paths("c1", cut_at + 2, cut_at + 10).rows) lost[row.dst_site == "s1"] += row.lost;
  EXPECT_EQ(lost.at(true), 0U);
  EXPECT_GT(lost.at(false), 0U);
}

TEST(Restore, RefusesAFileInWhichOneProbeHasAnotherCarrier) {
  const auto on_carrier = [](const std::string& name) {
    return boost::replace_first_copy(network_text(3), "\"handoff\"\n", "\"handoff\"\ncarrier = \"" + name + "\"\n");
  };
  Saved rig;
  ASSERT_TRUE(rig.save());
  rig.all_follow_file(2, on_carrier("Blue"));
  rig.lose_all(3, true);
  const Result<std::string> refusal = rig.order(order::Recover{.network = on_carrier("Red")});
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, HasSubstr("probe s0-"));
  EXPECT_TRUE(rig.order(order::Recover{.network = on_carrier("Blue")}));
}

TEST(Restore, ProbesThatComeLateWithALostFileKeepTheirSpoolsUntilItIsGiven) {
  Saved rig;
  ASSERT_TRUE(rig.save());
  rig.all_follow_file(3, with_a_moved_subnet());
  for (auto& [name, probe] : rig.probes) probe.cut = true;
  const Second cut_at = rig.now();
  rig.lose_all(3, true);
  ASSERT_TRUE(rig.order(order::Recover{.network = network_text(3)}));
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  rig.world.run_for(20s);
  EXPECT_THAT(rig.paths("c1", cut_at + 1, rig.now()).rows, IsEmpty());
  EXPECT_THAT(rig.status("c1").problems, Contains(HasSubstr("follow a lost network file")));
  EXPECT_THAT(rig.order(order::Recover{.network = network_text(3)}).error().message, HasSubstr("--accept-config"));
  ASSERT_TRUE(rig.order(order::Recover{.network = with_a_moved_subnet()}));
  EXPECT_EQ(rig.await_final("c1", cut_at + 4, rig.now(), 20s), "");
  EXPECT_GT(rig.status("c1").network_version, 3U);
  EXPECT_THAT(rig.status("c1").problems, IsEmpty());
}

/// Both clusters have a version 1, and its prefixes differ.
TEST(Restore, AClusterThatWasFoundedAnewTakesNoFileForItsOwnByItsNumber) {
  Saved rig;
  rig.all_follow_file(1, with_a_moved_subnet());
  const Second lost_at = rig.now();
  rig.lose_all(0, true);
  rig.world.run_for(20s);
  EXPECT_THAT(rig.order(order::Recover{}).error().message, HasSubstr("other sites, prefixes or probes"));
  ASSERT_TRUE(rig.order(order::Recover{.accepts_network = true}));
  rig.world.run_for(10s);
  const std::vector<results::Row> rows = rig.paths("c1", lost_at + 5, lost_at + 15).rows;
  EXPECT_EQ(rows.size(), 60U);
  EXPECT_THAT(rows, testing::Each(testing::Field(&results::Row::lost, 0)));
  EXPECT_GT(rig.status("c1").network_version, static_cast<uint64_t>(lost_at));
}

TEST(Restore, ADrillHasEveryRowAndTakesNoProbeOfTheOriginal) {
  Saved rig;
  const Second end = rig.now() - 4;
  const auto paths = rig.final_rows(results::RowKind::path, end);
  ASSERT_TRUE(rig.save());
  for (const auto& [name, server] : rig.servers) rig.crash(name, false);
  const Registry::Entries entries = std::exchange(rig.world.etcd().entries, {});
  std::map<std::string, std::unique_ptr<fakes::FakeDisk>> originals;
  for (auto& [name, server] : rig.servers) {
    originals[name] = std::exchange(server.disk, std::make_unique<fakes::FakeDisk>());
    or_throw(restore(rig.folder, *server.disk, true));
    rig.start(name);
  }
  ASSERT_TRUE(rig.order(order::Recover{}));
  rig.world.run_for(20s);
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, end) == paths);
  EXPECT_THAT(rig.status("c1").problems, Contains(HasSubstr("since this one is a drill")));
  EXPECT_THAT(rig.save().error().message, HasSubstr("another cluster's backup"));

  for (const auto& [name, server] : rig.servers) rig.crash(name, false);
  rig.world.etcd().entries = entries;
  for (auto& [name, server] : rig.servers) {
    server.disk = std::move(originals[name]);
    rig.start(name);
  }
  EXPECT_EQ(rig.await_final("c1", end, rig.now() + 2, 20s), "");
  EXPECT_THAT(rig.status("c1").problems, IsEmpty());
}

TEST(Restore, ARetirementInTheBackupDoesNotCostTheProbesNextSpool) {
  Saved rig;
  rig.probes["s1-h"].cut = true;
  rig.world.run_for(3s);
  ASSERT_TRUE(rig.order(order::Retire{"s1-h"}));
  ASSERT_TRUE(rig.save());
  rig.probes["s1-h"].cut = false;
  rig.world.run_for(5s);
  rig.probes["s1-h"].cut = true;
  const Second from = rig.now() + 25;
  rig.lose_all(3, true);
  ASSERT_TRUE(rig.order(order::Recover{}));
  rig.world.run_for(30s);
  rig.probes["s1-h"].cut = false;
  EXPECT_EQ(rig.await_final("c1", from, from + 5, 30s), "");
}

TEST(Restore, ACollectorKeepsShardsThatAreNotItsOwnUntilTheReplicasHaveWhatTheyWroteOff) {
  for (const char* name : {"c1", "c3"}) {
    Saved rig(5);
    const Second end = rig.now() - 4;
    const auto paths = rig.final_rows(results::RowKind::path, end);
    ASSERT_TRUE(rig.save());
    rig.lose_all(0, false);
    ASSERT_TRUE(rig.order(order::Recover{}));
    ASSERT_TRUE(rig.await_settled(20s));
    rig.crash(name, false);
    rig.fit_new_disk(name);
    ASSERT_TRUE(restore(rig.folder, *rig.servers[name].disk));
    rig.start(name);
    rig.world.run_for(20s);
    EXPECT_TRUE(rig.final_rows(results::RowKind::path, end) == paths) << name;
  }
}

TEST(Backup, OneCollectorsExpirySpreadsNeitherToNewDisksNorToABackup) {
  Saved rig;
  const Second end = rig.now() - 4;
  const auto paths = rig.final_rows(results::RowKind::path, end);
  rig.world.run_for(290s);
  const auto replace_disk = [&](const std::string& name) {
    rig.crash(name, false);
    rig.fit_new_disk(name);
    rig.start(name);
    return rig.await_settled(30s);
  };
  rig.expire_at("c2");
  for (const char* name : {"c1", "c3", "c1"}) ASSERT_TRUE(replace_disk(name));
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, end) == paths);
  EXPECT_THAT(or_throw(rig.save()).warnings, IsEmpty());

  rig.expire_at("c1");
  ASSERT_TRUE(replace_disk("c3"));
  EXPECT_THAT(rig.paths("c3", rig_start, end).unavailable, Contains(HasSubstr("have expired")));
  for (const FileInfo& file : or_throw(rig.folder.list(""))) or_throw(rig.folder.remove(file.name));
  EXPECT_THAT(or_throw(rig.save()).warnings, Contains(HasSubstr("had expired")));
}

TEST(Backup, SurvivesADamagedManifestAndHasBothCopiesWrittenAgain) {
  Saved rig;
  const auto spoil = [&](const std::string& name) { or_throw(or_throw(rig.folder.create(name))->append(Bytes(40))); };
  spoil("manifest.new");
  ASSERT_TRUE(rig.save()) << "a first run that failed is no obstacle";
  spoil("manifest");
  fakes::FakeDisk restored;
  for (int run = 0; run < 2; ++run) EXPECT_THAT(or_throw(restore(rig.folder, restored)).warnings, IsEmpty());
  spoil("manifest.copy");
  EXPECT_THAT(rig.save().error().message, HasSubstr("--reread"));
  ASSERT_TRUE(rig.save(true));
  fakes::FakeDisk mended;
  EXPECT_THAT(or_throw(restore(rig.folder, mended)).warnings, IsEmpty());

  for (const char* name : {"manifest", "manifest.copy"}) spoil(name);
  rig.lose_all(0, true);
  rig.world.run_for(5s);
  EXPECT_THAT(rig.save(true).error().message, HasSubstr("none of its newest blocks"));
}

TEST(Backup, KeepsItsNewerSettingsWhenOnlyAStaleCollectorAnswers) {
  Saved rig;
  rig.isolate("c2", true);
  ASSERT_TRUE(rig.order(order::Apply{"next.toml", network_text(3) + "# the second version\n"}));
  ASSERT_TRUE(rig.save());
  for (const char* name : {"c1", "c3"}) rig.crash(name, false);
  ASSERT_TRUE(rig.save());
  rig.world.heal_all();
  for (const char* name : {"c1", "c3"}) rig.start(name);
  rig.lose_all(3, true);
  ASSERT_TRUE(rig.order(order::Recover{}));
  EXPECT_EQ(rig.status("c1").network_version, 2U);
}

TEST(Restore, WithNoProbeHeardNamesAllSinceTheBackupAndCallsItUnfinished) {
  Saved rig;
  ASSERT_TRUE(rig.save());
  const Second saved_at = rig.now();
  rig.world.run_for(20s);
  for (auto& [name, probe] : rig.probes) probe.cut = true;
  rig.lose_all(3, true);
  const Second recovered_at = rig.now();
  const std::string said = or_throw(rig.order(order::Recover{}));
  rig.world.run_for(5s);
  const auto ends_in = [&](Second second) {
    const std::string period = store::describe_period(SlotRange{saved_at, second});
    return said.find(period.substr(period.find("until"))) != std::string::npos;
  };
  EXPECT_TRUE(std::ranges::any_of(std::views::iota(recovered_at, rig.now() + 60), ends_in)) << said;
  EXPECT_LE(rig.status("c1").oldest_unfinished.value_or(latest_slot), saved_at);
  ASSERT_EQ(rig.status("c1").holdups.size(), 3);
  EXPECT_EQ(rig.status("c1").holdups[0].waiting_for.size(), 4);
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  rig.world.run_for(40s);
  EXPECT_GT(rig.status("c1").oldest_unfinished.value_or(latest_slot), recovered_at);
}

TEST(Restore, IsKnownForOneBesideAnOlderDiskAndWithNoProbeHeard) {
  Saved rig;
  ASSERT_TRUE(rig.order(order::Retire{"s0-e"}));
  rig.world.run_for(2s);
  auto older = rig.servers["c3"].disk->clone();
  ASSERT_TRUE(rig.order(order::Apply{"next.toml", network_text(3) + "# the second version\n"}));
  ASSERT_TRUE(rig.save());
  rig.world.run_for(10s);
  const Second lost_at = rig.now();
  for (auto& [name, probe] : rig.probes) probe.cut = true;
  rig.lose_all(2, true);
  rig.crash("c3", false);
  rig.servers["c3"].disk = std::move(older);
  rig.start("c3");
  rig.world.run_for(3s);
  for (const char* name : {"c1", "c2"}) {
    rig.crash(name, false);
    rig.start(name);
  }
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
  EXPECT_THAT(rig.paths("c1", lost_at - 5, lost_at).unavailable, Contains(HasSubstr("has lost the results")));
  EXPECT_EQ(rig.status("c1").network_version, 2U);
}

TEST(Restore, AFileOfWhichNothingReadsCostsOnlyItself) {
  Saved rig;
  const Second end = rig.now() - 4;
  const size_t rows = rig.final_rows(results::RowKind::path, end).size();
  ASSERT_TRUE(rig.save());
  const std::string page = rig.first_file("/page_");
  rig.folder.set_unreadable(page);
  rig.lose_all(3, true);
  EXPECT_THAT(rig.warnings, Contains(HasSubstr(page)));
  ASSERT_TRUE(rig.order(order::Recover{}));
  rig.expect_to_measure();
  EXPECT_EQ(rig.final_rows(results::RowKind::path, end).size(), rows * 2 / 3);
  EXPECT_THAT(rig.paths("c1", end - 2, end).unavailable, Contains(HasSubstr("has lost the results")));
}

TEST(Backup, GoesOnOnceEveryCopyOfARollUpIsLost) {
  Saved rig(2);
  rig.world.run_for(290s);
  rig.expire_seconds();
  ASSERT_TRUE(rig.save());
  rig.flip_a_bit(rig.first_file("/minutes_"));
  rig.lose_all(2, true);
  EXPECT_THAT(rig.warnings, Contains(HasSubstr("damaged")));
  ASSERT_TRUE(rig.order(order::Recover{}));
  const auto lacks_minutes = HasSubstr("no collector holds some minutes");
  rig.expect_to_measure(testing::ElementsAre(lacks_minutes, lacks_minutes));
  EXPECT_THAT(or_throw(rig.save(true)).warnings, Contains(HasSubstr("no collector has some roll-ups")));

  ASSERT_TRUE(rig.order(order::Apply{"next.toml", network_text(3) + "# the second version\n"}));
  const uint64_t version = rig.status("c1").network_version;
  rig.crash("c1", false);
  EXPECT_FALSE(rig.save()) << "the one that is down may have it";
  rig.start("c1");
  rig.lose_all(2, true);
  ASSERT_TRUE(rig.order(order::Recover{}));
  EXPECT_EQ(rig.status("c1").network_version, version);
}

TEST(Backup, KeepsWhatTheClusterHasExpiredThroughALateRunAndARereading) {
  Saved rig(2);
  rig.world.run_for(290s);
  const results::Query early{.start = rig_start + 10, .end = rig_start + 40, .step = 10};
  const auto rolled_up = rig.ask("c1", early).rows;
  ASSERT_THAT(rolled_up, testing::Not(IsEmpty()));
  const size_t rows = rig.final_rows(results::RowKind::path, rig_start + 240).size();
  ASSERT_TRUE(rig.save());
  rig.world.run_for(500s);
  rig.expire_seconds();
  EXPECT_THAT(or_throw(rig.save()).warnings, Contains(HasSubstr("had expired")));
  rig.flip_a_bit(rig.first_file("/seconds_1_"));
  ASSERT_TRUE(rig.save(true));

  rig.lose_all(2, true);
  ASSERT_TRUE(rig.order(order::Recover{}));
  ASSERT_TRUE(rig.await_settled(30s));
  EXPECT_TRUE(rig.ask("c1", early).rows == rolled_up);
  EXPECT_THAT(rig.ask("c1", early).unavailable, IsEmpty());
  EXPECT_NEAR(rig.final_rows(results::RowKind::path, rig_start + 240).size(), rows, 16);
}

void hand_over(Disk& from, Disk& to) {
  for (const FileInfo& file : or_throw(to.list(""))) or_throw(to.remove(file.name));
  for (const FileInfo& file : or_throw(from.list("")))
    or_throw(or_throw(to.create(file.name))->append(or_throw(or_throw(from.open(file.name))->read(0, file.size))));
}

TEST(Backup, AnOldClusterThatRunsAgainTakesNoRowsFromItsSuccessor) {
  Saved old;
  ASSERT_TRUE(old.save());
  Saved successor;
  hand_over(old.folder, successor.folder);
  successor.lose_all(3, true);
  ASSERT_TRUE(successor.order(order::Recover{}));
  successor.expect_to_measure();
  ASSERT_TRUE(successor.save());

  hand_over(successor.folder, old.folder);
  old.world.run_for(60s);
  const auto refused = old.save();
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("give this one another folder"));
  hand_over(old.folder, successor.folder);
  EXPECT_THAT(or_throw(successor.save()).warnings, IsEmpty());
}

TEST(Backup, ADrillThatRunsOnDoesNotTakeTheFolderOnceTheOriginalHasRebuiltEtcd) {
  Saved real;
  ASSERT_TRUE(real.save());
  Saved drill;
  hand_over(real.folder, drill.folder);
  drill.lose_all(3, true);
  ASSERT_TRUE(drill.order(order::Recover{}));
  real.world.run_for(60s);
  for (const auto& [name, server] : real.servers) real.crash(name, false);
  real.world.etcd().entries.clear();
  for (const auto& [name, server] : real.servers) real.start(name);
  ASSERT_TRUE(real.order(order::Recover{}));
  real.expect_to_measure();
  ASSERT_TRUE(real.save());

  hand_over(real.folder, drill.folder);
  drill.world.run_for(120s);
  const auto refused = drill.save();
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("a folder of its own"));
  EXPECT_THAT(or_throw(drill.folder.list("aside")), IsEmpty());
}

TEST(Backup, TheOriginalTakesItsFolderBackFromADrill) {
  Saved real;
  ASSERT_TRUE(real.save());
  Saved drill;
  hand_over(real.folder, drill.folder);
  for (auto& [name, probe] : drill.probes) probe.cut = true;
  drill.lose_all(3, true);
  ASSERT_TRUE(drill.order(order::Recover{}));
  ASSERT_TRUE(drill.order(order::Apply{"drill.toml", network_text(3) + "# only a drill\n"}));
  ASSERT_TRUE(drill.save());

  hand_over(drill.folder, real.folder);
  real.world.run_for(5s);
  EXPECT_THAT(real.save().error().message, HasSubstr("restored from this one")) << "it may be the one that was lost";
  real.world.run_for(60s);
  const Second end = real.now() - 4;
  const auto paths = real.final_rows(results::RowKind::path, end);
  EXPECT_THAT(or_throw(real.save()).warnings, Contains(HasSubstr("moved to aside-")));
  EXPECT_THAT(or_throw(real.save(true)).warnings, IsEmpty());

  hand_over(real.folder, drill.folder);
  EXPECT_THAT(drill.save().error().message, HasSubstr("a folder of its own"));
  hand_over(drill.folder, real.folder);
  real.lose_all(3, true);
  EXPECT_THAT(real.warnings, IsEmpty());
  ASSERT_TRUE(real.order(order::Recover{}));
  real.expect_to_measure();
  EXPECT_TRUE(real.final_rows(results::RowKind::path, end) == paths);
  EXPECT_EQ(real.status("c1").network_version, 1U);
}

TEST(Backup, TheOriginalTakesItsFolderBackAfterItHasRebuiltEtcd) {
  Saved real;
  ASSERT_TRUE(real.save());
  Saved drill;
  hand_over(real.folder, drill.folder);
  for (auto& [name, probe] : drill.probes) probe.cut = true;
  drill.lose_all(3, true);
  ASSERT_TRUE(drill.order(order::Recover{}));
  ASSERT_TRUE(drill.save());

  hand_over(drill.folder, real.folder);
  real.world.run_for(60s);
  for (const auto& [name, server] : real.servers) real.crash(name, false);
  real.world.etcd().entries.clear();
  for (const auto& [name, server] : real.servers) real.start(name);
  ASSERT_TRUE(real.order(order::Recover{}));
  EXPECT_THAT(or_throw(real.save()).warnings, Contains(HasSubstr("moved to aside-")));
  EXPECT_THAT(or_throw(real.save(true)).warnings, IsEmpty());
}

TEST(Backup, OfAChainWhoseHeightsWereUsedAgainIsNeitherAddedToNorServed) {
  Saved rig;
  std::map<std::string, std::unique_ptr<fakes::FakeDisk>> disks;
  for (const auto& [name, server] : rig.servers) disks[name] = server.disk->clone();
  const Registry::Entries entries = rig.world.etcd().entries;
  Rig::Probe& witness = rig.probes["s2-h"];
  witness.milestone.emplace();
  rig.world.run_for(30s);
  ASSERT_TRUE(rig.save());
  witness.cut = true;
  for (const auto& [name, server] : rig.servers) rig.crash(name, false);
  rig.world.etcd().entries = entries;
  for (auto& [name, server] : rig.servers) {
    server.disk = std::move(disks[name]);
    rig.start(name);
  }
  rig.world.run_for(10s);
  witness.cut = false;
  rig.world.run_for(2s);
  ASSERT_TRUE(rig.order(order::Recover{}));
  rig.expect_to_measure();
  const Second end = rig.now() - 4;
  const auto rows = rig.final_rows(results::RowKind::path, end);
  const auto refused = rig.save();
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("a folder of its own"));

  rig.crash("c1", false);
  rig.fit_new_disk("c1");
  ASSERT_TRUE(restore(rig.folder, *rig.servers["c1"].disk));
  rig.start("c1");
  rig.world.run_for(20s);
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, end) == rows);
}

TEST(Backup, OfAClusterThatWasPutBackAndAwaitsItsConfirmersKeepsTheNewerRows) {
  Saved rig;
  std::map<std::string, std::unique_ptr<fakes::FakeDisk>> disks;
  for (const auto& [name, server] : rig.servers) disks[name] = server.disk->clone();
  const Registry::Entries entries = rig.world.etcd().entries;
  rig.world.run_for(30s);
  const Second end = rig.now() - 4;
  const auto rows = rig.final_rows(results::RowKind::path, end);
  const BackupSummary before = or_throw(rig.save());
  for (auto& [name, probe] : rig.probes) probe.cut = true;
  for (const auto& [name, server] : rig.servers) rig.crash(name, false);
  rig.world.etcd().entries = entries;
  for (auto& [name, server] : rig.servers) {
    server.disk = std::move(disks[name]);
    rig.start(name);
  }
  EXPECT_EQ(or_throw(rig.save()).newest_row, before.newest_row);
  ASSERT_THAT(rig.status("c1").problems, Contains(HasSubstr("waits a moment")));
  rig.lose_all(3, true);
  ASSERT_TRUE(rig.order(order::Recover{}));
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, end) == rows);
}

TEST(Restore, ItsOwnCapWaitsForAnApplyIfTheCollectorsFileHasNone) {
  Saved rig(2);
  const Second end = rig.now() - 4;
  const auto rows = rig.final_rows(results::RowKind::path, end);
  rig.world.run_for(290s);
  ASSERT_TRUE(rig.save());
  const std::string capped = network_text(3) + "[retention]\ndisk_cap_gib = 0.001\n";
  ASSERT_TRUE(rig.order(order::Apply{"capped.toml", capped}));
  rig.world.run_for(300s);
  ASSERT_THAT(rig.final_rows(results::RowKind::path, end), IsEmpty());
  ASSERT_TRUE(rig.save());
  rig.lose_all(2, true);
  ASSERT_TRUE(rig.order(order::Recover{}));
  rig.world.run_for(10s);
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, end) == rows);
  for (const auto& [name, server] : rig.servers) {
    rig.crash(name, true);
    rig.start(name);
  }
  rig.world.run_for(10s);
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, end) == rows) << "after a restart";
  ASSERT_TRUE(rig.order(order::Apply{"capped.toml", capped + "# again\n"}));
  rig.world.run_for(10s);
  EXPECT_THAT(rig.final_rows(results::RowKind::path, end), IsEmpty());
}

TEST(Retention, AClockThatIsPutRightAgesNothing) {
  Saved rig(1);
  ASSERT_TRUE(rig.order(order::Apply{"brief.toml", network_text(3) + "[retention]\nflow_seconds_days = 0.04\n"}));
  const Second end = rig.now() - 4;
  const auto rows = rig.final_rows(results::RowKind::path, end);
  rig.world.run_for(290s);
  for (const Nanos offset : {-24h, 0h}) {
    rig.servers["c1"].host->set_clock_offset(offset);
    rig.world.run_for(10s);
  }
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, end) == rows);
}

TEST(Restore, MinutesOutliveTheWriteOffOfTheirSecondsAndAreCopiedToANewDisk) {
  Saved rig(2);
  rig.world.run_for(290s);
  const auto minutes = rig.final_rows(results::RowKind::path, rig_start + 240, 60);
  ASSERT_TRUE(rig.save());
  or_throw(rig.folder.remove(rig.first_file("/seconds_1_")));
  rig.lose_all(2, true);
  for (int order = 0; order < 2; ++order) {
    ASSERT_TRUE(rig.order(order::Recover{}));
    rig.world.run_for(15s);
  }
  EXPECT_THAT(rig.paths("c1", rig_start + 5, rig_start + 6).unavailable, Contains(HasSubstr("has lost the results")));
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, rig_start + 240, 60) == minutes);
  for (const auto& [name, server] : rig.servers) {
    rig.crash(name, true);
    rig.fit_new_disk(name);
    rig.start(name);
    rig.world.run_for(30s);
  }
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, rig_start + 240, 60) == minutes) << "on new disks";
}

TEST(Restore, ASummaryGivesWhatIsLeftBesideMinutesThatNobodyHas) {
  Saved rig(2);
  rig.world.run_for(300s);
  rig.expire_seconds();
  ASSERT_TRUE(rig.save());
  rig.flip_a_bit(rig.first_file("/minutes_1_"));
  rig.lose_all(2, true);
  ASSERT_TRUE(rig.order(order::Recover{}));
  rig.world.run_for(15s);
  const results::Answer summary = rig.ask("c1", {.start = rig_start, .end = rig_start + 300, .step = 0});
  EXPECT_EQ(std::ranges::count(summary.rows, results::Segment::wan, &results::Row::segment), 6);
  EXPECT_THAT(summary.unavailable, testing::ElementsAre(HasSubstr("has lost the results")));
  EXPECT_THAT(rig.status("c1").problems, Contains(HasSubstr("some minutes or hours of 1 shards")));
}

TEST(Retention, ACollectorWithASmallerDiskPassesOnWhatItHasExpired) {
  Saved rig;
  const Second end = rig.now() - 4;
  const auto rows = rig.final_rows(results::RowKind::path, end);
  rig.world.run_for(290s);
  const results::Query stream{.start = rig_start, .end = end, .limit = 1'000'000, .after = results::Heights()};
  rig.expire_at("c1", {.flow_seconds = 1s});
  ASSERT_TRUE(rig.await_settled(30s));
  rig.world.run_for(2s);
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, end) == rows);
  EXPECT_EQ(rig.ask("c1", stream).rows.size(), rows.size());
  for (const char* name : {"c2", "c3"}) rig.crash(name, false);
  rig.world.run_for(2s);
  EXPECT_THAT(rig.paths("c1", rig_start, end).unavailable, Contains(HasSubstr("expired")));
}

TEST(Retention, ANewcomerDoesNotWaitForTheCollectorThatItReplaces) {
  Saved rig;
  rig.world.run_for(290s);
  rig.expire_seconds();
  rig.crash("c3", true);
  // The dead one keeps its shards until the replicas that stay have caught up.
  rig.crash("c2", true);
  rig.fit_new_disk("c2");
  rig.start("c2");
  rig.start("c4");
  rig.world.run_for(2s);
  const Nanos ordered = rig.world.now();
  or_throw(rig.order(order::ChangeMembers{.add = Member{"c4", {"host", 1}}, .remove = "c3"}));
  EXPECT_LT(rig.world.now() - ordered, 30s);
}

TEST(Retention, ACollectorThatIsCutOffExpiresNothingByItsOldFile) {
  Saved rig;
  const Second end = rig.now() - 4;
  const auto rows = rig.final_rows(results::RowKind::path, end);
  ASSERT_TRUE(rig.order(order::Apply{"brief.toml", network_text(3) + "[retention]\nflow_seconds_days = 0.003\n"}));
  rig.world.run_for(280s);
  ASSERT_TRUE(rig.final_rows(results::RowKind::path, end) == rows);
  for (auto& [name, probe] : rig.probes) probe.live = false;
  rig.isolate("c1", true);
  ASSERT_TRUE(rig.order(order::Apply{"usual.toml", network_text(3)}));
  rig.world.run_for(300s);
  rig.world.heal_all();
  ASSERT_TRUE(rig.await_settled(30s));
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, end) == rows);
}

TEST(Retention, AClockThatIsBehindBringsNoOldCapBack) {
  Saved rig(1);
  const Second end = rig.now() - 4;
  const auto rows = rig.final_rows(results::RowKind::path, end);
  ASSERT_FALSE(rows.empty());
  ASSERT_TRUE(rig.order(order::Apply{"capped.toml", network_text(3) + "[retention]\ndisk_cap_gib = 0.001\n"}));
  rig.world.run_for(30s);
  ASSERT_TRUE(rig.order(order::Apply{"free.toml", network_text(3)}));
  rig.world.run_for(600s);
  for (const Nanos offset : {-620s, 0s}) {
    rig.crash("c1", false);
    rig.start("c1");
    rig.servers["c1"].host->set_clock_offset(offset);
    rig.world.run_for(15s);
  }
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, end) == rows);
}

TEST(Restore, CanBeRepeatedFromABackupThatIsNotWhole) {
  Saved rig;
  ASSERT_TRUE(rig.save());
  rig.flip_a_bit(rig.first_file("page"));
  fakes::FakeDisk disk;
  const std::vector<std::string> warnings = or_throw(restore(rig.folder, disk)).warnings;
  ASSERT_FALSE(warnings.empty());
  EXPECT_EQ(or_throw(restore(rig.folder, disk)).warnings, warnings);
}

TEST(Restore, ADeadProbeThatIsTakenOutOfTheFileHoldsNothingUp) {
  Saved rig;
  ASSERT_TRUE(rig.save());
  rig.probes["s2-e"].cut = rig.probes["s2-h"].cut = true;
  rig.lose_all(3, true);
  ASSERT_TRUE(rig.order(order::Recover{}));
  ASSERT_TRUE(rig.order(order::Apply{"two.toml", network_text(2)}));
  rig.world.run_for(50s);
  EXPECT_GT(rig.status("c1").oldest_unfinished.value_or(rig.now()), rig.now() - 10);
}

TEST(Restore, LegsDoNotWaitForWhatAHubSentToTheLostCluster) {
  Saved rig;
  ASSERT_TRUE(rig.order(
      order::Apply{"hub.toml", boost::replace_first_copy(network_text(3), "prefixes", "via = ['s2']\nprefixes")}));
  rig.world.run_for(5s);
  ASSERT_TRUE(rig.save());
  for (auto& [name, probe] : rig.probes) probe.cut = probe.site != 2;
  rig.world.run_for(40s);
  rig.lose_all(3, true);
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  ASSERT_TRUE(rig.order(order::Recover{}));
  rig.world.run_for(30s);
  EXPECT_GT(rig.status("c1").oldest_unfinished.value_or(rig.now()), rig.now() - 10);
}

TEST(Restore, RetentionCountsFromItForRollUpsThatWereOldWhenCopied) {
  Saved rig(2);
  const Second end = rig.now() + 50;
  rig.world.run_for(600s);
  rig.expire_seconds();
  const auto minutes = rig.final_rows(results::RowKind::path, end, 60);
  ASSERT_THAT(minutes, testing::Not(IsEmpty()));
  ASSERT_TRUE(rig.save());
  rig.lose_all(2, false);
  for (const char* name : {"c1", "c2"}) rig.expire_at(name, {.flow_seconds = 1s, .flow_minutes = 60s});
  ASSERT_TRUE(rig.order(order::Recover{}));
  EXPECT_TRUE(rig.final_rows(results::RowKind::path, end, 60) == minutes);
}

/// It has rows on both sides of a write-off.
TEST(BackupFormat, DISABLED_WriteFixture) {
  Saved rig(2);
  ASSERT_TRUE(rig.save());
  rig.world.run_for(10s);
  rig.lose_all(2, true);
  ASSERT_TRUE(rig.order(order::Recover{}));
  rig.expect_to_measure();
  ASSERT_TRUE(rig.save());
  fakes::save_fixture("backup-v8", rig.folder);
}

class ReleasedBackup : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Fixtures, ReleasedBackup,
                         testing::Values("backup-v1", "backup-v4", "backup-v5", "backup-v5b", "backup-v6", "backup-v7",
                                         "backup-v8"));

TEST_P(ReleasedBackup, IsRestoredAndServesOn) {
  Saved rig(2, 2);
  rig.world.run_for(60s);
  fakes::load_fixture(GetParam(), rig.folder);
  rig.lose_all(2, true);
  EXPECT_THAT(rig.warnings, IsEmpty());
  ASSERT_TRUE(rig.order(order::Recover{}));
  ASSERT_TRUE(rig.await_settled(10s));
  EXPECT_EQ(rig.fault_in("c1", rig_start + 2, rig_start + 6), "");
  EXPECT_THAT(rig.fault_in("c1", rig_start + 12, rig_start + 14), HasSubstr("has lost the results"));
  EXPECT_EQ(rig.fault_in("c1", rig_start + 35, rig_start + 37), "");
  rig.expect_to_measure();
  EXPECT_THAT(or_throw(rig.save(true)).warnings, IsEmpty());
}

}  // namespace
}  // namespace sojourn::cluster
