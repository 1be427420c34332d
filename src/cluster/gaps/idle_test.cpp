#include "cluster/gaps/idle.h"

#include <gtest/gtest.h>

namespace sojourn::cluster {
namespace {

const RangeSet near = RangeSet({3730, 3750}) | SlotRange{5410, 5420};
constexpr Second next_day = 90'000;

TEST(Idle, AReplayClosesOnlyWhatAReaderWants) {
  EXPECT_EQ(closable_seconds(near, 5h, next_day, RollUps::none), RangeSet());
  EXPECT_EQ(closable_seconds(near, 7h, next_day, RollUps::none), RangeSet({3600, 7200}));
  EXPECT_EQ(closable_seconds(near, 1s, next_day, roll_ups_for(10)), RangeSet({3720, 3780}) | (SlotRange{5400, 5460}));
  EXPECT_EQ(closable_seconds(near, 1h, next_day, roll_ups_for(60)), RangeSet({3720, 3780}) | (SlotRange{5400, 5460}));
  EXPECT_EQ(closable_seconds(near, 11s, next_day, roll_ups_for(600)), RangeSet({3600, 5460}));
  EXPECT_EQ(closable_seconds(near, 6min, next_day, roll_ups_for(3600)), RangeSet({3600, 7200}));
}

TEST(Idle, LiveProbesCloseTheHourBehindThem) {
  EXPECT_EQ(closable_seconds(near, 0s, 5414, RollUps::none), RangeSet({3600, 5460}));
}

}  // namespace
}  // namespace sojourn::cluster
