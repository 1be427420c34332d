#include "packet/pipe_headroom.h"

#include <gtest/gtest.h>

namespace sojourn::packet {
namespace {

TEST(PipeHeadroom, OnlyAQuietStreamInALargePipeMayGoUnread) {
  const auto pause_after = [](size_t capacity_bytes, size_t bytes_per_second) {
    PipeHeadroom headroom(capacity_bytes);
    for (Nanos now = 1s; now < 30s; now += 10ms) headroom.note_read(bytes_per_second / 100, now);
    return headroom.safe_pause();
  };
  EXPECT_EQ(pause_after(1 << 20, 2'000'000), 32ms);
  EXPECT_EQ(pause_after(1 << 20, 3'000'000), 0ms);
  EXPECT_EQ(pause_after(64 << 10, 1000), 0ms);
}

TEST(PipeHeadroom, EachBurstEndsThePausesForLonger) {
  PipeHeadroom headroom(1 << 20);
  Nanos now = 1s;
  for (const Nanos wariness : {4s, 16s, 64s}) {
    headroom.note_read(1 << 20, now += 1s);
    headroom.note_read(100, now += wariness - 1s);
    EXPECT_EQ(headroom.safe_pause(), 0ms);
    headroom.note_read(100, now += 1s);
    EXPECT_EQ(headroom.safe_pause(), 32ms);
  }
}

}  // namespace
}  // namespace sojourn::packet
