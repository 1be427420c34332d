// Acknowledged input stays, and stays readable, until every second that reads it is final.
#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "batch/roster.h"
#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

using results::State;
using testing::IsEmpty;

std::vector<results::Row> unfinished(Rig& rig, Second begin, Second end) {
  return rig.ask("c1", {.start = begin, .end = end, .state = State::provisional}).rows;
}

void set_input_unreadable(fakes::FakeDisk& disk, bool unreadable) {
  for (const FileInfo& file : or_throw(disk.list("input/")))
    disk.set_unreadable(file.name, 0, unreadable ? UINT64_MAX : 0);
}

/// Of a probe that is cut off, which first says how far it is behind.
Result<> save_newest_batch(Rig& rig, const std::string& probe) {
  Result<> saved = fail("no answer");
  Collector& collector = *rig.servers["c1"].collector;
  rig.servers["c1"].host->post([&] {
    const Rig::Probe& behind = rig.probes[probe];
    collector.hear(config::id_of(probe), behind.incarnation,
                   {.oldest_unacknowledged = behind.unacknowledged.begin()->first.first, .pin = behind.pin});
    collector.save(behind.unacknowledged.rbegin()->second.first, [&](Result<> outcome) { saved = std::move(outcome); });
  });
  rig.world.run_for(100ms);
  return saved;
}

/// The site is s3. The room for input ends at `percent` of what is stored, of which 150 leaves just the reserve.
void fill_disks_while_a_site_is_away(Rig& rig, uint64_t percent) {
  rig.all_go_live();
  rig.world.run_for(5s);
  rig.probes["s3-h"].cut = rig.probes["s3-e"].cut = true;
  rig.world.run_for(200s);
  for (auto& [name, server] : rig.servers) {
    const CollectorView view = server.collector->self();
    server.disk->set_capacity(view.result_bytes + view.input_bytes * percent / 100);
  }
  rig.world.run_for(1s);
}

TEST(Keeping, CollectorsOnBareMountPointsAcknowledgeNothing) {
  for (const int collectors : {1, 3}) {
    Rig rig(1, collectors, 2);
    rig.all_go_live();
    rig.world.run_for(8s);
    const Second begin = rig.now();
    std::map<std::string, std::unique_ptr<fakes::FakeDisk>> others;
    const auto restart_on_other_disks = [&] {
      for (auto& [name, server] : rig.servers) {
        rig.crash(name, false);
        std::swap(server.disk, others.try_emplace(name, std::make_unique<fakes::FakeDisk>()).first->second);
      }
      for (const auto& [name, server] : rig.servers) rig.start(name);
    };
    restart_on_other_disks();
    rig.world.run_for(20s);
    restart_on_other_disks();
    EXPECT_EQ(rig.await_final("c1", begin, rig.now(), 20s), "") << collectors;
  }
}

TEST(Keeping, ARenamedSitesLanesFindTheBatchesThatHaveItsOtherName) {
  Rig rig(1, 1, 8);
  rig.all_go_live();
  rig.world.run_for(5s);
  const Second begin = rig.now();
  rig.probes["s1-h"].cut = rig.probes["s1-e"].cut = true;
  rig.world.run_for(10s);
  ASSERT_TRUE(rig.order(order::Apply{"renamed.toml", boost::replace_all_copy(network_text(8), "\"s0\"", "\"t0\"")}));
  rig.world.run_for(80s);
  rig.probes["s1-h"].cut = rig.probes["s1-e"].cut = false;
  rig.world.run_for(20s);
  EXPECT_GT(rig.status("c1").oldest_unfinished.value_or(rig.now()), begin + 60);
}

TEST(Keeping, ALostNetworkFileMakesLossUnknownOnlyWhereItHadOtherProbes) {
  constexpr Second then = 1'400'000'000;
  for (const bool same_probes : {true, false}) {
    Rig rig(1, 1, 2);
    const config::NetworkPtr network = rig.servers["c1"].collector->network();
    for (auto& [name, probe] : rig.probes) {
      rig.replay(name, then, then + 20);
      for (auto& [key, waiting] : probe.unacknowledged) {
        auto* batch = std::get_if<batch::Batch>(&waiting.first);
        if (batch == nullptr) continue;
        batch->header.network_version = 2;
        batch->header.roster = batch::short_roster(*network, batch->header.site) ^ (same_probes ? 0 : 1);
      }
    }
    EXPECT_EQ(rig.await_final("c1", then + 1, then + 15, 10s).empty(), same_probes);
    EXPECT_THAT(unfinished(rig, then, then + 20), IsEmpty());
    uint64_t lost = 0;
    for (const results::Row& row : rig.paths("c1", then, then + 20).rows) lost += row.lost;
    EXPECT_EQ(lost > 0, same_probes);
  }
}

TEST(Keeping, InputThatFailsToReadForAWhileCountsOnceItReads) {
  for (const bool restart : {false, true}) {
    Rig rig(1, 1, 2);
    rig.all_go_live();
    rig.world.run_for(3s);
    const Second begin = rig.now();
    rig.probes["s1-h"].cut = rig.probes["s1-e"].cut = true;
    rig.world.run_for(30s);
    set_input_unreadable(*rig.servers["c1"].disk, true);
    if (restart) {
      rig.crash("c1", false);
      rig.start("c1");
    }
    rig.probes["s1-h"].cut = rig.probes["s1-e"].cut = false;
    rig.world.run_for(20s);
    set_input_unreadable(*rig.servers["c1"].disk, false);
    EXPECT_EQ(rig.await_final("c1", begin, begin + 30, 20s), "") << restart;
  }
}

TEST(Keeping, ProbeRunsThatFailToReadAtTheStartAreTakenInLater) {
  constexpr Second then = 1'400'000'000;
  Rig rig(1, 1, 2);
  for (const char* name : {"s0-e", "s0-h"}) rig.replay(name, then, then + 10);
  rig.world.run_for(3s);
  rig.crash("c1", false);
  rig.servers["c1"].disk->set_unreadable("ledger");
  rig.start("c1");
  for (const char* name : {"s1-e", "s1-h"}) rig.replay(name, then, then + 10);
  rig.world.run_for(3s);
  for (const FileInfo& file : or_throw(rig.servers["c1"].disk->list("")))
    rig.servers["c1"].disk->set_unreadable(file.name, 0, 0);
  rig.world.run_for(10s);
  EXPECT_THAT(unfinished(rig, then - 10, then + 20), IsEmpty());
  EXPECT_THAT(or_throw(rig.servers["c1"].disk->list("unread")), IsEmpty());
}

TEST(Keeping, ABacklogThatWaitsForAnotherLeavesRoomForThat) {
  Rig rig(8, 3, 3);
  rig.all_go_live();
  const Second begin = rig.now() + 1;
  rig.world.run_for(2s);
  const auto set_cut = [&rig](const std::string& site, bool cut) {
    rig.probes[site + "-h"].cut = rig.probes[site + "-e"].cut = cut;
  };
  set_cut("s1", true);
  set_cut("s2", true);
  for (auto& [name, server] : rig.servers) server.disk->set_capacity(2'000'000);
  ASSERT_TRUE(rig.world.run_until([&] { return rig.probes["s0-h"].unacknowledged.size() > 40; }, 1h));
  set_cut("s1", false);
  rig.world.run_for(60s);
  set_cut("s2", false);
  EXPECT_EQ(rig.await_final("c1", begin, begin + 60, 120s), "");
}

/// One of its two copies is on the collector that leaves, and no row needs it, so nobody fetches it.
TEST(Keeping, AReportWhoseShardsMoveAsItIsSavedIsAnsweredSoon) {
  for (const uint64_t seed : {1, 2, 3}) {
    Rig rig(seed, 2, 2);
    rig.start("c3");
    Nanos longest{};
    Slot slot = first_slot_of(rig_start - 86'400);
    std::function<void()> offer = [&] {
      Collector& collector = *rig.servers["c1"].collector;
      collector.save(rig.batch_of("s0-h", slot++), [&, since = rig.world.now()](const Result<>&) {
        longest = std::max(longest, rig.world.now() - since);
      });
      rig.servers["c1"].host->schedule(5ms, offer);
    };
    rig.servers["c1"].host->post(offer);
    or_throw(rig.order(order::ChangeMembers{.add = Member{"c3", {"host", 1}}, .remove = "c2"}));
    rig.world.run_for(22s);
    EXPECT_LT(longest, 3s) << seed;
  }
}

TEST(Keeping, DisksThatAnOutageOfEtcdFilledTakeEverySpoolInTurn) {
  Rig rig(8, 3, 3);
  rig.all_go_live();
  const Second begin = rig.now() + 1;
  rig.world.run_for(2s);
  for (auto& [name, server] : rig.servers) {
    server.disk->set_capacity(1'500'000);
    rig.world.set_cut(name, fakes::etcd_name, true);
  }
  ASSERT_TRUE(rig.world.run_until([&] { return rig.probes["s0-h"].unacknowledged.size() > 600; }, 1h));
  for (auto& [name, server] : rig.servers) rig.world.set_cut(name, fakes::etcd_name, false);
  EXPECT_EQ(rig.await_final("c1", begin, rig.now(), 200s), "");
}

TEST(Keeping, SitesThatReturnToFillingDisksDelayNoOtherPath) {
  Rig rig(8, 3, 4);
  rig.all_go_live();
  const Second begin = rig.now() + 1;
  const auto cut_off = [&](bool cut) {
    for (auto& [name, probe] : rig.probes) probe.cut = cut && probe.site >= 2;
  };
  rig.world.run_for(5s);
  cut_off(true);
  rig.world.run_for(120s);
  for (auto& [name, server] : rig.servers) {
    const CollectorView view = server.collector->self();
    server.disk->set_capacity(view.result_bytes + view.input_bytes * 3 / 2);
  }
  rig.world.run_for(1s);
  const Result<> saved = save_newest_batch(rig, "s2-h");
  ASSERT_FALSE(saved) << "the live batch of a probe that is behind";
  EXPECT_EQ(saved.error().message, "the disks are nearly full, so older input goes first");
  cut_off(false);
  for (int second = 0; second < 30; ++second) {
    rig.world.run_for(1s);
    const Second due = rig.now() - 10;
    const results::Answer answer = rig.ask("c1", {.start = due, .end = due + 1, .src_site = "s0", .dst_site = "s1"});
    ASSERT_EQ(std::ranges::count(answer.rows, results::State::final, &results::Row::state), 4) << second;
  }
  EXPECT_EQ(rig.await_final("c1", begin, rig.now(), 120s), "");
}

TEST(Keeping, ASiteThatReturnsToFillingDisksIsLiveAtOnceIfTheReserveHasRoomForThat) {
  Rig rig(8, 3, 4);
  const Second begin = rig.now() + 1;
  fill_disks_while_a_site_is_away(rig, 160);
  EXPECT_TRUE(save_newest_batch(rig, "s3-h"));
  rig.probes["s3-h"].cut = rig.probes["s3-e"].cut = false;
  EXPECT_EQ(rig.await_final("c1", rig.now() + 1, rig.now() + 11, 16s), "");
  EXPECT_EQ(rig.await_final("c1", begin, rig.now(), 150s), "");
}

TEST(Keeping, NoReviewWaitsForABacklogThatFillingDisksHoldBack) {
  Rig rig(8, 3, 4);
  const Second begin = rig.now() + 1;
  fill_disks_while_a_site_is_away(rig, 151);
  for (const char* name : {"s3-h", "s3-e"}) {
    rig.probes[name].cut = false;
    for (auto& [key, waiting] : rig.probes[name].unacknowledged)
      std::get<batch::Batch>(waiting.first).header.out_of_touch = true;
  }
  EXPECT_EQ(rig.await_final("c1", begin, rig.now(), 25s), "");
}

TEST(Keeping, ABatchWhoseSyncFailedInAKilledProcessIsWrittenAgainBeforeItIsAcknowledged) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Rig rig(seed, 1, 2);
    rig.all_go_live();
    rig.world.run_for(3s);
    const Second begin = rig.now();
    rig.probes["s1-h"].cut = rig.probes["s1-e"].cut = true;
    rig.world.run_for(3s);
    for (auto& [name, probe] : rig.probes) probe.cut = true;
    rig.world.run_for(1s);
    rig.crash("c1", false);
    fakes::FakeDisk& disk = *rig.servers["c1"].disk;
    {
      // What the process leaves if it is killed before it learns that the sync has failed.
      fakes::FakeDisk scratch;
      const auto& report = rig.probes["s0-h"].unacknowledged.begin()->second.first;
      const auto parcel = store::pack_parcel(std::get<batch::Batch>(report), all_shards);
      or_throw(or_throw(store::InputStore::open(scratch)).store->append(std::array{parcel}));
      const auto written = or_throw(scratch.open(or_throw(scratch.list("input/")).front().name));
      const auto file = or_throw(disk.create("input/000000009999"));
      or_throw(file->append(or_throw(written->read(0, written->size()))));
      disk.set_failing(true);
      ASSERT_FALSE(file->sync());
      disk.set_failing(false);
    }
    rig.start("c1");
    rig.probes["s0-h"].cut = rig.probes["s0-e"].cut = false;
    rig.world.run_for(3s);
    rig.crash("c1", true);
    rig.start("c1");
    rig.probes["s1-h"].cut = rig.probes["s1-e"].cut = false;
    EXPECT_EQ(rig.await_final("c1", begin, begin + 8, 15s), "") << seed;
  }
}

TEST(Keeping, ACollectorDoesNotStartWhileItsWholeDiskFailsToRead) {
  Rig rig(1, 1, 2);
  rig.all_go_live();
  rig.world.run_for(8s);
  rig.servers["c1"].disk->fail_read_after(0, INT64_MAX);
  rig.keep_reading();
  rig.world.run_for(5s);
  rig.crash("c1", true);
  EXPECT_THAT([&] { rig.start("c1"); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("cannot be read")));
  rig.crash("c1", false);
  rig.servers["c1"].disk->fail_read_after(0, 0);
  rig.start("c1");
  EXPECT_EQ(rig.await_final("c1", rig_start + 2, rig.now() + 2, 40s), "");
}

/// s0 reaches the other sites through s2.
void route_through_a_hub(Rig& rig) {
  const std::string text =
      boost::replace_first_copy(network_text(rig.sites), "name = \"s0\"\n", "name = \"s0\"\nvia = [\"s2\"]\n");
  ASSERT_TRUE(rig.order(order::Apply{"hub.toml", text}));
}

TEST(Keeping, AHubsInputGoesOnceBothEndsOfAPathAreRetired) {
  Rig rig(1, 1, 3);
  route_through_a_hub(rig);
  for (const char* probe : {"s2-e", "s2-h"}) rig.go_live(probe);
  for (const char* probe : {"s0-e", "s0-h", "s1-e", "s1-h"}) ASSERT_TRUE(rig.order(order::Retire{probe}));
  rig.world.run_for(60s);
  const uint64_t bytes = rig.servers["c1"].collector->self().input_bytes;
  rig.world.run_for(240s);
  EXPECT_LT(rig.servers["c1"].collector->self().input_bytes, bytes * 3 / 2);
}

TEST(Keeping, CollectorsWithNoLaneKeepWhatANewSitesFirstSecondsRead) {
  const std::string long_wait = "[matching]\nloss_wait_ms = 10000\n";
  Rig rig(1, 6, 2, 3);
  ASSERT_TRUE(rig.order(order::Apply{"two.toml", network_text(2) + long_wait}));
  rig.all_go_live();
  rig.world.run_for(30s);
  ASSERT_TRUE(rig.order(order::Apply{"four.toml", network_text(4) + long_wait}));
  const Second added = rig.now();
  rig.sites = 4;
  for (const int site : {2, 3}) {
    for (const bool edge : {true, false}) {
      const std::string probe = fmt::format("s{}-{}", site, edge ? 'e' : 'h');
      rig.probes[probe] = {site, edge};
      rig.go_live(probe);
    }
  }
  rig.world.run_for(60s);
  EXPECT_GT(rig.status("c1").oldest_unfinished.value_or(rig.now()), added + 30);
}

TEST(Keeping, BatchesUnderASiteThatNoVersionHasAreSavedAndReadAsUnknown) {
  constexpr Second then = 1'400'000'000;
  Rig rig(1, 3, 2);
  rig.replay("s0-h", then, then + 60);
  for (auto& [key, waiting] : rig.probes["s0-h"].unacknowledged) {
    auto* batch = std::get_if<batch::Batch>(&waiting.first);
    if (batch != nullptr && key.first < first_slot_of(then + 20)) batch->header.site = config::id_of("misspelt");
  }
  rig.world.run_for(60s);  // Their segments are rewritten meanwhile.
  EXPECT_EQ(rig.unacknowledged(), 0);
  for (const char* probe : {"s0-e", "s1-e", "s1-h"}) rig.replay(probe, then, then + 60);
  EXPECT_EQ(rig.await_final("c1", then + 40, then + 55, 20s), "");
  rig.world.run_for(5s);
  EXPECT_THAT(unfinished(rig, then, then + 60), IsEmpty());
  const std::vector<results::Row> rows = rig.paths("c1", then, then + 19).rows;
  EXPECT_FALSE(rows.empty());
  for (const results::Row& row : rows) EXPECT_EQ(row.lost, 0);
}

TEST(Keeping, AVersionThatIsTakenBackInTimeGivesUpNoProbe) {
  Rig rig(1, 1, 3);
  rig.all_go_live();
  rig.world.run_for(5s);
  rig.probes["s2-h"].cut = true;
  const Second begin = rig.now();
  rig.world.run_for(35s);
  ASSERT_TRUE(rig.order(order::Apply{"less.toml", network_text(2) + "[matching]\nloss_wait_ms = 60000\n"}));
  rig.world.run_for(5s);
  ASSERT_TRUE(rig.order(order::Apply{"same.toml", network_text(3)}));
  rig.probes["s2-h"].cut = false;
  EXPECT_EQ(rig.await_final("c1", begin, begin + 30, 20s), "");
}

TEST(Keeping, ABatchForAFinalSecondIsNamedOnceWhicheverCollectorTakesIt) {
  Rig rig(1, 6, 2);
  constexpr Second minute = 1'400'000'040;
  const auto named = [&] {
    uint64_t batches = 0;
    for (const auto& [name, server] : rig.servers) batches += server.collector->self().batches_too_late;
    return batches;
  };
  for (const auto& [name, probe] : rig.probes) rig.replay(name, minute + 2, minute + 6);
  rig.world.run_for(5s);
  std::ignore = rig.ask("c1", {.start = minute, .end = minute + 60, .step = 60});
  rig.world.run_for(5s);
  for (size_t target = 0; target < rig.servers.size(); ++target) {
    EXPECT_EQ(named(), target);
    rig.probes["s0-h"].target = target;
    rig.offer("s0-h", rig.batch_of("s0-h", first_slot_of(minute + 40) + static_cast<Slot>(target)));
    rig.world.run_for(1s);
  }
  EXPECT_EQ(named(), rig.servers.size());
}

TEST(Keeping, AReplayFromBeforeTheOldestVersionIsNamedAsTooLate) {
  Rig rig(1, 1, 2);
  rig.all_go_live();
  for (size_t edit = 0; edit <= most_revisions; ++edit) {
    rig.world.run_for(1s);
    ASSERT_TRUE(rig.order(order::Apply{"edited.toml", fmt::format("{}# {}\n", network_text(2), edit)}));
  }
  rig.replay("s0-h", rig_start - 7200, rig_start - 7199);
  rig.world.run_for(1s);
  EXPECT_EQ(rig.servers["c1"].collector->self().batches_too_late, slots_per_second);
}

}  // namespace
}  // namespace sojourn::cluster
