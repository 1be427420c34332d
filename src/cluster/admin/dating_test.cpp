// The second from which a new version of the network file counts.
#include <gtest/gtest.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

TEST(Dating, AVersionBeginsAfterEveryFinalRowThoughOnlyAnOlderCaptureIsStillHeld) {
  constexpr Second newer = 1'400'000'400;
  for (const int collectors : {3, 6}) {
    Rig rig(1, collectors, 2);
    for (const auto& [name, probe] : rig.probes) rig.replay(name, newer, newer + 5);
    for (int ask = 0; ask < 12; ++ask) {
      rig.world.run_for(5s);
      std::ignore = rig.ask("c1", {.start = newer - 3600, .end = newer + 3600, .step = 3600});
    }
    for (const auto& [name, server] : rig.servers) rig.crash(name, false);
    for (const auto& [name, server] : rig.servers) rig.start(name);
    ASSERT_TRUE(rig.await_settled(20s));
    for (const auto& [name, probe] : rig.probes) rig.replay(name, newer - 86'400, newer - 86'395);
    rig.world.run_for(5s);
    or_throw(rig.order(order::Apply{"next.toml", network_text(2) + "# next\n"}));
    rig.world.run_for(1s);
    const Second since = rig.servers["c1"].collector->history().back().since;
    EXPECT_GE(since, newer + 5);
    EXPECT_LT(since, newer + 86'400) << "it is for whatever is replayed next";
  }
}

}  // namespace
}  // namespace sojourn::cluster
