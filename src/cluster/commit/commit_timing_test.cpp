#include "cluster/commit/commit_timing.h"

#include <gtest/gtest.h>

namespace sojourn::cluster {
namespace {

TEST(CommitTiming, NoVerdictWaitsBeyondTheAgeOfTheSlowest) {
  CommitTiming timing;
  Nanos now = 1h;
  EXPECT_EQ(timing.wait_for(300ms, now), 0ns);
  const auto settle_for_a_minute = [&](Nanos slowest_tenth) {
    for (int verdict = 0; verdict < 6000; ++verdict)
      std::ignore = timing.wait_for(verdict % 10 == 0 ? slowest_tenth : 300ms, now += 10ms);
  };
  settle_for_a_minute(2400ms);
  EXPECT_EQ(timing.wait_for(300ms, now), CommitTiming::longest_wait);
  EXPECT_EQ(timing.wait_for(2350ms, now), 50ms);
  EXPECT_EQ(timing.wait_for(2400ms, now), 0ns);
  EXPECT_EQ(timing.wait_for(1h, now), 0ns);
  settle_for_a_minute(400ms);
  EXPECT_EQ(timing.wait_for(300ms, now), 100ms);
}

}  // namespace
}  // namespace sojourn::cluster
