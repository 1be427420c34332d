#include <gtest/gtest.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

TEST(Coverage, ALiveProbeThatComesBackDoesNotHoldUpOldSecondsAsAReplayWould) {
  Rig rig(1, 3, 2);
  const Second ended_at = rig.now() + 5;
  for (const char* name : {"s0-e", "s0-h", "s1-e"}) rig.go_live(name);
  rig.world.run_for(75s);
  rig.probes["s0-e"].live = false;
  rig.offer("s0-e",
            batch::Gap{config::id_of("s0-e"), {slot_at(rig.world.now()), latest_slot}, rig.probes["s0-e"].incarnation});
  rig.world.run_for(1s);
  rig.go_live("s0-e");
  rig.replay("s1-h", ended_at - 2, ended_at);
  rig.world.run_for(8s);
  const std::vector<results::Row> rows = rig.paths("c1", ended_at + 8, ended_at + 10).rows;
  ASSERT_FALSE(rows.empty());
  for (const results::Row& row : rows) EXPECT_EQ(row.state, results::State::final) << row.time;
}

}  // namespace
}  // namespace sojourn::cluster
