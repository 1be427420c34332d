// Lanes that are asleep turn final by their sites, and wake for whatever could give them rows.
#include <gtest/gtest.h>

#include <random>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

constexpr int sites = 20;

class QuietLanes : public testing::Test {
 protected:
  QuietLanes() {
    rig.sends = [this](int src, int, Slot slot) { return src == 0 && second_of(slot) == burst; };
    rig.all_go_live();
    rig.world.run_for(3s);
  }

  void cut_odd_sites(bool cut) {
    for (auto& [name, probe] : rig.probes) probe.cut = cut && probe.site % 2 == 1;
  }

  /// Changes the batches that the odd sites have yet to send.
  void edit_spools(const std::function<void(batch::Batch&)>& edit) {
    for (auto& [name, probe] : rig.probes) {
      for (auto& [key, waiting] : probe.unacknowledged) {
        if (probe.cut && second_of(key.first) >= burst) edit(std::get<batch::Batch>(waiting.first));
      }
    }
  }

  void restart_collectors() {
    for (const char* name : {"c1", "c2", "c3"}) {
      rig.crash(name, false);
      rig.start(name);
    }
  }

  [[nodiscard]] Second lag() { return rig.now() - rig.status("c1").oldest_unfinished.value_or(rig.now()); }

  Second burst = rig_start + 8;
  Rig rig{1, 3, sites};
};

TEST_F(QuietLanes, KeepTimeAndWakeForOneSecondOfTraffic) {
  rig.world.run_until([&] { return rig.now() == burst + 2; }, 20s);
  EXPECT_EQ(rig.paths("c1", rig_start, rig.now()).rows.size(), sites - 1);
  rig.world.run_for(8s);
  EXPECT_LE(lag(), 2);
  const std::vector<results::Row> rows = rig.paths("c2", rig_start, rig.now()).rows;
  EXPECT_EQ(rows.size(), sites - 1);
  for (const results::Row& row : rows)
    EXPECT_EQ(std::tuple(row.state, row.sent(), row.unknown), std::tuple(results::State::final, 12U, 0U));
}

TEST_F(QuietLanes, ALossOfEverythingIsFoundByACollectorThatNeverSawThePacketsLeave) {
  cut_odd_sites(true);
  rig.world.run_for(20s);
  edit_spools([](batch::Batch& batch) {
    batch.slices.clear();
    batch.header.records = 0;
  });
  cut_odd_sites(false);
  restart_collectors();
  rig.world.run_for(12s);
  EXPECT_LE(lag(), 2);
  const std::vector<results::Row> rows = rig.paths("c1", rig_start, rig.now()).rows;
  EXPECT_EQ(rows.size(), sites - 1);
  EXPECT_EQ(std::ranges::count(rows, 12U, &results::Row::lost), sites / 2);
}

TEST_F(QuietLanes, SitesThatReportLateWithOtherSettingsGetRowsWithAllTheRest) {
  rig.sends = [](int, int, Slot) { return false; };
  cut_odd_sites(true);
  rig.world.run_for(20s);
  edit_spools([](batch::Batch& batch) {
    batch.header.fingerprint = 7;
    batch.header.network_version = 1;
  });
  cut_odd_sites(false);
  restart_collectors();
  rig.world.run_for(12s);
  EXPECT_LE(lag(), 2);
  EXPECT_EQ(rig.paths("c1", burst + 3, burst + 4).rows.size(), sites * sites / 4);
}

TEST_F(QuietLanes, ADeadEdgeProbeHoldsUpNoRollUpOfTheWan) {
  rig.world.run_for(15s);
  rig.probes["s1-e"].live = false;
  rig.world.run_for(60s);
  results::Query minute{.start = burst, .end = burst + 1, .src_site = "s0", .dst_site = "s1"};
  minute.segment = results::Segment::wan;
  minute.step = 60;
  const std::vector<results::Row> rows = rig.ask("c1", minute).rows;
  ASSERT_EQ(rows.size(), 1);
  EXPECT_EQ(rows[0].state, results::State::final);
}

TEST_F(QuietLanes, ThatWaitForASkimCountAsLag) {
  rig.sends = [](int, int, Slot) { return false; };
  rig.world.run_for(10s);
  const Rig::Server& server = rig.servers["c1"];
  EXPECT_EQ(server.collector->self().load, Load());
  server.host->set_pool_delay(Pool::compute, 10h);
  rig.world.run_for(5s);
  EXPECT_GE(server.collector->self().load.lag, 3);
}

using Edit = std::function<void(batch::Batch&)>;

void report_from(Rig& rig, Slot slot, const Edit& edit) {
  rig.world.schedule(std::max(start_of(slot + 1) - rig.world.now(), 0ns), [&rig, slot, edit] {
    for (const auto& [name, probe] : rig.probes) {
      batch::Batch batch = rig.batch_of(name, slot);
      edit(batch);
      rig.offer(name, std::move(batch));
    }
    report_from(rig, slot + 1, edit);
  });
}

/// All probes go live, and each batch is edited before it is first sent.
void report_edited(Rig& rig, const Edit& edit) {
  rig.all_go_live();
  for (auto& [name, probe] : rig.probes) probe.live = false;
  report_from(rig, std::get<batch::Gap>(rig.probes["s0-e"].unacknowledged.begin()->second.first).slots.end, edit);
}

/// Of three sites, the hub has no lane of its own in the path's shard. If a site's clock is `loose`, the source sees
/// the packets too, but half a second after the hub.
std::vector<results::Row> transits_of_a_quiet_second(bool source_is_blind, Nanos hub_is_late_by,
                                                     std::string_view loose = {}) {
  Rig rig(1, 3, 3);
  std::string text = network_text(3);
  text.insert(text.find("prefixes"), "via = [\"s2\"]\n");
  text.replace(text.rfind("edge"), 4, "handoff");
  EXPECT_TRUE(rig.order(order::Apply{"hub.toml", text}));
  rig.sends = [](int src, int dst, Slot) { return src == 0 && dst == 1; };
  const batch::EncodedSlice leaving = rig.batch_of("s0-h", 0).slices.at(0);
  batch::Slice passing;
  or_throw(batch::decode_slice(leaving.bytes.view(), passing));
  rig.sends = [](int, int, Slot) { return false; };
  const Second burst = rig.now() + 15;
  report_edited(rig, [&](batch::Batch& batch) {
    if (source_is_blind && batch.header.probe == config::id_of("s0-h") && batch.header.slot == first_slot_of(burst))
      batch.header.unhealthy.push_back({0, 250'000, Reason::capture_drops});
    if (!loose.empty() && batch.header.probe == config::id_of("s0-h") && batch.header.slot == first_slot_of(burst) + 5)
      batch.slices.push_back(leaving);
    if (batch.header.site == config::id_of(loose)) batch.header.clock.axis_error = 550ms;
    if (batch.header.site != config::id_of("s2") || batch.header.slot != first_slot_of(burst) + (loose.empty() ? 0 : 3))
      return;
    for (batch::Record& record : passing.records)
      record.hop_limit = batch.header.probe == config::id_of("s2-e") ? 60 : 59;
    batch.slices.push_back({packet::peer_between(config::id_of("s0"), config::id_of("s1")), batch::Direction::through,
                            batch::encode_slice(passing)});
  });
  rig.world.run_for(14s);
  for (auto& [name, probe] : rig.probes) probe.cut = probe.site == 2;
  rig.world.run_for(hub_is_late_by);
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  rig.world.run_for(11s);
  EXPECT_GE(rig.status("c1").oldest_unfinished.value_or(rig.now()), rig.now() - 2);
  return rig.ask("c1", {.start = burst, .end = burst + 1, .segment = results::Segment::transit}).rows;
}

TEST(AQuietLane, WakesForTrafficThatOnlyItsHubSawHoweverLateThatReports) {
  for (const Nanos lateness : {0s, 4s, 20s}) {
    const std::vector<results::Row> rows = transits_of_a_quiet_second(true, lateness);
    ASSERT_EQ(rows.size(), 1) << lateness / 1s;
    EXPECT_EQ(std::tuple(rows[0].state, rows[0].delivered), std::tuple(results::State::final, 3U));
  }
}

TEST(AQuietLane, HasNoRowsWhileItsSourceSeesNothingLeaveWheneverItsHubReports) {
  for (const Nanos lateness : {0s, 20s}) EXPECT_EQ(transits_of_a_quiet_second(false, lateness).size(), 0);
}

TEST(AQuietLane, WaitsForAHubThatALooseClockMayPutBeforeTheSource) {
  for (const char* loose : {"s0", "s2"}) {
    for (const Nanos lateness : {0s, 4s, 20s}) {
      const std::vector<results::Row> rows = transits_of_a_quiet_second(false, lateness, loose);
      ASSERT_EQ(rows.size(), 1) << loose << ", " << lateness / 1s;
      EXPECT_EQ(std::tuple(rows[0].state, rows[0].delivered), std::tuple(results::State::final, 3U));
    }
  }
}

/// Lone slots of traffic on random paths, half of which lose everything, so that only one end has a slice.
class ScatteredTraffic : public testing::TestWithParam<uint64_t> {
 protected:
  using Burst = std::tuple<Second, int, int>;

  ScatteredTraffic() {
    rig.sends = [this](int src, int dst, Slot slot) {
      return bursts.contains({second_of(slot), src, dst}) && slot % slots_per_second == (src + dst) % slots_per_second;
    };
    report_edited(rig, [](batch::Batch& batch) {
      if (batch.header.site % 2 == 1)
        std::erase_if(batch.slices, [](const auto& slice) { return slice.direction == batch::Direction::inbound; });
    });
  }

  int pick(int count) { return static_cast<int>(random() % count); }

  void strike() {
    const std::string collector = fmt::format("c{}", pick(3) + 1);
    const int kind = pick(8);
    if (kind < 2) {
      rig.crash(collector, kind == 0);
      rig.start(collector);
    } else if (kind == 2) {
      heal_collectors();
      rig.isolate(collector, pick(2) == 0);
    } else if (kind == 3) {
      heal_collectors();
    } else {
      for (auto& [name, probe] : rig.probes) probe.cut = pick(probe.cut ? 2 : 8) == 0;
    }
  }

  void heal_collectors() {
    for (const auto& [name, server] : rig.servers) {
      for (const auto& [other, its_server] : rig.servers) rig.world.set_cut(name, other, false);
      rig.world.set_cut(name, fakes::etcd_name, false);
    }
  }

  void suffer_for(int seconds) {
    for (int slot = 0; slot < seconds * slots_per_second; ++slot) {
      const int src = pick(sites);
      bursts.emplace(rig.now() + 1, src, (src + 1 + pick(sites - 1)) % sites);
      rig.world.run_for(slot_length);
      if (pick(4) == 0) strike();
    }
    heal_collectors();
  }

  /// Returns the first second of that.
  Second list_sites(int count) {
    EXPECT_TRUE(rig.await_settled(20s));
    EXPECT_TRUE(rig.order(order::Apply{"next.toml", network_text(count)}));
    rig.world.run_for(2s);
    return rig.servers["c1"].collector->directory()->revisions.back().in_force_from;
  }

  std::mt19937_64 random{GetParam()};
  std::set<Burst> bursts;
  Rig rig{GetParam(), 3, sites};
};
INSTANTIATE_TEST_SUITE_P(Seeds, ScatteredTraffic, testing::Range<uint64_t>(0, 2));

TEST_P(ScatteredTraffic, GetsAllItsRowsThroughFaultsAndWhileSitesGoAndComeBack) {
  constexpr int staying = sites - 3;
  suffer_for(8);
  const Second gone = list_sites(staying);
  suffer_for(8);
  const SlotRange away{gone, list_sites(sites)};
  suffer_for(12);
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  rig.world.run_for(20s);

  EXPECT_GE(rig.status("c1").oldest_unfinished.value_or(rig.now()), rig.now() - 3);
  std::set<Burst> found;
  for (const results::Row& row : rig.paths("c1", rig_start, rig.now()).rows) {
    EXPECT_EQ(row.state, results::State::final);
    if (row.sent() == 3) found.emplace(row.time, std::stoi(row.src_site.substr(1)), std::stoi(row.dst_site.substr(1)));
  }
  std::erase_if(bursts, [&](const Burst& burst) {
    return away.contains(std::get<0>(burst)) && std::max(std::get<1>(burst), std::get<2>(burst)) >= staying;
  });
  std::vector<Burst> wrong;
  std::ranges::set_symmetric_difference(found, bursts, std::back_inserter(wrong));
  EXPECT_EQ(wrong, std::vector<Burst>());
}

}  // namespace
}  // namespace sojourn::cluster
