// A clock that is behind waits for the axis, but only for as long as it stays behind.
#include "probe/seal/live_test.h"

namespace sojourn::probe {
namespace {

void expect_measuring_after_the_mend(Live& live) {
  live.source_lie = 0ns;
  live.run(70s);
  const Nanos since = live.now;
  live.run(10s);
  EXPECT_EQ(live.missing(since, since + 8s), 0);
  EXPECT_LT(live.misplacement(since), 2ms);
}

TEST(AxisWait, EndsWhenASourceThatWasBehindAtTheStartIsMended) {
  for (const CaptureKind capture : {CaptureKind::interface, CaptureKind::stream}) {
    Live live(capture, chrony_clock, slot_at(t0 - 3s));
    live.frame_gap = 50ms;
    live.round_trip.reset();
    live.source_lie = -1h;
    live.run(5s);
    live.round_trip = 2ms;
    expect_measuring_after_the_mend(live);
  }
}

TEST(AxisWait, EndsWhenASourceThatFellBehindIsMended) {
  for (const CaptureKind capture : {CaptureKind::interface, CaptureKind::stream}) {
    Live live(capture, chrony_clock);
    live.frame_gap = 50ms;
    live.source_lie = 0ns;
    live.run(5s);
    live.source_lie = -1h;
    live.run(65s);
    EXPECT_LT(live.tap.sealer.present(), live.sealed_until() - 50min) << "the status goes by this";
    expect_measuring_after_the_mend(live);
  }
}

TEST(AxisWait, EndsWhenTheCollectorsClocksAreMended) {
  Live live(CaptureKind::interface, no_source);
  live.frame_gap = 50ms;
  live.run(5s);
  live.collectors_lie = -1h;
  live.run(20s);
  live.collectors_lie = 0ns;
  live.run(30s);
  EXPECT_EQ(live.missing(live.now - 10s, live.now - 2s), 0);
}

}  // namespace
}  // namespace sojourn::probe
