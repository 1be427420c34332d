#include "io/resend_guard.h"

#include <gtest/gtest.h>

namespace sojourn::io {
namespace {

constexpr uint64_t rate = 8900;
constexpr size_t chunk = 780;

Flight flight(size_t chunks, std::chrono::milliseconds round_trip, std::chrono::milliseconds since_last_sent) {
  return {.unacknowledged_bytes = chunks * chunk, .round_trip = round_trip, .since_last_sent = since_last_sent};
}

TEST(ResendGuard, OnAShortWayOneChunkIsOutAtATime) {
  ResendGuard guard;
  guard.note_write(chunk, 1s);
  EXPECT_EQ(guard.look(flight(1, 20ms, 10ms), rate, 1010ms), chunk);
  EXPECT_EQ(guard.look(flight(0, 20ms, 21ms), rate, 1021ms), 0);
}

TEST(ResendGuard, OnALongWayChunksFlowUntilOneIsOverdue) {
  ResendGuard guard;
  for (int sent = 0; sent < 3; ++sent) {
    EXPECT_EQ(guard.look(flight(sent, 300ms, sent > 0 ? 106ms : 1s), rate, 1s + sent * 106ms), 0);
    guard.note_write(chunk, 1s + sent * 106ms);
  }
  EXPECT_EQ(guard.look(flight(3, 300ms, 106ms), rate, 1318ms), 3 * chunk);
  EXPECT_FALSE(guard.expects_several_resends());
  EXPECT_EQ(guard.look(flight(3, 300ms, 238ms), rate, 1450ms), 3 * chunk);
  EXPECT_TRUE(guard.expects_several_resends());
}

TEST(ResendGuard, AResendHasAWindowToItself) {
  ResendGuard guard;
  guard.note_write(chunk, 1s);
  EXPECT_EQ(guard.look(flight(0, 20ms, 20ms), rate, 1260ms), 1);
  EXPECT_EQ(guard.look(flight(0, 20ms, 100ms), rate, 1340ms), 1);
  EXPECT_EQ(guard.look(flight(0, 20ms, 110ms), rate, 1350ms), 0);
}

}  // namespace
}  // namespace sojourn::io
