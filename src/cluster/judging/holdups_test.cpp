// Whether the status says that a lane's `wan` is held up too.
#include <gtest/gtest.h>

#include "cluster/rig_test.h"
#include "cluster/wan_spared.h"

namespace sojourn::cluster {
namespace {

/// It is at s0. All traffic loses a few packets.
class BesideADeadEdge : public testing::Test {
 protected:
  void start(const std::function<bool(int, int, Slot)>& sends) {
    rig.sends = sends;
    rig.all_go_live();
    rig.world.run_for(5s);
    rig.probes["s0-e"].cut = true;
  }

  bool is_wan_spared() {
    rig.world.run_for(12s);
    return rig.status("c1").holdups.at(0).why == wan_is_spared;
  }

  Rig rig{1, 1, 2};
};

TEST_F(BesideADeadEdge, WanIsSparedUntilSomethingElseHoldsItUp) {
  start([](int from, int, Slot) { return from == 0; });
  EXPECT_TRUE(is_wan_spared());
  rig.probes["s1-h"].cut = true;
  EXPECT_FALSE(is_wan_spared());
  rig.probes["s1-h"].cut = false;
  EXPECT_TRUE(is_wan_spared());
  rig.isolate("c1", true);
  EXPECT_FALSE(is_wan_spared());
}

TEST_F(BesideADeadEdge, WanIsNotSparedIfItsLossesWaitForThatEdge) {
  start([](int from, int, Slot) { return from == 1; });
  EXPECT_FALSE(is_wan_spared());
}

TEST_F(BesideADeadEdge, WanIsSparedOnALaneWithNoTraffic) {
  start([](int, int, Slot) { return false; });
  EXPECT_TRUE(is_wan_spared());
}

}  // namespace
}  // namespace sojourn::cluster
