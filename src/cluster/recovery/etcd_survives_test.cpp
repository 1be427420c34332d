// Every disk is lost and restored from a backup, while etcd lives on.
#include <gmock/gmock.h>

#include "cluster/recovery/restoring_test.h"

namespace sojourn::cluster {
namespace {

class EtcdSurvives : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, EtcdSurvives, testing::Values(0, 1, 4, 9));

/// Probes come and go at random before the backup, before the loss and around `recover`. In the end all are back.
TEST_P(EtcdSurvives, NoSecondStaysProvisionalAndAllThatWasSpooledIsMeasured) {
  Restoring rig;
  std::mt19937_64 random(GetParam());
  for (auto& [name, probe] : rig.probes) probe.started = fakes::World::start;
  const auto stir = [&] {
    for (auto& [name, probe] : rig.probes) probe.cut = random() % 4 == 0;
    rig.world.run_for(1s + random() % 20'000 * 1ms);
  };
  stir();
  const auto backup = rig.backup();
  stir();
  stir();
  for (const auto& [name, server] : rig.servers) rig.crash(name, false);
  for (auto& [name, server] : rig.servers) server.disk = backup->clone();
  const SlotRange spooled{rig.now() + 4, rig.now() + 10};
  rig.world.run_for(10s);
  stir();
  rig.start_all();
  stir();
  or_throw(rig.order(order::Recover{}));
  stir();
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  rig.world.run_for(40s);
  const Status status = rig.status("c1");
  EXPECT_THAT(status.problems, testing::IsEmpty());
  EXPECT_GT(status.oldest_unfinished.value_or(rig.now()), rig.now() - 6);
  EXPECT_EQ(rig.fault_in("c1", spooled.begin, spooled.end), "");
}

}  // namespace
}  // namespace sojourn::cluster
