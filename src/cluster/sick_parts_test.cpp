// Parts that are slow or nearly full, and second failures, must cost only what they hit.
#include <gmock/gmock.h>

#include "cluster/input/disk_pace.h"
#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::IsEmpty;

TEST(SlowDisk, IsNamedLeadsNothingAndIsNoSpareUntilItRecovers) {
  Rig rig(1, 3, 3);
  rig.all_go_live();
  rig.world.run_for(5s);
  rig.keep_reading();
  rig.servers["c1"].host->set_pool_delay(Pool::disk, 2s);
  rig.world.run_for(25s);
  const Status status = rig.status("c2");
  EXPECT_THAT(status.problems, Contains(ContainsRegex("^c1 has a slow disk")));
  EXPECT_EQ(status.margin.collectors, 0);
  EXPECT_EQ(status.collectors.at(0).shards_led, 0U);
  EXPECT_LT(rig.worst_time_to_final, 10s);

  rig.servers["c1"].host->set_pool_delay(Pool::disk, 2ms);
  rig.world.run_for(25s);
  EXPECT_THAT(rig.status("c2").problems, IsEmpty());
  EXPECT_EQ(rig.status("c2").margin.collectors, 1);
  EXPECT_EQ(rig.status("c2").collectors.at(0).shards_led, 16U);
}

TEST(SlowDisk, IsNamedWithinTenSecondsButNotForOneStall) {
  DiskPace stalled;
  stalled.note(20s, 0, 100s);
  EXPECT_FALSE(stalled.slowness(100s));
  DiskPace slow;
  for (Nanos now = 100s; now < 105s; now += 600ms) slow.note(600ms, 1000, now);
  EXPECT_EQ(slow.slowness(105s), 600ms);
  EXPECT_FALSE(slow.slowness(125s));
}

void expect_to_go_on_without(Rig& rig, const std::vector<std::string>& victims) {
  rig.all_go_live();
  rig.world.run_for(5s);
  rig.keep_reading();
  const Second begin = rig.now();
  for (const std::string& name : victims) rig.crash(name, true);
  rig.world.run_for(30s);
  EXPECT_LT(rig.unacknowledged(), 2 * rig.probes.size());
  EXPECT_EQ(rig.fault_in("c1", begin, rig.now() - 4), "");
  EXPECT_LT(rig.worst_time_to_final, 10s);
  for (const std::string& name : victims) rig.start(name);
  EXPECT_TRUE(rig.await_settled(60s));
  EXPECT_EQ(rig.await_final(victims.front(), begin, rig.now(), 10s), "");
}

TEST(SecondFailure, OfFiveCollectorsStopsNoPath) {
  Rig rig(1, 5, 5);
  expect_to_go_on_without(rig, {"c2", "c4"});
}

TEST(SecondFailure, InAnotherZoneStopsNoPathWhicheverTrioItHits) {
  for (const char* second : {"c3", "c6"}) {
    Rig rig(1, 6, 5, 3);
    expect_to_go_on_without(rig, {"c2", second});
  }
}

TEST(SecondFailure, LeavesWhatOnlyThoseTwoSavedWaitingForThem) {
  Rig rig(1, 5, 5);
  rig.all_go_live();
  rig.world.run_for(5s);
  rig.keep_reading();
  rig.crash("c5", true);
  rig.probes["s0-h"].cut = true;
  const Second begin = rig.now() + 1;
  rig.world.run_for(10s);
  for (const char* name : {"c3", "c4"}) rig.crash(name, true);
  rig.start("c5");
  rig.probes["s0-h"].cut = false;
  rig.world.run_for(30s);
  for (const char* name : {"c3", "c4"}) rig.start(name);
  EXPECT_EQ(rig.await_final("c1", begin, rig.now(), 30s), "");
}

/// c2 is replaced while it and c4 are down, and only c2 returns. A probe then restarts, and so declares a gap.
class OneOfTwoStaysDown : public testing::Test {
 protected:
  OneOfTwoStaysDown() {
    rig.all_go_live();
    rig.world.run_for(5s);
    rig.keep_reading();
    for (const char* name : {"c2", "c4"}) rig.crash(name, true);
    rig.world.run_for(8s);
    rig.start("c2");
    rig.world.run_for(10s);
    restarted_at = rig.now();
    rig.probes["s0-h"].live = false;
    rig.world.run_for(2s);
    rig.go_live("s0-h");
    rig.world.run_for(10s);
  }

  void expect_the_gap_to_turn_final() {
    const auto final_rows = [this] {
      return std::ranges::count(rig.paths("c1", restarted_at - 2, restarted_at + 6).rows, results::State::final,
                                &results::Row::state);
    };
    constexpr int all_rows = 8 * 5 * 4;
    for (int look = 0; look < 24 && final_rows() < all_rows; ++look) rig.world.run_for(5s);
    EXPECT_EQ(final_rows(), all_rows);
  }

  Rig rig{1, 5, 5};
  Second restarted_at = 0;
};

TEST_F(OneOfTwoStaysDown, AGapCountsOnceItIsRemoved) {
  or_throw(rig.order(order::ChangeMembers{.remove = "c4"}));
  expect_the_gap_to_turn_final();
}

// Fails: the newcomer vouches for nothing until c4 is back (journal/bugs/one-of-two-stays-down.md).
TEST_F(OneOfTwoStaysDown, DISABLED_AGapCountsWithNoOrder) { expect_the_gap_to_turn_final(); }

TEST(WaitingInput, IsForetoldToFillTheDisksUntilItsProbesAreRetired) {
  Rig rig(1, 3, 3);
  rig.all_go_live();
  rig.world.run_for(30s);
  rig.probes["s0-h"].cut = rig.probes["s0-e"].cut = true;
  rig.world.run_for(2min);
  EXPECT_THAT(rig.status("c1").problems, IsEmpty());
  for (auto& [name, server] : rig.servers) {
    const CollectorView view = server.collector->self();
    server.disk->set_capacity(server.disk->used_bytes() + 4 * view.input_bytes);
  }
  rig.world.run_for(5s);
  EXPECT_THAT(rig.status("c1").problems,
              Contains(ContainsRegex("^c2 will have a full disk in about [3-9] min, .* s0-e, s0-h;")));

  for (const char* probe : {"s0-e", "s0-h"}) or_throw(rig.order(order::Retire{probe}));
  rig.world.run_for(20s);
  EXPECT_THAT(rig.status("c1").problems, IsEmpty());
}

}  // namespace
}  // namespace sojourn::cluster
