// Faults that one collector sees and another does not: a single link, a single job, a version of the charter.
#include <gmock/gmock.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

TEST(PartialFaults, AJobThatHangsHoldsUpNoBacklog) {
  std::vector<std::string> problems;
  for (const char* victim : {"c1", "c2", "c3"}) {
    Rig rig(1, 3, 2);
    for (const auto& [name, probe] : rig.probes) rig.replay(name, rig_start - 100, rig_start - 20);
    auto& reports = rig.probes["s0-h"].unacknowledged;
    const auto late = reports;
    std::erase_if(reports, [](const auto& report) { return second_of(report.first.first) == rig_start - 80; });
    rig.world.run_for(10s);
    rig.servers[victim].host->set_pool_delay(Pool::compute, 10h);
    reports = late;
    rig.world.run_for(8s);
    rig.servers[victim].host->set_pool_delay(Pool::compute, 0s);
    rig.all_go_live();
    EXPECT_EQ(rig.await_final("c2", rig_start - 100, rig_start - 75, 60s), "") << victim;
    rig.world.run_for(1s);
    std::ranges::copy(rig.status("c2").problems, std::back_inserter(problems));
  }
  EXPECT_THAT(problems, testing::ElementsAre(testing::HasSubstr("has been matching")));
}

TEST(PartialFaults, ARelieverThatHangsHoldsUpNoSecond) {
  Rig rig(1, 3, 2);
  rig.all_go_live();
  rig.world.run_for(10s);
  const auto next_to_commit = [&] {
    std::map<std::string, uint64_t> before;
    for (const auto& [name, server] : rig.servers) before[name] = server.collector->self().blocks_committed;
    for (int look = 0; look < 200; ++look) {
      rig.world.run_for(100ms);
      for (const auto& [name, server] : rig.servers) {
        if (server.collector->self().blocks_committed > before[name]) return name;
      }
    }
    return std::string();
  };
  const std::string first = next_to_commit();
  rig.servers.at(first).host->set_pool_delay(Pool::compute, 8s);
  rig.world.run_for(6s);
  rig.servers.at(first).host->set_pool_delay(Pool::compute, 0s);
  rig.world.run_for(8s);
  const std::string reliever = next_to_commit();
  ASSERT_NE(reliever, first);
  rig.servers.at(reliever).host->set_pool_delay(Pool::compute, 10h);
  const Second hung_at = rig.now();
  EXPECT_EQ(rig.await_final(first, hung_at - 3, hung_at + 1, 7s), "");
}

TEST(PartialFaults, JobsThatAreSlowEverywhereStillFinish) {
  Rig rig(1, 3, 2);
  for (const auto& [name, probe] : rig.probes) rig.replay(name, rig_start - 100, rig_start - 20);
  auto& reports = rig.probes["s0-h"].unacknowledged;
  const auto late = reports;
  std::erase_if(reports, [](const auto& report) { return second_of(report.first.first) == rig_start - 80; });
  rig.world.run_for(10s);
  const auto stuck_at = rig.status("c1").oldest_unfinished;
  for (const auto& [name, server] : rig.servers) server.host->set_slowness({.jobs = 10'000}, *server.disk);
  reports = late;
  rig.world.run_for(600s);
  EXPECT_NE(rig.status("c1").oldest_unfinished, stuck_at);
}

TEST(PartialFaults, OneLinkThatIsDownMovesNoShard) {
  Rig rig(1, 4, 3);
  rig.all_go_live();
  ASSERT_TRUE(rig.await_settled(30s));
  rig.world.set_cut("c1", "c2", true);
  rig.world.run_for(55s);
  for (int look = 0; look < 40; ++look) {
    rig.world.run_for(1s);
    for (const auto& [name, server] : rig.servers) ASSERT_EQ(server.collector->self().shards_held, 36U) << name;
  }
}

TEST(PartialFaults, ARemovedProbeIsWaitedForWhileOneCollectorCannotHearIt) {
  Rig rig(1, 3, 5);
  rig.all_go_live();
  rig.world.run_for(3s);
  const Second begin = rig.now() + 1;
  rig.probes["s4-h"].lag = 100 * slots_per_second;
  rig.probes["s4-h"].target = 1;
  rig.world.run_for(105s);
  rig.world.set_cut("c1", "c2", true);
  ASSERT_TRUE(rig.order(order::Apply{"fewer.toml", network_text(4)}));
  const Second removed = rig.servers["c1"].collector->directory()->revisions.back().in_force_from;
  EXPECT_EQ(rig.await_final("c3", begin, removed, 120s), "");
}

TEST(PartialFaults, ACollectorThatMissedAProbesReturnUndoesNoLaterRetirement) {
  Rig rig(1, 3, 2);
  rig.all_go_live();
  rig.world.run_for(3s);
  Rig::Probe& probe = rig.probes["s1-h"];
  const auto retire = [&] {
    probe.cut = true;
    rig.world.run_for(2s);
    or_throw(rig.order(order::Retire{"s1-h"}));
    rig.world.run_for(5s);
  };
  retire();
  rig.crash("c3", false);
  probe.cut = false;
  rig.world.run_for(8s);
  ASSERT_FALSE(rig.status("c1").probes.back().retired);
  retire();
  rig.start("c3");
  rig.world.run_for(10s);
  EXPECT_TRUE(rig.status("c1").probes.back().retired);
}

}  // namespace
}  // namespace sojourn::cluster
