#include "cluster/input/probe_liveness.h"

#include <gtest/gtest.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

TEST(ProbeLiveness, GivesUpASlotAfterSixHoursOfWaitingUnlessItIsOffered) {
  fakes::World world(1);
  fakes::Host& host = world.boot({Role::collector, "c1"});
  const Charter draft{.revisions = {{1, 0, network_text(2)}}};
  Agreement agreement(host, host, "c1", {}, draft, or_throw(NetworkTimeline::draw(draft.revisions, nullptr)));
  fakes::FakeDisk disk;
  Peers peers(host, host, agreement, {});
  ProbeRuns probe_runs(host, disk, agreement, peers);
  probe_runs.on_page = [](config::ProbeId) {};
  ProbeLiveness liveness(host, agreement, peers, probe_runs);
  const config::ProbeId probe = config::id_of("s0-h");
  world.run_for(61s);

  std::vector<ProbeLiveness::Wait> waits;
  liveness.note_waits(waits, 0s, SlotRange{0, 100});
  liveness.note_waits(waits, 3h, SlotRange{20, 200});
  liveness.note_waits(waits, 6h - 1s, SlotRange{0, 200});
  EXPECT_TRUE(liveness.given_up(probe).empty());
  liveness.note_waits(waits, 6h + 1min, SlotRange{0, 200});
  EXPECT_EQ(liveness.given_up(probe), RangeSet({20, 100}));

  liveness.hear(probe, 1, {.oldest_unacknowledged = 50}, world.now());
  EXPECT_EQ(liveness.given_up(probe), RangeSet({20, 50}));
  world.run_for(61s);
  EXPECT_EQ(liveness.given_up(probe), RangeSet({20, 100}));
  host.crash(false);
}

}  // namespace
}  // namespace sojourn::cluster
