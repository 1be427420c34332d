// A data folder reports only to its own cluster, and knows how far it has.
#include <gmock/gmock.h>

#include "probe/probe_rig_test.h"

namespace sojourn::probe {
namespace {

class PinTest : public ProbeRig {
 protected:
  TestProbe& pinned_probe() {
    TestProbe& probe = add_probe();
    probe.boot();
    world.run_for(5s);
    return probe;
  }
};

TEST_F(PinTest, AnotherClusterGetsOnlyTheStatusUntilItSucceedsTheFolders) {
  for (const bool restarts : {false, true}) {
    TestProbe& probe = pinned_probe();
    const batch::ReignId own = collectors.at("c1")->reign();
    set_cut(probe, true);
    const Slot cut_at = slot_at(world.now());
    world.run_for(20s);
    for (auto& [name, collector] : collectors) collector->set_reign(collector->reign() + 1);
    if (restarts) {
      probe.crash();
      probe.boot();
    }
    world.heal_all();
    world.run_for(30s);
    EXPECT_FALSE(from(probe).covered.overlaps({cut_at, latest_slot}));
    EXPECT_GT(from(probe).status.unacknowledged_batches, 45U * slots_per_second);
    EXPECT_EQ(from(probe).status.pin.reign, own);
    EXPECT_THAT(from(probe).status.pin.sent_until, testing::AllOf(testing::Ge(from(probe).covered.hull().end),
                                                                  testing::Le(cut_at + 4 * slots_per_second)));
    for (auto& [name, collector] : collectors) collector->succeeds = own;
    world.run_for(30s);
    EXPECT_TRUE(current(probe));
    EXPECT_EQ(from(probe).status.pin.reign, own + 1);
    probe.crash();
  }
}

TEST_F(PinTest, TheMarkCoversAllThatWasSentWheneverThePowerFails) {
  TestProbe& probe = pinned_probe();
  const batch::ReignId own = collectors.at("c1")->reign();
  for (Nanos welcome_for = 500ms; welcome_for < 2500ms; welcome_for += 37ms) {
    for (auto& [name, collector] : collectors) collector->set_reign(own);
    world.run_for(welcome_for);
    probe.crash();
    for (auto& [name, collector] : collectors) collector->set_reign(0);
    probe.boot();
    world.run_for(3s);
    EXPECT_GE(from(probe).status.pin.sent_until, from(probe).covered.hull().end);
  }
}

TEST_F(PinTest, TheMarkStandsStillWhileTheCollectorsDisksAreFull) {
  for (auto& [name, collector] : collectors)
    collector->published = std::make_shared<const batch::Directory>(batch::Directory{.level = 2});
  TestProbe& probe = pinned_probe();
  const auto make_room = [&](std::optional<Slot> last) {
    for (auto& [name, collector] : collectors)
      collector->room_until = (collector->last_slot = last).value_or(latest_slot);
  };
  const Slot full = slot_at(world.now() + 2s);
  for (const Slot last : {full, full + 20 * slots_per_second}) {
    make_room(last);
    world.run_for(60s);
    EXPECT_TRUE(from(probe).covered.contains({earliest_slot, last}));
    EXPECT_LT(from(probe).status.pin.sent_until, last + 10 * slots_per_second);
  }
  make_room(std::nullopt);
  world.run_for(20s);
  EXPECT_TRUE(current(probe));
}

TEST_F(PinTest, AProbeLeavesACollectorWithNoRoomForOneThatHasSome) {
  for (auto& [name, collector] : collectors)
    collector->published = std::make_shared<const batch::Directory>(batch::Directory{.level = 2});
  TestProbe& probe = pinned_probe();
  collector_of(probe).last_slot = slot_at(world.now());
  world.run_for(8s);
  EXPECT_TRUE(current(probe));
}

TEST_F(PinTest, ItsOwnCollectorIsFoundAmongManyThatTurnItAway) {
  std::vector<Member> members;
  for (uint16_t number = 1; number <= 9; ++number) {
    members.push_back({fmt::format("c{}", number), {"h", number}});
    if (number > 3) boot_collector(members.back().name);
  }
  TestProbe& probe = add_probe();
  probe.settings.collectors = members;
  probe.boot();
  const batch::ReignId own = collectors.at("c1")->reign();
  for (const Member& member : members) {
    for (auto& [name, collector] : collectors) collector->set_reign(name == member.name ? own : 0);
    world.run_for(25s);
    EXPECT_EQ(probe.probe->view().collector, member.name);
  }
  EXPECT_LT(peak_percent, 1);
}

}  // namespace
}  // namespace sojourn::probe
