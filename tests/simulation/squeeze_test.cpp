#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/simulation.h"

namespace sojourn::simulation {
namespace {

TEST(Squeeze, TwiceTheCapacityThinsTheSamplingAndBreaksNoPromise) {
  spdlog::set_level(spdlog::level::off);
  Outcome outcome = simulate(1, {.squeeze = Squeeze::cores});
  EXPECT_EQ(describe(1, outcome), "");
  EXPECT_EQ(outcome.counts["runs in which probes were asked to thin"], 1);
}

TEST(Squeeze, ShardsWithNoMemoryGiveTheSameRowsInTime) {
  spdlog::set_level(spdlog::level::off);
  uint64_t runs_with_turns = 0;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Outcome outcome = simulate(seed, {.mode = Mode::single, .squeeze = Squeeze::memory});
    EXPECT_EQ(describe(seed, outcome), "");
    runs_with_turns += outcome.counts["runs in which shards had no memory"];
  }
  EXPECT_GT(runs_with_turns, 0);
}

TEST(Squeeze, ShardsWithNoMemoryJudgeTheLastSecondsOfTheirInput) {
  spdlog::set_level(spdlog::level::off);
  EXPECT_EQ(describe(7730004018, simulate(7730004018, {.squeeze = Squeeze::memory})), "");
}

}  // namespace
}  // namespace sojourn::simulation
