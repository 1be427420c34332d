#include "cluster/gaps/runs.h"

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

constexpr Nanos noon = 1'800'000'000s;
constexpr Slot hour = 1h / slot_length;

/// The first run of a folder, heard as it began. Its first report is of `first`.
Runs::value_type folder(Nanos began, Slot first, std::optional<Slot> ending = std::nullopt) {
  const auto origin = static_cast<uint64_t>(began / 1ms);
  cluster::Run run{began.count(), {{Reason::not_capturing, SlotRange{earliest_slot, first}}}, {}, origin, began};
  if (ending) run.endings[Reason::not_capturing] = *ending;
  return {origin, run};
}

TEST(LeftToLiveRun, IsTheTimeOfEveryFolderThatMayBeSpooling) {
  const Slot live = slot_at(noon);
  const auto replay = folder(noon + 2h, live - hour, live - hour + 40);
  const SlotRange spooled{live + hour, live + 2 * hour};
  const auto killed_replay = folder(noon + 2h - 5s, live - hour);
  EXPECT_TRUE(left_to_live_run({folder(noon, live), killed_replay, replay}, 100).contains(spooled));
  EXPECT_TRUE(left_to_live_run({folder(noon, live, live + hour), replay}, 100).contains(spooled)) << "its next run";
  EXPECT_TRUE(left_to_live_run({folder(noon, live - 3 * hour, live - 2 * hour), replay}, 100).empty()) << "a file";
}

TEST(LeftToLiveRun, IncludesTheTimeBetweenTwoFilesOfOneFolder) {
  const Slot live = slot_at(noon);
  Runs runs{folder(noon, live), folder(noon + 2h, live - hour, live - hour + 40)};
  auto [incarnation, second] = folder(noon + 3h, 0, live + hour + 40);
  second.origin = runs.rbegin()->first;
  second.gaps[Reason::not_capturing] = SlotRange{live - hour + 40, live + hour};
  runs[incarnation] = second;
  const RangeSet left = left_to_live_run(runs, 100);
  EXPECT_TRUE(left.contains(SlotRange{live, live + hour - 100}));
  EXPECT_FALSE(left.overlaps({live + hour - 100, live + hour + 140}));
}

TEST(LeftToLiveRun, IsNothingIfOnlyACollectorsClockMakesTheNewFolderAReplay) {
  auto replacement = folder(noon + 1h, slot_at(noon + 1h));
  replacement.second.began += 6h;
  EXPECT_TRUE(left_to_live_run({folder(noon, slot_at(noon)), {replacement.first, replacement.second}}, 100).empty());
}

}  // namespace
}  // namespace sojourn::cluster
