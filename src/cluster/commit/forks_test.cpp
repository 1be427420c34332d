// etcd can fork: a member that is put back in time makes a majority with one that was away.
#include <gmock/gmock.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

/// c3 has gone on with c1, and is cut off as c2 returns and c1 goes back.
struct Fork : Rig {
  Fork(bool copy_is_older, Nanos ahead, bool probes_remember = false) : Rig(1, 3, 3) {
    if (probes_remember) probes["s0-e"].milestone.emplace();
    all_go_live();
    world.run_for(8s);
    auto copy = servers["c1"].disk->clone();
    world.run_for(3s);
    crash("c2", false);
    const Registry::Entries entries = world.etcd().entries;
    if (!copy_is_older) copy = servers["c1"].disk->clone();
    world.run_for(ahead);
    crash("c1", false);
    isolate("c3", true);
    world.run_for(2s);
    cut_at = now();
    servers["c1"].disk = std::move(copy);
    world.etcd().entries = entries;
    for (const char* name : {"c1", "c2"}) start(name);
  }

  Second begin = rig_start + 2;
  Second cut_at = 0;
};

TEST(Forks, ADiskThatIsKnownToBeOldHelpsToCommitNothingUntilItHasHeardEveryReplica) {
  Fork rig(true, 15s);
  rig.world.run_for(6s);
  rig.crash("c1", false);
  rig.start("c1");
  rig.world.run_for(6s);
  EXPECT_THAT(rig.status("c2").problems, Contains(HasSubstr("put back in time")));
  rig.world.heal_all();
  rig.world.run_for(2s);
  ASSERT_TRUE(rig.order(order::Recover{}));
  for (const char* name : {"c1", "c2", "c3"}) EXPECT_EQ(rig.await_final(name, rig.begin, rig.now(), 20s), "") << name;
}

TEST(Forks, AProbeThatHasStayedUpStopsTheSecondChain) {
  Fork rig(false, 15s, true);
  rig.keep_reading();
  rig.world.run_for(10s);
  EXPECT_THAT(rig.status("c2").problems, Contains(HasSubstr("rolled back")));
  rig.world.heal_all();
  rig.world.run_for(2s);
  EXPECT_THAT(or_throw(rig.order(order::Recover{})), testing::Not(HasSubstr("are gone")));
  for (const char* name : {"c1", "c2", "c3"}) EXPECT_EQ(rig.await_final(name, rig.begin, rig.now(), 20s), "") << name;
}

/// c1 and its etcd member were either put back to when c2 stopped, or lost power just then. c3 and the probes are away.
/// In the second case two collectors must go on without the third, so they do in the first.
TEST(TwoTruths, AMachineWasPutBackToWhenAnotherStoppedOrStoppedWithIt) {
  std::array<Registry::Entries, 2> afterwards;
  std::array<std::map<std::string, std::unique_ptr<fakes::FakeDisk>>, 2> disks;
  for (const size_t went_on : {0, 1}) {
    Rig rig(1, 3, 3);
    rig.all_go_live();
    rig.world.run_for(11s);
    rig.crash("c2", false);
    disks.at(went_on)["c1"] = rig.servers["c1"].disk->clone();
    const Registry::Entries copy = rig.world.etcd().entries;
    const Second stopped_at = rig.now();
    if (went_on == 0) rig.crash("c1", false);
    EXPECT_EQ(rig.await_final("c3", stopped_at, stopped_at + 5, 15s).empty(), went_on == 1);
    disks.at(went_on)["c2"] = rig.servers["c2"].disk->clone();

    Rig later(2, 3, 3);
    for (const auto& [name, server] : later.servers) later.crash(name, true);
    later.world.run_for(40s);
    later.world.etcd().entries = copy;
    for (auto& [name, disk] : disks.at(went_on)) {
      later.servers[name].disk = std::move(disk);
      later.start(name);
    }
    later.world.run_for(10s);
    EXPECT_TRUE(later.servers["c1"].collector->self().ready);
    afterwards.at(went_on) = later.world.etcd().entries;
  }
  EXPECT_TRUE(afterwards[0] == afterwards[1]);
}

TEST(Forks, AMilestoneThatTheClusterDidNotMakeStopsNothing) {
  Rig rig(1, 3, 2);
  rig.all_go_live();
  rig.world.run_for(5s);
  rig.probes["s0-e"].milestone = rig.servers["c1"].collector->milestone();
  rig.probes["s0-e"].milestone->blocks += 1000;
  EXPECT_EQ(rig.await_final("c1", rig.now(), rig.now() + 3, 10s), "");
}

TEST(Forks, TwoChainsBecomeOneAndNoPacketCountsTwice) {
  for (const auto& [ahead, apart] : {std::pair(15s, 8s), std::pair(8s, 8s), std::pair(4s, 15s)}) {
    SCOPED_TRACE(ahead.count());
    Fork rig(false, ahead);
    rig.world.run_for(apart);
    rig.world.heal_all();
    rig.world.run_for(2s);
    ASSERT_TRUE(rig.order(order::Recover{}));
    const Second end = rig.now();
    ASSERT_TRUE(rig.await_settled(60s));
    ASSERT_TRUE(rig.order(order::Recover{}));
    for (const char* name : {"c1", "c2", "c3"}) {
      EXPECT_EQ(rig.await_final(name, rig.cut_at + 4, end, 20s), "") << name;
      EXPECT_THAT(rig.status(name).problems, IsEmpty());
      const results::Query sums{.start = rig.cut_at + 4, .end = end, .step = 0, .state = results::State::final};
      for (const results::Row& row : rig.ask(name, sums).rows) EXPECT_LE(row.sent(), 12U * (sums.end - sums.start));
    }
  }
}

}  // namespace
}  // namespace sojourn::cluster
