#include "cluster/input/group_timing.h"

#include <gtest/gtest.h>

namespace sojourn::cluster {
namespace {

constexpr Second second = 1'800'000'000;
constexpr Slot first = first_slot_of(second);

TEST(GroupTiming, LiveBatchesWaitForTheNextGroupAndABacklogDoesNot) {
  GroupTiming timing;
  const Nanos group = GroupTiming::next_group(start_of(first + 1));
  EXPECT_EQ(timing.due(first, 2s, group + 1ms), group + 48ms);
  EXPECT_EQ(timing.due(first, 2s, group + 47ms), group + 48ms);
  EXPECT_EQ(timing.due(first - 8, 2s, group + 1ms), group + 1ms);
}

TEST(GroupTiming, TheSlowBatchesThatEndALossWaitGoAtOnce) {
  for (const auto& [loss_wait, last] : {std::pair(2000ms, first + 3), {1500ms, first + 1}, {1100ms, first}}) {
    GroupTiming timing;
    for (Nanos delay = 10ms; delay <= 320ms; delay += 10ms)
      EXPECT_EQ(timing.due(last, loss_wait, start_of(last + 1) + delay), start_of(last + 1) + delay);
    const Slot next = last + slots_per_second;
    const Nanos end = start_of(next + 1);
    EXPECT_EQ(timing.due(next, loss_wait, end + 10ms), GroupTiming::next_group(end + 10ms));
    EXPECT_LE(timing.due(next, loss_wait, end + 260ms), end + 270ms);
    EXPECT_EQ(timing.due(next, loss_wait, end + 280ms), end + 280ms);
  }
}

}  // namespace
}  // namespace sojourn::cluster
