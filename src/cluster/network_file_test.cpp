// Network files at the size limit, which no single request to etcd can carry, and files that drop a probe.
#include <gmock/gmock.h>
#include <zstd.h>

#include <random>

#include "base/record_file.h"
#include "batch/roster.h"
#include "cluster/charter/charter.h"
#include "cluster/charter/charter_keys.h"
#include "cluster/charter/counters.h"
#include "cluster/charter/network_timeline.h"
#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

/// Comments of random letters, which compress far worse than prefixes and are quicker to parse.
std::string large_file(uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string text = network_text(2);
  while (text.size() < config::largest_file_bytes - 100)
    text += fmt::format("# {:x}{:x}{:x}\n", random(), random(), random());
  return text;
}

size_t bytes_in(const Registry::Entries& entries) {
  size_t bytes = 0;
  for (const auto& [key, value] : entries) bytes += value.size();
  return bytes;
}

TEST(LargeFiles, AreAppliedAgainAndAgainAndLeaveNothingBehindInEtcd) {
  Rig rig(1, 3, 2);
  rig.all_go_live();
  for (uint64_t version = 2; version < 9; ++version) {
    ASSERT_TRUE(rig.order(order::Apply{"large.toml", large_file(version)}));
    rig.world.run_for(4s);
    for (const auto& [key, value] : rig.world.etcd().entries) EXPECT_LE(value.size(), 1 << 20) << key;
    EXPECT_LT(bytes_in(rig.world.etcd().entries), 13 << 20);
  }
  for (const char* name : {"c2", "c3"}) rig.crash(name, false);
  rig.crash("c1", true);
  rig.fit_new_disk("c1");
  rig.start("c1");
  rig.world.run_for(2s);
  EXPECT_TRUE(rig.servers["c1"].collector->network()->text == large_file(8)) << "from etcd alone";
}

TEST(AWatchWithThresholds, ChangesItsFlowsOnAWholeMinute) {
  Rig rig(1, 1, 2);
  rig.all_go_live();
  const auto apply = [&](int port, std::string_view rest) {
    rig.world.run_for(4s);
    const std::string watch = fmt::format("[[watch]]\nname = 'w'\ndst_port = {}\n{}", port, rest);
    EXPECT_TRUE(rig.order(order::Apply{"network.toml", network_text(2) + watch}));
    return rig.servers["c1"].collector->network_files().history.back().since;
  };
  const std::string_view sla = "[[sla]]\nwatch = 'w'\nmax_loss_percent = 1\n";
  for (const auto& [port, rest] : {std::pair(1, std::string_view()), {2, ""}, {2, sla}}) {
    const Second since = apply(port, rest);
    EXPECT_LE(since, rig.now() + revision_lead_seconds);
  }
  const Second since = apply(3, sla);
  EXPECT_EQ(since % 60, 0);
  ASSERT_GT(since, rig.now() + 10);
  EXPECT_EQ(apply(3, std::string(sla) + "# More"), since) << "a later edit does not bring it forward";
}

TEST(AWatchWithThresholds, ComesBackWithOtherFlowsOnAWholeMinute) {
  Rig rig(1, 1, 2);
  rig.all_go_live();
  const auto watch = [](int port) {
    return fmt::format("[[watch]]\nname = 'w'\ndst_port = {}\n[[sla]]\nwatch = 'w'\nmax_loss_percent = 1\n", port);
  };
  for (const std::string& tables : {watch(1), std::string(), watch(2)}) {
    rig.world.run_for(4s);
    ASSERT_TRUE(rig.order(order::Apply{"network.toml", network_text(2) + tables}));
  }
  EXPECT_EQ(rig.servers["c1"].collector->network_files().history.back().since % 60, 0);
}

class LargeFilesWhileAway : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(OneProbeOrAll, LargeFilesWhileAway, testing::Bool());

TEST_P(LargeFilesWhileAway, AreRefusedBeforeAVersionGoesThatRowsWaitUnder) {
  Rig rig(1, 1, 2);
  rig.all_go_live();
  rig.world.run_for(3s);
  const Second begin = rig.now();
  for (auto& [name, probe] : rig.probes) probe.cut = GetParam() || name == "s1-h";
  Result<std::string> applied;
  for (uint64_t version = 2; version < 12 && applied; ++version) {
    rig.world.run_for(4s);
    applied = rig.order(order::Apply{"large.toml", large_file(version)});
  }
  ASSERT_FALSE(applied);
  EXPECT_THAT(applied.error().message, testing::HasSubstr("rows still wait"));
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  EXPECT_EQ(rig.await_final("c1", begin, rig.now(), 30s), "");
  EXPECT_TRUE(rig.order(order::Apply{"large.toml", large_file(12)}));
}

TEST(LargeFiles, ThatRepeatEachOtherAreAllKept) {
  Charter charter;
  for (uint64_t version = 1; version < 12; ++version)
    charter.revisions.push_back({version, 0, fmt::format("# {}\n", version) + large_file(1)});
  const Bytes encoded = encode_charter(charter);
  EXPECT_LT(encoded.size(), 3 << 20);
  EXPECT_EQ(or_throw(decode_charter(join_charter(split_charter(encoded)))).revisions.size(), 11U);
}

TEST(LongerLossWait, FindsTheInputThatItsFirstSecondsReadBack) {
  Rig rig(1, 3, 2);
  rig.all_go_live();
  rig.world.run_for(70s);
  const Second begin = rig.now();
  ASSERT_TRUE(rig.order(order::Apply{"slow.toml", "[matching]\nloss_wait_ms = 45000\n" + network_text(2)}));
  const Second changed = rig.servers["c1"].collector->directory()->revisions.back().in_force_from;
  EXPECT_EQ(rig.await_final("c1", begin, changed + 10, 130s), "");
}

TEST(LongerLossWait, ThatReachesEtcdLateHoldsUpNoSecond) {
  Rig rig(1, 3, 2);
  rig.all_go_live();
  rig.world.run_for(70s);
  const Second begin = rig.now();
  // The order is dated after a read. Only the write that follows is held up, and nobody repeats the order.
  fakes::Host& admin = rig.world.boot({Role::admin, "admin"});
  const Order order = order::Apply{"slow.toml", "[matching]\nloss_wait_ms = 45000\n" + network_text(2)};
  rig.world.link(fakes::etcd_name, "c1").delay = 200ms;
  give_order(
      admin, admin, {{"c1", {"host", 1}}}, order, 1s, [](const std::string&) {}, [](const Result<std::string>&) {});
  rig.world.run_for(150ms);
  rig.world.link("c1", fakes::etcd_name).delay = 45s;
  rig.world.run_for(1s);
  admin.crash(false);
  rig.world.link("c1", fakes::etcd_name).delay = rig.world.link(fakes::etcd_name, "c1").delay = 1ms;
  rig.world.run_for(48s);
  EXPECT_EQ(rig.await_final("c2", begin, rig.now() + 10, 130s), "");
  EXPECT_EQ(rig.status("c2").network_version, 1U);
}

class ManyVersions : public testing::TestWithParam<int> {};
/// Of many collectors, the one that takes the orders does not hold the lane's shard.
INSTANTIATE_TEST_SUITE_P(Collectors, ManyVersions, testing::Values(1, 6));

TEST_P(ManyVersions, AreKeptWhileAProbeOwesInputForThem) {
  Rig rig(1, GetParam(), 2);
  rig.all_go_live();
  rig.world.run_for(3s);
  const Second begin = rig.now();
  rig.probes["s1-h"].cut = true;
  const auto apply = [&rig](size_t number) {
    ASSERT_TRUE(rig.order(order::Apply{"next.toml", fmt::format("# {}\n", number) + network_text(2)}));
    rig.world.run_for(1s);
  };
  for (size_t number = 0; number < most_revisions + 6; ++number) apply(number);
  rig.probes["s1-h"].cut = false;
  EXPECT_EQ(rig.await_final("c1", begin, rig.now(), 30s), "");
  apply(0);
  EXPECT_EQ(rig.servers["c1"].collector->history().size(), most_revisions);
}

TEST(RemovedProbe, DeliversWhatItCapturedWhileListedAndNothingLater) {
  Rig rig(1, 3, 3);
  rig.all_go_live();
  rig.world.run_for(3s);
  const Second begin = rig.now();
  rig.probes["s2-e"].cut = true;
  ASSERT_TRUE(rig.order(order::Apply{"fewer.toml", network_text(2)}));
  const Second removed = rig.servers["c1"].collector->directory()->revisions.back().in_force_from;
  rig.world.run_for(20s);
  rig.probes["s2-e"].cut = false;
  EXPECT_EQ(rig.await_final("c2", begin, removed, 10s), "");

  std::optional<Result<>> receipt;
  rig.servers["c1"].collector->save(rig.batch_of("s2-e", first_slot_of(rig.now() - 1)),
                                    [&](Result<> given) { receipt = given; });
  rig.world.run_for(1s);
  ASSERT_FALSE(receipt.value());
  EXPECT_THAT(receipt->error().message, testing::HasSubstr("does not have this probe"));
}

class MovedSubnet : public testing::Test {
 protected:
  void follow(uint64_t version) {
    for (auto& [name, probe] : rig.probes) probe.network_version = version;
  }

  /// Moves a subnet from s1 to s2, and returns the first second of that.
  Second move() {
    std::string text = network_text(4);
    const std::string prefix = "\"10.2.0.0/16\"";
    text.replace(text.find(prefix), prefix.size(), prefix + ", \"10.1.7.0/24\"");
    or_throw(rig.order(order::Apply{"moved.toml", text}));
    return rig.servers["c1"].collector->directory()->revisions.back().in_force_from;
  }

  void expect_ten_seconds_unknown_only_at(const std::set<std::string>& sites, Second begin) {
    const std::vector<results::Row> rows = rig.paths("c1", begin, begin + 10).rows;
    EXPECT_EQ(rows.size(), 12U * 10);
    uint64_t lost_elsewhere = 0;
    for (const results::Row& row : rows) {
      if (sites.contains(row.src_site) || sites.contains(row.dst_site)) {
        EXPECT_EQ(row.lost, 0U);
        EXPECT_THAT(row.unknown_because, testing::Contains(match::Cause{Reason::settings_differ, row.src_site + "-h"}));
      } else {
        EXPECT_THAT(row.unknown_because, testing::IsEmpty());
        lost_elsewhere += row.lost;
      }
    }
    EXPECT_EQ(lost_elsewhere > 0, sites.size() < 4);
  }

  void expect_the_move_to_blind(const std::set<std::string>& sites) {
    rig.all_go_live();
    rig.world.run_for(15s);
    const Second moved = move();
    rig.world.run_for(20s);
    expect_ten_seconds_unknown_only_at({}, moved - 14);
    expect_ten_seconds_unknown_only_at(sites, moved);
  }

  Rig rig{1, 3, 4};
};

TEST_F(MovedSubnet, MakesNoLossBetweenProbesThatHaveNotHeardOfIt) {
  follow(1);
  rig.all_go_live();
  rig.world.run_for(5s);
  const Second begin = rig.now() - 2;
  const Second moved = move();
  rig.world.run_for(20s);
  EXPECT_EQ(rig.fault_in("c1", begin, moved - 3), "");
  expect_ten_seconds_unknown_only_at({"s1", "s2"}, moved);
}

TEST_F(MovedSubnet, NorBetweenProbesThatFollowAVersionWhichItWithdrew) {
  follow(1);
  rig.all_go_live();
  rig.world.run_for(5s);
  for (int seconds = 45; seconds > 35; --seconds) {
    const std::string slow = fmt::format("[matching]\nloss_wait_ms = {}000\n", seconds);
    ASSERT_TRUE(rig.order(order::Apply{"slow.toml", slow + network_text(4)}));
  }
  const Second moved = move();
  rig.world.run_for(start_of(first_slot_of(moved)) - rig.world.now());
  follow(2);
  rig.world.run_for(20s);
  expect_ten_seconds_unknown_only_at({"s1", "s2"}, moved);
}

TEST_F(MovedSubnet, NorBetweenProbesWhoseVersionIsForgotten) {
  follow(1);
  rig.all_go_live();
  rig.world.run_for(5s);
  for (size_t number = 0; number < most_revisions; ++number) {
    ASSERT_TRUE(rig.order(order::Apply{"next.toml", fmt::format("# {}\n", number) + network_text(4)}));
    rig.world.run_for(1s);
  }
  const Second moved = move();
  rig.world.run_for(20s);
  expect_ten_seconds_unknown_only_at({"s0", "s1", "s2", "s3"}, moved);
}

TEST_F(MovedSubnet, NorBetweenProbesWhoseOutdatedFileHasTheNewOnesNumber) {
  rig.all_follow_file(2, network_text(4));
  expect_the_move_to_blind({"s1", "s2"});
}

TEST_F(MovedSubnet, NorBetweenProbesThatHaveOnlyTheirOwnFile) {
  rig.all_follow_file(0, network_text(4));
  expect_the_move_to_blind({"s0", "s1", "s2", "s3"});
}

TEST_F(MovedSubnet, NorInBatchesThatWereStoredWithOneShortDigest) {
  const KeptFile file(rig.servers["c1"].collector->network());
  for (auto& [name, probe] : rig.probes) probe.roster = batch::short_addresses(file.addresses);
  rig.probes["s3-h"].roster = batch::short_roster(*file.network, config::id_of("s3"));
  rig.all_go_live();
  rig.world.run_for(15s);
  rig.probes["s3-h"].roster = rig.probes["s3-e"].roster;
  const Second moved = move();
  rig.world.run_for(20s);
  expect_ten_seconds_unknown_only_at({}, moved - 14);
  expect_ten_seconds_unknown_only_at({"s0", "s1", "s2", "s3"}, moved);
}

struct CharterOfFormat1 {
  uint64_t cluster = 0;
  uint64_t version = 0;
  std::vector<std::pair<Member, bool>> seats;
  std::vector<config::Revision> revisions;
  std::vector<config::ProbeId> retired;
};

TEST_F(MovedSubnet, NorInSpoolsThatWereMadeDuringAnUpgrade) {
  rig.all_go_live();
  rig.world.run_for(5s);
  for (const auto& [name, server] : rig.servers) rig.crash(name, false);
  const SharedBytes saved = *or_throw(load_whole(*rig.servers["c1"].disk, "charter"));
  const Charter now = or_throw(decode_charter(saved.view()));
  CharterOfFormat1 first{now.cluster, now.version, {}, now.revisions};
  for (const Seat& seat : now.seats) first.seats.emplace_back(seat.member, seat.leaving);
  const Bytes plain = pack(Format{"the cluster's charter", 1}, first);
  Bytes old(ZSTD_compressBound(plain.size()));
  old.resize(ZSTD_compress(old.data(), old.size(), plain.data(), plain.size(), 1));
  for (auto& [key, entry] : rig.world.etcd().entries) {
    if (key.ends_with("charter")) entry.assign(old.begin(), old.end());
  }
  for (const auto& [name, server] : rig.servers) {
    or_throw(save_whole(*server.disk, "charter", old));
    rig.start(name);
  }
  rig.world.run_for(25s);
  const Second moved = move();
  rig.world.run_for(20s);
  expect_ten_seconds_unknown_only_at({}, moved - 14);
  expect_ten_seconds_unknown_only_at({"s1", "s2"}, moved);
}

TEST_F(MovedSubnet, NorInOlderCapturesThatAreSampledByIt) {
  follow(1);
  for (const auto& [name, probe] : rig.probes) rig.replay(name, rig_start - 300, rig_start - 290);
  rig.world.run_for(5s);
  move();
  follow(2);
  for (const auto& [name, probe] : rig.probes) rig.replay(name, rig_start - 100, rig_start - 80);
  rig.world.run_for(40s);
  expect_ten_seconds_unknown_only_at({"s1", "s2"}, rig_start - 95);
}

}  // namespace
}  // namespace sojourn::cluster
