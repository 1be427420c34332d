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

TEST(Reports, EveryStoredVersionsAreRead) {
  const Bytes first{1, 0, 7, 8, 18, 0, 0, 4, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 5, 0, 0, 0};
  const Bytes second{2, 0, 7, 8, 18, 0, 0, 4, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 5, 0, 0, 2, 0, 1, 9, 3, 6, 0};
  Batch batch{.header = {.probe = 7, .site = 8, .slot = 9, .one_in_log2 = 4, .clock = {.length = 0ns}, .frames = 5}};
  EXPECT_TRUE(or_throw(decode_report(Bytes(first))) == Report(batch));
  batch.header.outside = {{{0, 1}, {9, 3}}, 6};
  EXPECT_TRUE(or_throw(decode_report(Bytes(second))) == Report(batch));
  const Bytes with_hop{2, 0, 7, 8, 18, 0, 0, 4, 0, 0, 0, 0, 0, 0, 1, 0, 0, 1, 3, 4, 1, 5, 0, 0, 2, 0, 1, 9, 3, 6, 0};
  batch.header.hop_samples = {{3, 4, Direction::inbound}};
  EXPECT_TRUE(or_throw(decode_report(Bytes(with_hop))) == Report(batch));
  const Bytes third{3, 0, 7, 8, 18, 0, 0, 4, 0, 0, 0, 0, 0, 0, 1, 0, 0,
                    1, 3, 4, 1, 2,  1, 5, 0, 0, 2, 0, 1, 9, 3, 6, 1, 0};
  batch.header.hop_samples = {{3, 4, Direction::inbound, 2, true}};
  batch.header.counts_every_direction = true;
  EXPECT_EQ(encode_report(batch), third);
}

}  // namespace
}  // namespace sojourn::batch
