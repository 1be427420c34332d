#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/simulation.h"

namespace sojourn::simulation {
namespace {

// An open second reads the lost slot at which `recover` marks the beginning of a probe's term.
TEST(SimulatedRestore, LeavesNoSecondWaitingForALostSlot) {
  spdlog::set_level(spdlog::level::off);
  EXPECT_EQ(describe(88100156, simulate(88100156, {.mode = Mode::restore})), "");
}

// `recover` begins before any probe is heard, and a later second reads reports that were lost.
TEST(SimulatedRestore, HearsTheProbesBeforeItSaysThatNothingIsLost) {
  spdlog::set_level(spdlog::level::off);
  EXPECT_EQ(describe(120000943, simulate(120000943, {.mode = Mode::restore})), "");
}

// In 0.6.0 a second was final from batches that no receipt had confirmed, and was judged again.
TEST(SimulatedRestore, JudgesNothingAgainThatWasSentWithNoReceipt) {
  spdlog::set_level(spdlog::level::off);
  for (const uint64_t seed : {73000704, 91000928, 91001302})
    EXPECT_EQ(describe(seed, simulate(seed, {.mode = Mode::restore})), "");
}

}  // namespace
}  // namespace sojourn::simulation
