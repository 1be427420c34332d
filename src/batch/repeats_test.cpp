#include "batch/repeats.h"

#include <gmock/gmock.h>

#include <random>

#include "batch/copy_habit.h"

namespace sojourn::batch {
namespace {

using packet::Sample;

class Repeats : public testing::Test {
 protected:
  std::vector<Sample> fresh(size_t count) {
    std::vector<Sample> samples(count);
    for (Sample& sample : samples) sample.digest = random();
    return samples;
  }

  /// What a probe says after 2 s of packets, of which each `every`th passes again 10 ms later. None is sampled.
  uint32_t lag_us(size_t per_slot, uint16_t flows, int every, bool is_two_way = true) {
    CopyHabit habit;
    uint32_t lag = 0;
    for (int slot = 0, count = 0; slot < 8; ++slot) {
      std::vector<Sample> frames;
      for (Sample sample : fresh(per_slot)) {
        sample.stamp = slot * slot_length + random() % 200 * 1ms;
        sample.flow.src_port = ++count % flows;
        if (is_two_way && count % 2 == 0) sample.direction = packet::Direction::inbound;
        frames.push_back(sample);
        sample.stamp += 10ms;
        if (count % every == 0) frames.push_back(sample);
      }
      lag = habit.learn({}, frames, (slot + 1) * slot_length);
    }
    return lag;
  }

  std::mt19937_64 random{1};  // NOLINT(*-msc51-cpp): every run must be the same.
  RepeatFinder finder;
};

TEST_F(Repeats, ThousandsOfLoopingPacketsDoNotMakeAProbeForgetEachOther) {
  std::vector<Sample> circling = fresh(5000);
  for (int lap = 0; lap < 5; ++lap) {
    for (const Kept& kept : finder.fold(circling)) ASSERT_EQ(kept.fall.hops, 2 * lap);
    for (Sample& sample : circling) sample.hop_limit -= 2;
  }
}

TEST_F(Repeats, AreMarkedOnlyIfTheyComeAfterTheLossWaitEvenAtABusyProbe) {
  const std::vector<Sample> samples = fresh(1000);
  for (int slot = 0; slot < 2; ++slot) EXPECT_EQ(std::ranges::count_if(finder.fold(samples), &Kept::is_late_repeat), 0);
  for (int slot = 0; slot < 13 * slots_per_second; ++slot) std::ignore = finder.fold(fresh(6000));
  EXPECT_GE(std::ranges::count_if(finder.fold(samples), &Kept::is_late_repeat), 995);
}

TEST_F(Repeats, OfNearlyAllPacketsOfSeveralFlowsAreATapsHabit) {
  for (const size_t per_slot : {1, 5000}) {
    EXPECT_THAT(lag_us(per_slot, 100, 1), testing::AllOf(testing::Ge(10'000), testing::Le(30'000)));
    EXPECT_EQ(lag_us(per_slot, 100, 3), 0);
    EXPECT_EQ(lag_us(per_slot, 2, 1), longest_copy_lag / 1us);
    EXPECT_EQ(lag_us(per_slot, 1, 1), 0);
  }
}

TEST_F(Repeats, OfAFewPacketsInOneDirectionMayBeResends) {
  EXPECT_EQ(lag_us(1, 100, 1, false), longest_copy_lag / 1us);
  EXPECT_THAT(lag_us(5000, 100, 1, false), testing::AllOf(testing::Ge(10'000), testing::Le(30'000)));
}

}  // namespace
}  // namespace sojourn::batch
