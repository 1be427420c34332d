#include "batch/reminders.h"

#include <gmock/gmock.h>

#include "batch/slicer.h"

namespace sojourn::batch {
namespace {

using testing::IsEmpty;

Header header_of(OutsideEnds& ends, Nanos end, size_t most_bytes) {
  Header header{.clock = {.start = end - slot_length}};
  ends.fill(header, most_bytes);
  return header;
}

TEST(OutsideEnds, EachBatchGetsTheSmallestOfItsOwnTime) {
  std::vector<packet::OutsideFrame> frames{{300ms, 7}, {310ms, packet::hidden_end}, {320ms, 7}};
  for (uint32_t end = 2000; end > 100; --end) frames.push_back({10ms, end});
  OutsideEnds ends;
  ends.note(frames);
  const OutsideTraffic first = header_of(ends, 250ms, SIZE_MAX).outside;
  ASSERT_EQ(first.ends.size(), most_outside_ends);
  EXPECT_EQ(first.ends.back().hash, 100 + most_outside_ends);
  EXPECT_EQ(first.unnamed_frames, 1900 - most_outside_ends);
  EXPECT_EQ(header_of(ends, 500ms, 0).outside, (OutsideTraffic{{{packet::hidden_end, 1}, {7, 2}}}));
  EXPECT_EQ(header_of(ends, 750ms, SIZE_MAX).outside, OutsideTraffic());
}

uint32_t end_of(uint32_t n) { return n * 0x9e3779b1; }

TEST(OutsideEnds, TheRestAreToldFromThoseThatHeardNothing) {
  for (const size_t most_bytes : {0, 128, 1024}) {
    OutsideEnds ends;
    for (uint32_t n = 1; n <= 200; ++n) ends.note(std::array{packet::OutsideFrame{n * 2ms, end_of(n)}});
    const OutsideTraffic traffic = header_of(ends, 500ms, most_bytes).outside;
    EXPECT_EQ(traffic.unnamed_ends.size(), most_bytes / 2);
    size_t held = 0;
    for (uint32_t n = 1; n <= 200; ++n) {
      EXPECT_TRUE(traffic.may_hold(end_of(n)));
      held += traffic.may_hold(end_of(n * n * n + 200)) ? 1 : 0;
    }
    EXPECT_LT(held, most_bytes == 1024 ? 20 : most_bytes > 0 ? 100 : 200);
  }
}

TEST(OutsideEnds, TwoTruthsAnswersToAnUnnamedEndLookLikeABrowsersFramesToAnother) {
  const auto traffic_with = [](uint32_t end) {
    OutsideEnds ends;
    for (uint32_t n = 1; n <= 2000; ++n) ends.note(std::array{packet::OutsideFrame{1ms, end_of(n)}});
    ends.note(std::vector(10, packet::OutsideFrame{2ms, end}));
    return header_of(ends, 250ms, 4000).outside;
  };
  constexpr uint32_t asker = 0xf000'0000;
  EXPECT_EQ(traffic_with(asker), traffic_with(asker + 1));
  EXPECT_TRUE(traffic_with(asker + 1).may_hold(asker));
}

TEST(OutsideEnds, BrowsingCrowdsOutNoServerAndKeepsToItsShare) {
  constexpr size_t most_bytes = 4000;
  OutsideEnds ends;
  for (uint32_t n = 1; n <= 50'000; ++n) ends.note(std::array{packet::OutsideFrame{1ms, end_of(n), n > 300}});
  const Header header = header_of(ends, 250ms, most_bytes);
  EXPECT_EQ(header.outside.ends.size(), 300);
  EXPECT_EQ(header.outside.unnamed_frames, 0);
  EXPECT_TRUE(header.outside_answers.may_hold(end_of(50'000)));
  EXPECT_LE(encode_report(Batch{.header = header}).size(), encode_report(Batch{}).size() + most_bytes + 16);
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
