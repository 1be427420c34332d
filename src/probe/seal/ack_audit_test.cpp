#include "probe/seal/ack_audit.h"

#include <gmock/gmock.h>

#include <functional>

#include "packet/test_frames.h"

namespace sojourn::probe {
namespace {

using namespace packet::test;

constexpr uint32_t segment_bytes = 100;
/// The numbers wrap round partway.
constexpr uint32_t first_byte = UINT32_MAX - 50 * segment_bytes;

class Acknowledgements : public testing::Test {
 protected:
  void see_data(uint32_t number, const Ip& ip = ipv4) {
    see(ip(6, be16(5000) + be16(443) + be32(first_byte + number * segment_bytes) + be32(7) + hex("5010 0200 00000000") +
                  counting(segment_bytes)));
  }
  /// Of all before this segment.
  void see_ack(uint32_t number, const Ip& ip = ipv4) {
    see(Ip{ip.dst, ip.src}(
        6, be16(443) + be16(5000) + be32(7) + be32(first_byte + number * segment_bytes) + hex("5010 0200 00000000")));
  }
  void see(const Bytes& ip) {
    const Bytes bytes = ethernet(ip);
    packet::Frame frame = frame_of(bytes, 1, 96);
    frame.stamp = now += gap;
    audit.follow({&frame, 1}, caught);
  }
  /// Each segment is acknowledged at once.
  void transfer(uint32_t segments, const std::function<bool(uint32_t)>& is_missed, const Ip& ip = ipv4) {
    for (uint32_t number = 0; number < segments; ++number) {
      if (!is_missed(number)) see_data(number, ip);
      see_ack(number + 1, ip);
    }
  }

  AckAudit audit;
  Nanos now = 1s;
  Nanos gap = 1ms;
  std::vector<packet::Impairment> caught;
};

TEST_F(Acknowledgements, OfDataThatTheTapNeverSawCatchIt) {
  for (const Ip& ip : {ipv4, ipv6}) {
    caught.clear();
    transfer(
        100, [](uint32_t number) { return number % 10 == 9; }, ip);
    ASSERT_GE(caught.size(), 8);
    EXPECT_EQ(caught.back().reason, Reason::tap_missed_packets);
    EXPECT_GT(caught.back().end, now + 900ms);
  }
}

TEST_F(Acknowledgements, OfARareMissDoNot) {
  transfer(5000, [](uint32_t number) { return number % 1000 == 9; });
  EXPECT_THAT(caught, testing::IsEmpty());
}

TEST_F(Acknowledgements, OfDataThatWasLostAndSentAgainDoNot) {
  for (uint32_t base = 0; base < 200; base += 10) {
    for (const uint32_t step : {0, 1, 2, 3, 4, 5, 7, 8, 6, 9}) {
      see_data(base + step);
      see_ack(base + (step == 6 ? 9 : step == 9 ? 10 : std::min(step + 1, 6U)));
    }
  }
  EXPECT_THAT(caught, testing::IsEmpty());
}

TEST_F(Acknowledgements, ThatOvertakeTheirDataDoNot) {
  for (uint32_t number = 0; number < 200; ++number) {
    see_ack(number + 3);
    see_data(number);
  }
  EXPECT_THAT(caught, testing::IsEmpty());
}

TEST_F(Acknowledgements, OfAStreamThatNeverPassesWholeDoNot) {
  transfer(200, [](uint32_t number) { return number % 2 == 0; });
  EXPECT_THAT(caught, testing::IsEmpty());
}

TEST_F(Acknowledgements, OfFramesThatABusyTapPassedOverDoNot) {
  gap = 20us;
  transfer(50'000, [](uint32_t) { return false; });
  EXPECT_THAT(caught, testing::IsEmpty());
}

}  // namespace
}  // namespace sojourn::probe
