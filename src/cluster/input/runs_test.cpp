#include "cluster/input/runs.h"

#include <gtest/gtest.h>

namespace sojourn::cluster {
namespace {

Runs run_with_a_gap(uint64_t incarnation) {
  const auto slot = static_cast<Slot>(2 * incarnation);
  Runs runs = runs_of({1, {slot, slot + 1}, incarnation});
  runs[incarnation].rank = slot;
  return runs;
}

TEST(Runs, KeepEveryGapInBoundedRoomWhateverTheOrderAndHoweverOftenTheyCome) {
  constexpr uint64_t restarts = 1000;
  Runs forwards;
  Runs backwards;
  for (uint64_t run = 1; run <= restarts; ++run) {
    forwards = merged(std::move(forwards), run_with_a_gap(run));
    backwards = merged(std::move(backwards), run_with_a_gap(restarts + 1 - run));
  }
  RangeSet gaps;
  for (const auto& [incarnation, run] : forwards) gaps |= run.gaps.at(Reason::not_capturing);
  EXPECT_EQ(gaps.range_count(), restarts);
  EXPECT_LE(forwards.size(), 64U);
  EXPECT_EQ(current_run(forwards)->first, restarts);
  EXPECT_TRUE(forwards == backwards);
  EXPECT_TRUE(merged(forwards, runs_of({1, {2, 3}, 1})) == forwards) << "a resent gap would never be acknowledged";
}

}  // namespace
}  // namespace sojourn::cluster
