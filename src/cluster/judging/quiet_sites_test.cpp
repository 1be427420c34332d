// Lanes that are asleep turn final by their sites, and wake for whatever could give them rows.
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace sojourn::cluster
