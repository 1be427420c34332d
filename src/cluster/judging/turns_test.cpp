// Shards that have no room for their joins.
#include <gmock/gmock.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

TEST(Turns, EndOnceAShardIsLateAndBeginAgainAfterACalm) {
  FullMemory gauge;
  Rig rig(1, 1, 3);
  rig.crash("c1", false);
  rig.servers["c1"].gauge = &gauge;
  rig.start("c1");
  rig.all_go_live();
  const auto takes_turns = [&] { return rig.servers["c1"].collector->self().shards_without_memory > 0; };
  ASSERT_TRUE(rig.world.run_until(takes_turns, 10s));
  rig.servers["c1"].host->set_pool_delay(Pool::compute, 3s);
  rig.world.run_for(15s);
  EXPECT_FALSE(takes_turns());
  rig.servers["c1"].host->set_pool_delay(Pool::compute, 2ms);
  EXPECT_TRUE(rig.world.run_until(takes_turns, 60s));
}

}  // namespace
}  // namespace sojourn::cluster
