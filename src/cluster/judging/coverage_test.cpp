#include <gtest/gtest.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

TEST(Coverage, ALiveProbeThatComesBackDoesNotHoldUpOldSecondsAsAReplayWould) {
  Rig rig(1, 3, 2);
  const auto end_input = [&](const std::string& name) {
    Rig::Probe& probe = rig.probes[name];
    probe.live = false;
    rig.offer(name, batch::Gap{config::id_of(name), {slot_at(rig.world.now()), latest_slot}, probe.incarnation});
  };
  rig.all_go_live();
  rig.world.run_for(5s);
  rig.probes["s1-h"].cut = true;
  const Second ended_at = rig.now();
  end_input("s1-h");
  rig.world.run_for(70s);
  end_input("s0-e");
  rig.world.run_for(1s);
  rig.go_live("s0-e");
  rig.probes["s1-h"].cut = false;
  rig.world.run_for(8s);
  const std::vector<results::Row> rows = rig.paths("c1", ended_at + 8, ended_at + 10).rows;
  ASSERT_FALSE(rows.empty());
  for (const results::Row& row : rows) EXPECT_EQ(row.state, results::State::final) << row.time;
}

}  // namespace
}  // namespace sojourn::cluster
