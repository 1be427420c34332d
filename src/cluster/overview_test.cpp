#include <gtest/gtest.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

TEST(Overview, FinalSecondsStayFinishedWhileAShardsLeaderIsOutOfReach) {
  Rig rig(1, 5, 4);
  rig.all_go_live();
  rig.world.run_for(15s);
  const Second finished = rig.now() - 8;
  rig.crash("c4", false);
  for (int look = 0; look < 30; ++look) {
    rig.world.run_for(50ms);
    for (const char* name : {"c1", "c2", "c3", "c5"})
      ASSERT_GE(rig.status(name).oldest_unfinished.value_or(finished), finished) << name;
  }
}

TEST(Overview, ACollectorKnowsWhenItIsOutOfTouch) {
  Rig rig(1, 3, 2);
  rig.all_go_live();
  rig.world.run_for(5s);
  rig.isolate("c1", false);
  rig.world.run_for(3s);
  EXPECT_TRUE(rig.status("c1").is_out_of_touch);
  EXPECT_FALSE(rig.status("c2").is_out_of_touch);
}

TEST(Overview, ARestartedCollectorKnowsThatItDidNotCommitTheLastMinutes) {
  Rig rig(1, 1, 2);
  rig.all_go_live();
  rig.world.run_for(8s);
  EXPECT_TRUE(rig.status("c1").shards_lately_led_elsewhere.empty());
  rig.crash("c1", false);
  rig.start("c1");
  rig.world.run_for(8s);
  EXPECT_EQ(rig.status("c1").shards_lately_led_elsewhere.size(), shard_count);
  rig.world.run_for(2min);
  EXPECT_TRUE(rig.status("c1").shards_lately_led_elsewhere.empty());
}

}  // namespace
}  // namespace sojourn::cluster
