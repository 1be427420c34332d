// The loss of power and etcd in a cluster's first moments.
#include <gmock/gmock.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

TEST(Founding, DisksAreNotTakenForReplacedOnesFromTheFirstCommitOn) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Rig rig(seed, 3, 2);
    const auto lose_power_and_etcd = [&](bool and_disks) {
      for (const auto& [name, server] : rig.servers) {
        rig.crash(name, true);
        if (and_disks) rig.fit_new_disk(name);
      }
      rig.world.etcd().entries.clear();
      for (const auto& [name, server] : rig.servers) rig.start(name);
    };
    // The rig's own cluster has settled, so another is founded, while the probes have reports waiting.
    for (auto& [name, probe] : rig.probes) probe.origin = probe.incarnation = (probe.started = rig.world.now()) / 1ms;
    rig.all_go_live();
    for (auto& [name, probe] : rig.probes) probe.cut = true;
    rig.world.run_for(4s);
    lose_power_and_etcd(true);
    for (auto& [name, probe] : rig.probes) probe.cut = false;
    const auto has_committed = [](const auto& server) { return server.second.collector->self().blocks_committed > 0; };
    ASSERT_TRUE(rig.world.run_until([&] { return std::ranges::any_of(rig.servers, has_committed); }, 30s));
    lose_power_and_etcd(false);
    EXPECT_THAT(or_throw(rig.order(order::Recover{})), testing::Not(testing::HasSubstr("are gone"))) << seed;
  }
}

}  // namespace
}  // namespace sojourn::cluster
