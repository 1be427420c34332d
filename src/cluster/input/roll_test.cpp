#include "cluster/input/roll.h"

#include <gtest/gtest.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

TEST(Roll, GivesUpASlotAfterSixHoursOfWaitingUnlessItIsOffered) {
  fakes::World world(1);
  fakes::Host& host = world.boot({Role::collector, "c1"});
  const Charter draft{.revisions = {{1, 0, network_text(2)}}};
  Agreement agreement(host, host, "c1", {}, draft, or_throw(Atlas::draw(draft.revisions, nullptr)));
  fakes::FakeDisk disk;
  Peers peers(host, host, agreement, {});
  Ledger ledger(host, disk, agreement, peers);
  ledger.on_page = [](config::ProbeId) {};
  Roll roll(host, agreement, peers, ledger);
  const config::ProbeId probe = config::id_of("s0-h");
  world.run_for(61s);

  std::vector<Roll::Wait> waits;
  roll.note_waits(waits, 0s, SlotRange{0, 100});
  roll.note_waits(waits, 3h, SlotRange{20, 200});
  roll.note_waits(waits, 6h - 1s, SlotRange{0, 200});
  EXPECT_TRUE(roll.given_up(probe).empty());
  roll.note_waits(waits, 6h + 1min, SlotRange{0, 200});
  EXPECT_EQ(roll.given_up(probe), RangeSet({20, 100}));

  roll.hear(probe, 1, {.oldest_unacknowledged = 50}, world.now());
  EXPECT_EQ(roll.given_up(probe), RangeSet({20, 50}));
  world.run_for(61s);
  EXPECT_EQ(roll.given_up(probe), RangeSet({20, 100}));
  host.crash(false);
}

}  // namespace
}  // namespace sojourn::cluster
