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

}  // namespace
}  // namespace sojourn::simulation
