// Long silences of a tap that has one interface.
#include "packet/test_frames.h"
#include "probe/seal/tap_test.h"

namespace sojourn::probe {
namespace {

using namespace packet::test;

constexpr Nanos first_second = TestTap::t0;

void read_until(TestTap& tap, Nanos time, packet::CaptureBlock block = {}) {
  block.read_through = first_second + time;
  block.caught_up = true;
  tap.sealer.consume(block, {time + 25ms, first_second + time + 25ms});
  for (Sealed& sealed : tap.sealer.take()) tap.reports.push_back(std::move(sealed.report));
}

TEST(DeadPort, VouchesAfterAFirstHelloButNotAfterAStrayFrame) {
  constexpr uint16_t bfd = 3784;
  for (const uint16_t port : {bfd, uint16_t{514}}) {
    TestTap tap(packet::CaptureKind::interface, declared_clock);
    const Bytes bytes = ethernet(Ip{.dst = "10.1.0.8"}(17, udp(counting(20), port)));
    std::array frames{frame_of(bytes)};
    frames[0].stamp = first_second + 4950ms;
    for (Nanos time = 0s; time < 30s; time += 100ms)
      read_until(tap, time, {.frames = std::span(frames).first(time == 5s ? 1 : 0)});
    for (Nanos time = 6100ms; time < 25s; time += 100ms)
      ASSERT_EQ(tap.health_at(first_second + time), port == bfd ? "healthy" : "tap_silent") << time / 1ms;
  }
}

TEST(DeadPort, IsNotBlamedForALongPauseInWhichTheRingOverflowed) {
  for (const size_t overflows : {0, 1}) {
    TestTap tap(packet::CaptureKind::interface, declared_clock);
    for (Nanos time = 0s; time < 3s; time += 10ms)
      read_until(tap, time, {.frames = std::array{tap.frame(first_second + time)}});
    const std::array drops{packet::Impairment{first_second + 3s, first_second + 73s, Reason::capture_drops}};
    read_until(tap, 73s, {.impairments = std::span(drops).first(overflows)});
    EXPECT_EQ(tap.health_at(first_second + 30s), overflows > 0 ? "capture_drops" : "tap_silent");
  }
}

}  // namespace
}  // namespace sojourn::probe
