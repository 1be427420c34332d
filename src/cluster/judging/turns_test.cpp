// Shards that have no room for their joins.
#include <gmock/gmock.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

struct FullMemory final : MemoryGauge {
  [[nodiscard]] size_t resident_bytes() const override { return size_t{962} << 20; }
  void give_back() override {}
};

/// A second is scouted as it is judged, and its notices must reach probes before its loss wait is over.
TEST(Turns, JudgeEachSecondInTimeForItsNotices) {
  FullMemory gauge;
  Rig rig(1, 1, 3);
  rig.crash("c1", false);
  rig.servers["c1"].gauge = &gauge;
  rig.start("c1");
  rig.all_go_live();
  rig.world.run_for(10s);
  ASSERT_GT(rig.servers["c1"].collector->self().shards_without_memory, 0);
  for (int look = 0; look < 6; ++look) {
    const Second second = rig.now() - 1;
    rig.world.run_for(std::chrono::seconds(second) + 2750ms - rig.world.now());
    const results::Query query{.start = second, .end = second + 1, .segment = match::Segment::egress};
    EXPECT_EQ(std::ranges::count(rig.ask("c1", query).rows, results::State::final, &results::Row::state), 6) << look;
  }
}

TEST(Turns, EndOnceAShardIsLateAndBeginAgainAfterACalm) {
  FullMemory gauge;
  Rig rig(1, 1, 3);
  rig.crash("c1", false);
  rig.servers["c1"].gauge = &gauge;
  rig.start("c1");
  rig.all_go_live();
  const auto takes_turns = [&] { return rig.servers["c1"].collector->self().shards_without_memory > 0; };
  ASSERT_TRUE(rig.world.run_until(takes_turns, 10s));
  rig.servers["c1"].host->set_pool_delay(Pool::compute, 3s);
  rig.world.run_for(15s);
  EXPECT_FALSE(takes_turns());
  rig.servers["c1"].host->set_pool_delay(Pool::compute, 2ms);
  EXPECT_TRUE(rig.world.run_until(takes_turns, 60s));
}

}  // namespace
}  // namespace sojourn::cluster
