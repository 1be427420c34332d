// Collectors and probes of different releases in one cluster.
#include <gmock/gmock.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Level present = levels_of_this_release().newest;
const Levels older{present, present};
const Levels newer{present, present + 1};
const Levels two_ahead{present + 1, present + 2};

class Upgrade : public testing::Test {
 protected:
  Upgrade() {
    rig.all_go_live();
    rig.keep_reading();
    rig.world.run_for(2s);
  }

  void install(const std::string& name, Levels levels) {
    rig.crash(name, false);
    rig.servers[name].levels = levels;
    rig.start(name);
    rig.world.run_for(3s);
  }
  void upgrade_all() {
    for (const char* name : {"c1", "c2", "c3"}) install(name, newer);
    for (auto& [name, probe] : rig.probes) probe.levels = newer;
    rig.world.run_for(2s);
  }
  std::string raise(bool leaves_probes = false) {
    const auto outcome = rig.order(order::RaiseLevel{leaves_probes});
    return outcome ? *outcome : outcome.error().message;
  }
  auto installing(const std::string& name, Levels levels) {
    return [=, this] { install(name, levels); };
  }

  Rig rig{1, 3, 2};
};

TEST_F(Upgrade, NamesThoseWhoLagAndRaisesTheLevelOnlyWithNone) {
  EXPECT_EQ(rig.status("c1").level.next, std::nullopt);
  EXPECT_THAT(raise(), HasSubstr("no collector in reach has a later one"));
  install("c2", newer);
  for (const char* name : {"c1", "c2"}) EXPECT_THAT(rig.status(name).level.lagging_collectors, ElementsAre("c1", "c3"));
  EXPECT_THAT(raise(true), HasSubstr("out of reach: c1, c3;"));

  upgrade_all();
  rig.probes["s1-h"].levels = older;
  rig.world.run_for(2s);
  EXPECT_THAT(raise(), HasSubstr("have not been heard: s1-h;"));
  EXPECT_EQ(rig.status("c3").level.in_force, present);
  EXPECT_THAT(raise(true), HasSubstr("can now go back"));
  EXPECT_THAT(raise(), HasSubstr("no collector in reach has a later one"));
  const LevelView level = rig.status("c3").level;
  EXPECT_EQ(level.in_force, present + 1);
  EXPECT_THAT(level.lagging_collectors, IsEmpty());
  EXPECT_THAT(level.lagging_probes, ElementsAre("s1-h"));
  EXPECT_EQ(rig.await_final("c1", rig_start + 4, rig.now(), 10s), "");
  EXPECT_LT(rig.worst_time_to_final, 10s);
}

TEST_F(Upgrade, RefusesAFileThatAProbeOfTheLastReleaseCouldNotRead) {
  const order::Apply order{"next.toml", network_text(2) + "[matching]\noutside_tunnels = 'unrelated'\n"};
  rig.probes["s1-h"].levels = {present - 1, present - 1};
  rig.world.run_for(2s);
  EXPECT_THAT(rig.order(order).error().message,
              HasSubstr("outside_tunnels needs level 3, which these probes lack: s1-h"));
  rig.probes["s1-h"].levels = older;
  rig.world.run_for(2s);
  EXPECT_TRUE(rig.order(order));
}

TEST_F(Upgrade, RefusesATunnelWhileAProbeIsBelowItsLevel) {
  const order::Apply order{
      "next.toml", network_text(2) + "[[tunnel]]\nsites = ['s0', 's1']\nouter = ['198.51.100.7', '203.0.113.1']\n"};
  rig.probes["s1-h"].levels = {2, 2};
  rig.world.run_for(2s);
  EXPECT_THAT(rig.order(order).error().message, HasSubstr("tunnel needs level 3, which these probes lack: s1-h"));
  rig.probes["s1-h"].levels = older;
  rig.world.run_for(2s);
  EXPECT_TRUE(rig.order(order));
}

TEST_F(Upgrade, WaitsForACollectorThatIsDownSinceItMayComeBackOlder) {
  upgrade_all();
  rig.crash("c3", false);
  rig.world.run_for(2s);
  EXPECT_THAT(raise(), HasSubstr("out of reach: c3;"));
}

TEST_F(Upgrade, AnOlderReleaseStartsOnlyUntilTheLevelIsRaised) {
  upgrade_all();
  install("c1", older);
  EXPECT_TRUE(rig.await_settled(10s));
  install("c1", newer);
  ASSERT_THAT(raise(), HasSubstr("can now go back"));
  rig.world.run_for(2s);
  EXPECT_THAT(installing("c1", older), testing::ThrowsMessage<std::exception>(HasSubstr("install a newer one")));
}

TEST_F(Upgrade, AnOlderReleaseOnAnOldDiskIsNamedAndKeptOut) {
  auto copy = rig.servers["c1"].disk->clone();
  upgrade_all();
  ASSERT_THAT(raise(), HasSubstr("can now go back"));
  rig.crash("c1", false);
  rig.servers["c1"].disk = std::move(copy);
  rig.servers["c1"].levels = older;
  rig.start("c1");
  rig.world.run_for(10s);
  EXPECT_FALSE(rig.servers["c1"].collector->self().ready);
  EXPECT_EQ(rig.servers["c1"].collector->self().blocks_committed, 0);
  EXPECT_THAT(rig.status("c2").problems, Contains(HasSubstr("c2 cannot reach c1: its release has only level")));
  EXPECT_THAT(rig.status("c1").problems, Contains(HasSubstr("the release of c1 has only level")));
  EXPECT_EQ(rig.await_final("c2", rig_start + 4, rig.now(), 10s), "");
}

TEST_F(Upgrade, AReleaseThatLacksTheLevelInForceSaysWhatWasSkipped) {
  upgrade_all();
  EXPECT_THAT(installing("c1", two_ahead),
              testing::ThrowsMessage<std::exception>(HasSubstr("run `sojourn raise-level` first")));
}

TEST_F(Upgrade, NamesAProbeThatIsTooFarAhead) {
  rig.probes["s0-e"].levels = two_ahead;
  rig.world.run_for(2s);
  EXPECT_THAT(rig.status("c1").problems, Contains(HasSubstr("s0-e spools its reports")));
}

}  // namespace
}  // namespace sojourn::cluster
