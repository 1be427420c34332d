#include "clock/jumps.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace sojourn::clock {
namespace {

TEST(Jumps, ALaterQueueHidesNoneNearTheStart) {
  const auto jump_of = [](Us step) {
    std::vector<Limit> limits;
    for (int packet = 0; packet < 300; ++packet) {
      const Us sent = 10'000.0 * packet;
      const Us queue = std::max(0.0, (sent - 800'000) / 8);
      limits.push_back({sent, sent + 15'000 + queue + (packet < 8 ? step : 0)});
    }
    return find_jump({.limits = limits}, 200e-6);
  };
  const Step step = jump_of(60'000).value_or(Step{});
  EXPECT_GE(step.size, 60'000);
  EXPECT_TRUE(step.within({100'000, 100'000}));
  EXPECT_FALSE(jump_of(0));
}

}  // namespace
}  // namespace sojourn::clock
