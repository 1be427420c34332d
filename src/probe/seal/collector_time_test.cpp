#include "probe/seal/collector_time.h"

#include <gtest/gtest.h>

namespace sojourn::probe {
namespace {

constexpr Nanos epoch = 1'767'225'600s;

/// The collector answers 5 ms after the ping is sent, and the probe reads that after `took`.
RoundTrip trip(Nanos sent, Nanos took, Nanos collector_error = {}) {
  RoundTrip round_trip;
  round_trip.sent_steady = sent;
  round_trip.received_steady = sent + took;
  round_trip.collector_wall = epoch + sent + 5ms + collector_error;
  return round_trip;
}

TEST(CollectorTime, APongThatWaitedThroughAPauseMovesNothing) {
  for (const Nanos pause : {1s, 6s, 600s}) {
    CollectorTime time(100);
    time.add(trip(0s, 10ms));
    time.add(trip(1s, pause, -400ms));
    EXPECT_EQ(time.from_steady(1s + pause)->offset, epoch);
    EXPECT_LT(time.from_steady(1s + pause)->error, 100ms);
  }
}

TEST(CollectorTime, MovesOnlyAsFarAsSlowTripsProveWhenNoOthersCome) {
  CollectorTime time(100);
  time.add(trip(0s, 10ms));
  for (const Nanos sent : {1s, 8s}) time.add(trip(sent, 6s, -50ms));
  const Offset known = *time.from_steady(14s);
  EXPECT_LT(std::chrono::abs(known.offset - (epoch - 50ms)), 10ms);
  EXPECT_GE(known.error, 6s);
  time.add(trip(14s, 10ms));
  EXPECT_EQ(time.from_steady(15s)->offset, epoch);
}

TEST(CollectorTime, IsUnconfirmedUntilMostCollectorsBearItOutAndOnceItFollowsAnother) {
  CollectorTime time(100);
  const auto hear_a_lone_collector = [&](Nanos sent, Nanos error) {
    RoundTrip lone = trip(sent, 10ms, error);
    lone.is_confirmed = false;
    time.add(lone);
  };
  hear_a_lone_collector(0s, 0s);
  EXPECT_TRUE(time.is_unconfirmed());
  time.add(trip(1s, 10ms));
  hear_a_lone_collector(2s, 0s);
  EXPECT_FALSE(time.is_unconfirmed());
  for (Nanos sent = 3s; sent < 20s; sent += 1s) {
    hear_a_lone_collector(sent, 3s);
    EXPECT_TRUE(time.is_unconfirmed() || time.from_steady(sent)->error >= 3s);
  }
  EXPECT_TRUE(time.is_unconfirmed());
}

}  // namespace
}  // namespace sojourn::probe
