#include "batch/reminders.h"

#include <gmock/gmock.h>

#include "batch/slicer.h"

namespace sojourn::batch {
namespace {

using testing::IsEmpty;

TEST(OutsideEnds, EachBatchGetsTheSmallestOfItsOwnTime) {
  std::vector<packet::OutsideFrame> frames{{300ms, 7}, {310ms, packet::hidden_end}, {320ms, 7}};
  for (uint32_t end = 1000; end > 100; --end) frames.push_back({10ms, end});
  OutsideEnds ends;
  ends.note(frames);
  const OutsideTraffic first = ends.take_before(250ms);
  ASSERT_EQ(first.ends.size(), most_outside_ends);
  EXPECT_EQ(first.ends.back().hash, 100 + most_outside_ends);
  EXPECT_EQ(first.unnamed_frames, 900 - most_outside_ends);
  EXPECT_EQ(ends.take_before(500ms), (OutsideTraffic{{{packet::hidden_end, 1}, {7, 2}}}));
  EXPECT_EQ(ends.take_before(750ms), OutsideTraffic());
}

TEST(OutsideEnds, TheRestAreToldFromThoseThatHeardNothing) {
  const auto end_of = [](uint32_t n) { return n * 0x9e3779b1; };
  for (const size_t most_bytes : {0, 100, 512}) {
    OutsideEnds ends;
    for (uint32_t n = 1; n <= 200; ++n) ends.note(std::array{packet::OutsideFrame{n * 2ms, end_of(n)}});
    const OutsideTraffic traffic = ends.take_before(500ms, most_bytes);
    EXPECT_EQ(traffic.unnamed_ends.size(), std::bit_floor(most_bytes));
    size_t held = 0;
    for (uint32_t n = 1; n <= 200; ++n) {
      EXPECT_TRUE(traffic.may_hold(end_of(n)));
      held += traffic.may_hold(end_of(n * n * n + 200)) ? 1 : 0;
    }
    EXPECT_LT(held, most_bytes == 512 ? 20 : most_bytes > 0 ? 100 : 200);
  }
}

/// For how long batches with this trouble, or none, go on naming a path after its last packet.
Nanos time_remembered(std::optional<Reason> reason) {
  Slicer slicer;
  const packet::Sample sample{.peer = 2};
  Batch batch;
  slicer.fill(batch, {&sample, 1}, SIZE_MAX);
  Nanos time{};
  for (; time < 1h; time += slot_length) {
    batch = {};
    if (reason) batch.header.unhealthy = {{0, 250'000, *reason}};
    slicer.fill(batch, {}, SIZE_MAX);
    if (batch.slices.empty()) break;
    EXPECT_EQ(batch.slices.at(0).bytes.size(), encode_slice({}).size());
  }
  return time;
}

TEST(ActivePaths, ABlindTapGoesOnNamingThem) {
  EXPECT_EQ(time_remembered(Reason::link_down), 1h);
  EXPECT_EQ(time_remembered(Reason::tap_silent), 10min);
  EXPECT_EQ(time_remembered(Reason::not_capturing), 0s);
  EXPECT_EQ(time_remembered(std::nullopt), 0s);
}

TEST(ActivePaths, OneThatWasIdleForAMinuteIsForgotten) {
  ActivePaths paths;
  paths.note({2, Direction::inbound});
  for (Nanos time{}; time < 60s; time += slot_length) EXPECT_THAT(paths.advance({}), IsEmpty());
  EXPECT_THAT(paths.advance(std::array{Unhealthy{0, 1, Reason::link_down}}), IsEmpty());
}

}  // namespace
}  // namespace sojourn::batch
