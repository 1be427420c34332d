#include "io/resend_guard.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <vector>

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

/// Sends whenever the guard allows over a way of 400 ms that loses one chunk, and gives the times of all that left.
std::vector<Nanos> departures_around_a_loss(uint64_t bytes_per_second, Nanos turn) {
  constexpr auto round_trip = 400ms;
  constexpr size_t lost = 10;
  ResendGuard guard;
  std::vector<Nanos> written;
  std::vector<Nanos> left;
  std::optional<Nanos> resent;
  for (Nanos now = 1s; now < 5s; now += 1ms) {
    const auto answered = static_cast<size_t>(std::ranges::upper_bound(written, now - round_trip) - written.begin());
    // TCP allows a quarter of a round trip for reordering.
    if (!resent && written.size() > lost + 1 && now >= written[lost + 1] + round_trip * 5 / 4) {
      resent = now;
      left.push_back(now);
    }
    const bool has_hole = answered > lost && !(resent && now >= *resent + round_trip);
    Flight state = flight(written.size() - (has_hole ? lost : answered), round_trip,
                          std::chrono::floor<std::chrono::milliseconds>(now - (left.empty() ? 0s : left.back())));
    state.resends = resent ? 1 : 0;
    state.arrived = has_hole ? answered - lost - 1 : 0;
    state.lost = state.resent = has_hole && resent ? 1 : 0;
    if (guard.look(state, bytes_per_second, now) > 0 || (!written.empty() && now < written.back() + turn)) continue;
    guard.note_write(chunk, now);
    written.push_back(now);
    left.push_back(now);
  }
  EXPECT_TRUE(resent);
  return left;
}

TEST(ResendGuard, ALossOnALongWayCostsAFewTurnsAndOverfillsNoWindow) {
  for (const size_t chunks : {1, 2}) {
    const Nanos turn = 106ms / chunks;
    const std::vector<Nanos> left = departures_around_a_loss(chunks * 12'000, turn);
    EXPECT_GE(left.size(), 4s / turn - 2);
    for (size_t index = chunks; index < left.size(); ++index) EXPECT_GT(left[index] - left[index - chunks], 100ms);
  }
}

TEST(ResendGuard, AResendThatIsLostGivesWarningToo) {
  ResendGuard guard;
  guard.note_write(chunk, 1s);
  const auto repairing = [](std::chrono::milliseconds since_last_sent) {
    Flight state = flight(1, 300ms, since_last_sent);
    state.resends = state.lost = state.resent = 1;
    return state;
  };
  EXPECT_GT(guard.look(repairing(0ms), rate, 1400ms), 0);
  EXPECT_EQ(guard.look(repairing(200ms), rate, 1600ms), 0);
  EXPECT_EQ(guard.look(repairing(310ms), rate, 1710ms), chunk);
}

TEST(ResendGuard, AResendAndTheChunkBehindItAreARunIfBothAreLost) {
  for (const uint32_t arrived : {1, 2}) {
    ResendGuard guard;
    Flight state = flight(2, 450ms, 0ms);
    state.resends = state.lost = state.resent = state.arrived = 1;
    for (const Nanos at : {1000ms, 1110ms}) guard.note_write(chunk, at);
    EXPECT_GT(guard.look(state, rate, 1650ms), 0);
    for (const Nanos at : {1760ms, 1870ms}) guard.note_write(chunk, at);
    state.unacknowledged_bytes = 4 * chunk;
    state.since_last_sent = 400ms;
    state.arrived = arrived;
    EXPECT_EQ(guard.look(state, rate, 2270ms), 4 * chunk);
    EXPECT_EQ(guard.expects_several_resends(), arrived == 1);
  }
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
