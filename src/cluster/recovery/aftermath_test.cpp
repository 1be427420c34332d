// What a restored cluster goes on to say and do: of retirements that it has forgotten, and of its hole, long after.
#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "cluster/recovery/floors.h"
#include "cluster/recovery/restoring_test.h"
#include "cluster/recovery/write_off.h"

namespace sojourn::cluster {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

const auto names_a_loss = Contains(HasSubstr("has lost the results"));

results::Query path_query(const char* src, const char* dst, SlotRange seconds, uint32_t step = 1) {
  return {.start = seconds.begin,
          .end = seconds.end,
          .step = step,
          .src_site = src,
          .dst_site = dst,
          .segment = match::Segment::wan,
          .state = results::State::final};
}

void restore_all(Restoring& rig, const fakes::FakeDisk& backup) {
  rig.lose_etcd_and_power();
  for (auto& [name, server] : rig.servers) server.disk = backup.clone();
  rig.start_all();
}

void cut_off_sites_from(Rig& rig, int first) {
  for (auto& [name, probe] : rig.probes) probe.cut = probe.site >= first;
}

void retire_sites_from(Rig& rig, int first) {
  for (const auto& [name, probe] : rig.probes) {
    if (probe.site >= first) or_throw(rig.order(order::Retire{name}));
  }
}

void edit_until_forgotten(Rig& rig) {
  for (size_t edit = 0; edit < most_revisions + 6; ++edit) {
    or_throw(rig.order(order::Apply{"edited.toml", fmt::format("{}# {}\n", network_text(3), edit)}));
    rig.world.run_for(1s);
  }
}

/// Sites s1 and s2 are cut off. The parameter is the first site that is retired.
class ForgottenRetirement : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(OfBothEndsOrOne, ForgottenRetirement, testing::Values(1, 2));

TEST_P(ForgottenRetirement, HasNoFinalSecondJudgedAgainAndCostsNoOtherLaneItsSpool) {
  Restoring rig;
  for (auto& [name, probe] : rig.probes) probe.started = fakes::World::start;  // Or its backlog passes for a replay.
  const auto backup = rig.backup();
  rig.world.run_for(5s);
  const SlotRange away{rig.now() + 1, rig.now() + 41};
  cut_off_sites_from(rig, 1);
  retire_sites_from(rig, GetParam());
  // Seconds with no batch near them are closed only for a reader of rolled-up rows.
  for (int ask = 0; ask < 9; ++ask) {
    std::ignore = rig.ask("c1", {.start = away.begin, .end = away.end, .step = 60});
    rig.world.run_for(5s);
  }
  const results::Query all_final{.start = away.begin, .end = away.end, .state = results::State::final, .limit = 10'000};
  std::set<results::Position> were_final;
  for (const results::Row& row : rig.ask("c1", all_final).rows) were_final.insert(results::position_of(row));
  EXPECT_EQ(rig.ask("c1", path_query("s2", "s1", away)).rows.size() > 30, GetParam() == 1);

  cut_off_sites_from(rig, 0);
  rig.lose_etcd_and_power();
  const SlotRange spooled{rig.now() + 20, rig.now() + 30};
  rig.world.run_for(30s);
  restore_all(rig, *backup);
  cut_off_sites_from(rig, 3);
  or_throw(rig.order(order::Recover{}));
  rig.world.run_for(20s);
  const results::Answer answer = rig.ask("c1", path_query("s2", "s1", away));
  for (const results::Row& row : rig.ask("c1", all_final).rows)
    EXPECT_FALSE(were_final.contains(results::position_of(row))) << row.src_site << " at " << row.time - away.begin;
  if (GetParam() == 1) {
    EXPECT_THAT(answer.unavailable, names_a_loss);
  } else {
    EXPECT_GE(answer.rows.size(), 20U);
  }
  EXPECT_EQ(rig.ask("c1", path_query("s0", "s2", spooled)).rows.size(), 10U);
  EXPECT_GT(rig.status("c1").oldest_unfinished.value_or(rig.now()), rig.now() - 6);
}

TEST(Aftermath, RetirementsThatEndedAfterTheBackupCostNoSpool) {
  Restoring rig;
  cut_off_sites_from(rig, 1);
  retire_sites_from(rig, 1);
  rig.world.run_for(5s);
  const auto backup = rig.backup();
  cut_off_sites_from(rig, 3);
  rig.world.run_for(5s);
  cut_off_sites_from(rig, 1);
  const SlotRange away{rig.now() + 1, rig.now() + 21};
  rig.world.run_for(22s);
  restore_all(rig, *backup);
  cut_off_sites_from(rig, 3);
  or_throw(rig.order(order::Recover{}));
  rig.world.run_for(15s);
  EXPECT_EQ(rig.ask("c1", path_query("s1", "s2", away)).rows.size(), 20U);
}

TEST(Aftermath, ALaneThatWasSilentForTheLongestWaitCountsAsLostUpToThere) {
  constexpr Second hour = 3600;
  constexpr Second end = rig_start + 8 * hour;
  Charter charter{.revisions = {{1, second_of(earliest_slot), network_text(3)}}, .reign = {3, {1}}};
  add_lost_time(charter, SlotRange{rig_start - hour, rig_start}, end, {});
  const auto draw = [&] { return or_throw(NetworkTimeline::draw(charter.revisions, nullptr, {}, 0, charter.lost)); };
  const NetworkTimelinePtr timeline = draw();
  const batch::ProbeStatus at_work{.pin = {1, first_slot_of(end)}};
  const batch::ProbeStatus cut_off{.pin = {1, first_slot_of(rig_start)}};
  std::vector<Claimant> heard;
  for (const config::Probe& probe : timeline->newest()->probes)
    heard.push_back({probe.id, probe.name.starts_with("s0") ? &at_work : &cut_off});
  ASSERT_TRUE(set_floors(charter, *timeline, heard, std::chrono::seconds(end)));
  const RangeSet lost = draw()->below_floors(config::Lane::between(config::id_of("s1"), config::id_of("s2"))).unkept;
  EXPECT_TRUE(lost.contains({rig_start, end - 6 * hour}));
  EXPECT_LT(lost.hull().end, end - 6 * hour + 600);
}

TEST(Aftermath, FullDisksAskProbesToKeepWhatTheyWouldRefuse) {
  Restoring rig;
  const auto last_slot = [&] { return rig.servers["c1"].collector->allowance().last_slot; };
  EXPECT_EQ(last_slot(), std::nullopt);
  const Second full = rig.now();
  for (auto& [name, server] : rig.servers) server.disk->set_capacity(0);
  rig.world.run_for(60s);
  EXPECT_THAT(last_slot(), testing::Optional(testing::AllOf(testing::Gt(first_slot_of(full)),
                                                            testing::Lt(first_slot_of(full + 25)))));
  for (auto& [name, server] : rig.servers) server.disk->set_capacity(uint64_t{1} << 40);
  rig.world.run_for(10s);
  EXPECT_EQ(last_slot(), std::nullopt);
}

TEST(Aftermath, WhatWasSpooledWhileNoCollectorCouldSaveIsMeasured) {
  for (const bool one_survives : {true, false}) {
    Restoring rig;
    const auto backup = rig.backup();
    rig.world.run_for(5s);
    for (const auto& [name, server] : rig.servers) {
      if (name == "c3" && one_survives) continue;
      rig.crash(name, true);
      rig.fit_new_disk(name);
    }
    if (!one_survives) rig.start_all();
    const SlotRange spooled{rig.now() + 20, rig.now() + 30};
    rig.world.run_for(35s);
    if (one_survives) rig.crash("c3", true);
    if (one_survives) rig.start_all();
    restore_all(rig, *backup);
    or_throw(rig.order(order::Recover{}));
    EXPECT_EQ(rig.await_final("c1", spooled.begin, spooled.end, 20s), "") << one_survives;
  }
}

/// These probes lose their folders with the cluster, and are retired or come back with new ones.
class FoldersLostToo : public testing::TestWithParam<bool> {
 protected:
  FoldersLostToo() {
    for (auto& [name, probe] : rig.probes) probe.started = fakes::World::start;
    rig.world.run_for(5s);
  }

  void restore_without(const std::vector<std::string>& names) {
    const bool are_dead = GetParam();
    restore_all(rig, *backup);
    cut_off_sites_from(rig, 3);
    for (const std::string& name : names) {
      rig.probes[name].cut = are_dead;
      rig.probes[name].started = rig.world.now();
      rig.go_live(name);
    }
    or_throw(rig.order(order::Recover{}));
    for (const std::string& name : names) {
      if (are_dead) or_throw(rig.order(order::Retire{name}));
    }
    rig.world.run_for(20s);
    EXPECT_GT(rig.status("c1").oldest_unfinished.value_or(rig.now()), rig.now() - 6);
  }

  Restoring rig;
  std::unique_ptr<fakes::FakeDisk> backup = rig.backup();
};
INSTANTIATE_TEST_SUITE_P(DeadOrNot, FoldersLostToo, testing::Bool());

TEST_P(FoldersLostToo, EdgesCostOnlyTheirOwnSegments) {
  cut_off_sites_from(rig, 0);
  const SlotRange spooled{rig.now() + 20, rig.now() + 30};
  rig.world.run_for(35s);
  restore_without({"s1-e", "s2-e"});
  const auto expect = [&](const char* src, const char* dst, match::Segment segment, bool is_measured) {
    results::Query query = path_query(src, dst, spooled);
    query.segment = segment;
    const results::Answer answer = rig.ask("c1", query);
    SCOPED_TRACE(fmt::format("{} to {}, segment {}", src, dst, static_cast<int>(segment)));
    EXPECT_EQ(answer.rows.size(), is_measured ? 10U : 0U);
    EXPECT_THAT(answer.rows, testing::Each(testing::Field(&results::Row::delivered, testing::Gt(6))));
    EXPECT_EQ(testing::Matches(names_a_loss)(answer.unavailable), !is_measured);
    query.step = 10;
    EXPECT_EQ(rig.ask("c1", query).rows.empty(), !is_measured);
  };
  using enum match::Segment;
  expect("s1", "s0", wan, true);
  expect("s1", "s0", ingress, true);
  expect("s0", "s1", egress, true);
  expect("s1", "s2", wan, true);
  expect("s1", "s0", egress, false);
  expect("s0", "s1", ingress, false);
  expect("s0", "s1", end_to_end, false);
  expect("s2", "s1", end_to_end, false);
}

/// All the others were cut off before they were retired, so none of them can tell of that.
TEST_P(FoldersLostToo, WhatOnlyTheLostFolderKnewToBeFinalIsNotJudgedAgain) {
  for (auto& [name, probe] : rig.probes) probe.cut = name != "s0-h";
  for (const auto& [name, probe] : rig.probes) {
    if (probe.cut) or_throw(rig.order(order::Retire{name}));
  }
  const results::Query query = path_query("s0", "s1", {rig.now() + 10, rig.now() + 20});
  rig.world.run_for(30s);
  ASSERT_THAT(rig.ask("c1", query).rows, testing::SizeIs(10));
  restore_without({"s0-h"});
  EXPECT_THAT(rig.ask("c1", query).rows, IsEmpty());
  EXPECT_THAT(rig.ask("c1", query).unavailable, names_a_loss);
}

/// The operator of one cluster has retired the probes that were cut off from it, and only an edge's folder knew. The
/// other cluster was lost at the very moment of that cut. Its `wan` must be measured, so the first one's is again.
TEST(TwoTruths, AllProbesThatKeptTheirFoldersLostTheClusterOrWereCutOffAndRetired) {
  using Word = std::tuple<batch::Pin, batch::Retirements, size_t>;
  std::array<std::map<std::string, Word>, 2> words;
  for (const bool lives_on : {false, true}) {
    Restoring rig;
    for (auto& [name, probe] : rig.probes) probe.cut = !lives_on || name != "s0-e";
    const Nanos restored_at = rig.world.now() + 30s;
    if (!lives_on) rig.lose_etcd_and_power();
    for (const auto& [name, probe] : rig.probes) {
      if (lives_on && probe.cut) or_throw(rig.order(order::Retire{name}));
    }
    rig.world.run_for(restored_at - rig.world.now());
    rig.probes.erase("s0-e");
    for (const auto& [name, probe] : rig.probes) {
      const auto newest = probe.unacknowledged.rbegin()->first.first;
      words.at(lives_on ? 1 : 0)[name] = {probe.pin, probe.recollection.retirements, newest};
    }
  }
  EXPECT_TRUE(words[0] == words[1]);
}

TEST_P(FoldersLostToo, WhatTwoEdgesMadeFinalByThemselvesIsNotJudgedAgain) {
  for (auto& [name, probe] : rig.probes) probe.cut = !probe.edge;
  results::Query query = path_query("s1", "s0", {rig.now() + 2, rig.now() + 22});
  query.segment = match::Segment::end_to_end;
  rig.world.run_for(35s);
  ASSERT_THAT(rig.ask("c1", query).rows, testing::Not(IsEmpty()));
  restore_without({"s0-e", "s1-e"});
  EXPECT_THAT(rig.ask("c1", query).rows, IsEmpty());
  EXPECT_THAT(rig.ask("c1", query).unavailable, names_a_loss);
}

TEST(Aftermath, AProbeThatWasLateAtTheBackupCostsOnlyTheSumsThatWaitedForIt) {
  Restoring rig;
  rig.probes["s1-e"].cut = true;
  rig.world.run_for(30s);
  const SlotRange period{rig_start + 20, rig_start + 30};
  results::Query query = path_query("s1", "s0", period, 10);
  const std::vector<results::Row> rows = rig.ask("c1", query).rows;
  ASSERT_EQ(rows.size(), 1U);
  const auto backup = rig.backup();
  rig.probes["s1-e"].cut = false;
  rig.world.run_for(10s);
  restore_all(rig, *backup);
  or_throw(rig.order(order::Recover{}));
  rig.world.run_for(10s);
  EXPECT_TRUE(rig.ask("c1", query).rows == rows);
  EXPECT_THAT(rig.ask("c1", query).unavailable, IsEmpty());

  const results::Answer egress =
      rig.ask("c1", {.start = rig_start, .end = period.end, .step = 30, .segment = match::Segment::egress});
  EXPECT_THAT(egress.rows, testing::Each(testing::Field(&results::Row::src_site, testing::Ne("s1"))));
  std::set<results::Omission::Lane> named;
  for (const results::Omission& one : egress.unavailable) named.insert(one.lanes.value().begin(), one.lanes->end());
  EXPECT_EQ(named, (std::set<results::Omission::Lane>{{"s0", "s1"}, {"s1", "s2"}}));
}

TEST_P(FoldersLostToo, NoSumIsServedThatAFloorCutsShort) {
  cut_off_sites_from(rig, 0);
  rig.world.run_for(35s);
  const results::Query query = path_query("s0", "s1", {rig_start + 40, rig_start + 60}, 20);
  restore_without({"s1-e", "s1-h"});
  EXPECT_THAT(rig.ask("c1", query).unavailable, names_a_loss);
  rig.world.run_for(5s);
  EXPECT_THAT(rig.ask("c1", query).rows, IsEmpty());
}

/// One lost edit keeps its date. Of two, the first one's is gone, so what was spooled under other carriers is unknown.
TEST(Aftermath, WhatWasSpooledBeforeALostEditIsNotBlamedOnTheNewCarrier) {
  const std::string red = boost::replace_all_copy(network_text(3), "\"handoff\"\n", "\"handoff\"\ncarrier = \"Red\"\n");
  for (const uint64_t edits : {1, 2}) {
    Restoring rig([](Rig& fresh) { fresh.all_follow_file(1, network_text(3)); });
    const auto backup = rig.backup();
    cut_off_sites_from(rig, 1);
    const results::Query query = path_query("s1", "s2", {rig.now() + 10, rig.now() + 20});
    rig.world.run_for(30s);
    if (edits == 2) or_throw(rig.order(order::Apply{"draft.toml", red + "# draft\n"}));
    or_throw(rig.order(order::Apply{"red.toml", red}));
    rig.world.run_for(3s);
    for (const char* name : {"s0-e", "s0-h"}) rig.follow_file(name, 1 + edits, red);
    rig.world.run_for(5s);
    restore_all(rig, *backup);
    or_throw(rig.order(order::Recover{.network = red}));
    cut_off_sites_from(rig, 3);
    rig.world.run_for(20s);
    const std::vector<results::Row> rows = rig.ask("c1", query).rows;
    EXPECT_EQ(rows.size(), 10U);
    for (const results::Row& row : rows) {
      EXPECT_TRUE(row.carrier != "Red" || row.lost == 0) << edits;
      EXPECT_EQ(row.unknown_because.empty(), edits == 1);
    }
  }
}

TEST(Aftermath, TheHoleStaysNamedOnceItsVersionIsForgotten) {
  for (const bool probes_return_first : {true, false}) {
    Restoring rig;
    const auto backup = rig.backup();
    const SlotRange hole{rig.now() + 2, rig.now() + 6};
    rig.world.run_for(12s);
    cut_off_sites_from(rig, 0);
    const SlotRange spooled{rig.now() + 2, rig.now() + 6};
    restore_all(rig, *backup);
    or_throw(rig.order(order::Recover{}));
    if (probes_return_first) cut_off_sites_from(rig, 3);
    edit_until_forgotten(rig);
    cut_off_sites_from(rig, 3);
    EXPECT_EQ(rig.await_final("c1", spooled.begin, spooled.end, 20s), "") << probes_return_first;
    EXPECT_THAT(rig.ask("c1", path_query("s0", "s1", hole)).unavailable, names_a_loss) << probes_return_first;
  }
}

TEST(Aftermath, RowsOfANewerBackupAreRolledUpAndOnlyTheRestStaysLost) {
  Restoring rig;
  const auto older = rig.backup();
  rig.world.run_for(24s);
  auto newer = rig.backup();
  const results::Query back = path_query("s0", "s1", {rig_start + 20, rig_start + 30}, 10);
  const std::vector<results::Row> rows = rig.ask("c1", back).rows;
  ASSERT_EQ(rows.size(), 1U);
  rig.world.run_for(10s);
  restore_all(rig, *older);
  or_throw(rig.order(order::Recover{}));
  rig.world.run_for(10s);
  rig.crash("c2", false);
  rig.servers["c2"].disk = std::move(newer);
  rig.start("c2");
  rig.world.run_for(20s);
  for (const auto& [name, server] : rig.servers) {
    EXPECT_TRUE(rig.ask(name, back).rows == rows) << name;
    EXPECT_THAT(rig.ask(name, back).unavailable, IsEmpty());
    const results::Answer partly = rig.ask(name, path_query("s0", "s1", {rig_start + 30, rig_start + 40}, 10));
    EXPECT_THAT(partly.rows, IsEmpty());
    EXPECT_THAT(partly.unavailable, names_a_loss);
  }
}

TEST(Aftermath, ANewerBackupGivesBackWholeSumsOfALaneThatWasHeardAfterRecover) {
  Restoring rig;
  const auto older = rig.backup();
  rig.world.run_for(24s);
  auto newer = rig.backup();
  results::Query back = path_query("s1", "s2", {rig_start + 20, rig_start + 30}, 10);
  const std::vector<results::Row> rows = rig.ask("c1", back).rows;
  rig.world.run_for(15s);
  cut_off_sites_from(rig, 1);
  restore_all(rig, *older);
  or_throw(rig.order(order::Recover{}));
  cut_off_sites_from(rig, 3);
  rig.world.run_for(10s);
  rig.crash("c2", false);
  rig.servers["c2"].disk = std::move(newer);
  rig.start("c2");
  rig.world.run_for(20s);
  EXPECT_THAT(rig.ask("c1", back).rows, testing::AllOf(testing::SizeIs(1), rows));
  const results::Answer partly = rig.ask("c1", path_query("s1", "s2", {rig_start + 30, rig_start + 40}, 10));
  EXPECT_THAT(partly.rows, IsEmpty());
  EXPECT_THAT(partly.unavailable, names_a_loss);
  back.src_site.reset();
  back.dst_site.reset();
  EXPECT_THAT(rig.ask("c1", back).unavailable, IsEmpty()) << "nor does a shard with no lane name that time";
}

TEST(Aftermath, EveryLaneThatWaitedAtTheBackupIsListedHoweverManyThereAre) {
  Charter charter{.revisions = {{1, second_of(earliest_slot), network_text(130)}}};
  const SlotRange kept{rig_start, rig_start + 600};
  const LostTime& lost = add_lost_time(charter, kept, kept.end + 60, {});
  const NetworkTimelinePtr timeline = or_throw(NetworkTimeline::draw(charter.revisions, nullptr, {}, 0, charter.lost));
  const std::vector<LaneLife>& lanes = timeline->lanes(0);
  ASSERT_GT(lanes.size(), 130U);
  store::FinalRanges final;
  for (const LaneLife& life : lanes)
    final.add(life.lane, &life == lanes.data() ? kept : SlotRange{kept.begin, kept.begin + 1});
  const Stock stock{.tip = results::BlockHeader{.height = 1, .final_ranges = final.encode()}};
  const auto bridge = or_throw(plan_bridge(0, {100}, {&stock, 1}, true, *timeline, {.lost_time = &lost, .level = 2}));
  const auto after = or_throw(store::FinalRanges::decode(bridge.value().block.header.final_ranges.view()));
  EXPECT_FALSE(after.written_off(lanes.front().lane, match::all_segments).contains(rig_start + 300));
  EXPECT_TRUE(after.written_off(lanes.back().lane, match::all_segments).contains(rig_start + 300));
}

TEST(Aftermath, ANewFoldersFloorCountsUnlessAWitnessIsHeardAndBothEndsHaveAMark) {
  const auto lost_until = [](bool has_witness, const std::string& text) {
    Charter charter{.revisions = {{1, second_of(earliest_slot), text}}, .reign = {3, {1}}};
    add_lost_time(charter, SlotRange{rig_start - 60, rig_start}, rig_start + 60, {});
    const auto draw = [&] { return or_throw(NetworkTimeline::draw(charter.revisions, nullptr, {}, 0, charter.lost)); };
    const NetworkTimelinePtr timeline = draw();
    const batch::ProbeStatus new_folder;
    batch::ProbeStatus old_folder{.pin = {1, first_slot_of(rig_start + 10)}};
    old_folder.recollection.value.retirements.charter_version = has_witness ? 1 : 0;
    std::vector<Claimant> heard;
    for (const config::Probe& probe : timeline->newest()->probes)
      heard.push_back({probe.id, probe.name == "s1-h" ? &new_folder : &old_folder, first_slot_of(rig_start + 50)});
    EXPECT_TRUE(set_floors(charter, *timeline, heard, std::chrono::seconds(rig_start + 60)));
    const auto lane = config::Lane::between(config::id_of("s0"), config::id_of("s1"));
    return draw()->below_floors(lane).unkept.hull().end - rig_start;
  };
  EXPECT_EQ(lost_until(true, network_text(3)), 10);
  EXPECT_EQ(lost_until(false, network_text(3)), 50);
  EXPECT_EQ(lost_until(true, boost::replace_first_copy(network_text(3), "site = \"s1\"", "site = \"s2\"")), 50);
}

TEST(Aftermath, AStaleCopyOfTheFileIsNotTakenWhileProbesAreYetToBeHeard) {
  Restoring rig;
  const std::string todays = network_text(3) + "# today's\n";
  or_throw(rig.order(order::Apply{"todays.toml", todays}));
  rig.world.run_for(10s);
  cut_off_sites_from(rig, 0);
  restore_all(rig, *rig.backup());
  EXPECT_THAT(or_throw(rig.order(order::Recover{.network = network_text(3)})), HasSubstr("sojourn apply"));
  EXPECT_EQ(rig.servers["c1"].collector->network()->text, todays);
}

TEST(Aftermath, ASecondRestoreDoesNotWidenTheFirstHole) {
  Restoring rig;
  const auto backup = rig.backup();
  cut_off_sites_from(rig, 0);
  const SlotRange spooled{rig.now() + 20, rig.now() + 30};
  rig.world.run_for(35s);
  restore_all(rig, *backup);
  cut_off_sites_from(rig, 3);
  or_throw(rig.order(order::Recover{}));
  rig.world.run_for(30s);
  restore_all(rig, *rig.backup());
  or_throw(rig.order(order::Recover{}));
  EXPECT_EQ(rig.await_final("c1", spooled.begin, spooled.end, 10s), "");
}

TEST(Aftermath, TodaysFileIsTakenThoughAnEarlierVersionHadItsText) {
  Restoring rig;
  or_throw(rig.order(order::Apply{"for-a-while.toml", network_text(3) + "# for a while\n"}));
  rig.world.run_for(10s);
  const auto backup = rig.backup();
  restore_all(rig, *backup);
  rig.all_go_live();
  or_throw(rig.order(order::Recover{.network = network_text(3)}));
  EXPECT_EQ(rig.servers["c1"].collector->network()->text, network_text(3));
}

TEST(Aftermath, ACollectorThatDidNotWriteTheResultsOffSaysThatTheyAreGone) {
  for (const int first_cut_off : {0, 3}) {
    Restoring rig;
    const auto backup = rig.backup();
    rig.world.run_for(10s);
    cut_off_sites_from(rig, first_cut_off);
    restore_all(rig, *backup);
    or_throw(rig.order(order::Recover{}));
    rig.crash("c1", false);
    rig.start("c1");
    EXPECT_THAT(or_throw(rig.order(order::Recover{})), HasSubstr("are gone"));
  }
}

}  // namespace
}  // namespace sojourn::cluster
