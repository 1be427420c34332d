// Taps that see every packet again, a queue later and with the same hop limit.
#include "match/fate/twins/delays_test.h"

namespace sojourn::match::lab {
namespace {

/// Site a's edge and hand-off each see all their frames again up to 50 ms later.
class TrailingTaps : public testing::Test {
 protected:
  void pass(const std::string& probe, Nanos time, const Bytes& bytes) {
    lab.see(probe, time, bytes);
    if (probe[0] == 'a') lab.see(probe, time + 5ms + ++frames_ * 17 % 46 * 1ms, bytes);
  }
  void send(Nanos time, const Bytes& bytes, bool arrives = true) {
    pass(bytes.backwards ? "bh" : "ae", time, bytes);
    pass("ah", time + (bytes.backwards ? 20ms : 100us), bytes);
    if (arrives) pass(bytes.backwards ? "ae" : "bh", time + 20100us, bytes);
  }
  void chat(Nanos gap) {
    for (uint64_t n = 0; n * gap < 8s; ++n) {
      send(n * gap + 1ms, {.id = 1000 + n, .src_port = 9});
      send(n * gap + 2ms, {.id = 5000 + n, .src_port = 9, .backwards = true});
    }
  }

  Lab lab{{"ae", "ah", "bh"}};

 private:
  uint64_t frames_ = 0;
};

TEST_F(TrailingTaps, CountAThinLanesPacketsOnceAndKeepItsLoss) {
  chat(500ms);
  send(3300ms, {1}, false);
  EXPECT_EQ(lab.sum(Segment::egress).counts, (Counts{.delivered = 17, .duplicates = 34}));
  for (const Segment segment : {Segment::wan, Segment::end_to_end})
    EXPECT_EQ(lab.sum(segment).counts, (Counts{.delivered = 16, .lost = 1, .duplicates = 17}));
  EXPECT_THAT(lab.sum().delays_us, all_near(16, 20'000));
}

TEST_F(TrailingTaps, DoNotHideThatAPacketWasLostAndSentAgain) {
  chat(20ms);
  for (uint64_t n = 0; n < 6; ++n) {
    send(n * 1s + 1300ms, {n}, false);
    send(n * 1s + 1325ms + n * 30ms, {n});
  }
  for (const Segment segment : {Segment::wan, Segment::end_to_end})
    EXPECT_EQ(lab.sum(segment, 1000).counts, (Counts{.delivered = 6, .lost = 6, .duplicates = 12}));
}

TEST_F(TrailingTaps, GiveTwinsWhoseFramesMingleNoFalseLossOrDelay) {
  chat(20ms);
  for (uint64_t n = 0; n < 60; ++n) {
    for (const Nanos twin : {0ms, 3ms + static_cast<int>(n) * 1ms}) send(n * 125ms + twin, {n});
  }
  const Sum sum = lab.sum(Segment::end_to_end, 1000);
  EXPECT_EQ(sum.counts.sent(), 120);
  EXPECT_EQ(sum.counts.lost, 0);
  EXPECT_THAT(sum.delays_us, all_near(sum.delays_us.size(), 20'100));
}

TEST(Trailing, FlowsThatSendEverythingTwiceBothWaysAreNoTap) {
  Lab lab;
  for (uint64_t n = 0; n < 100; ++n) {
    for (const bool backwards : {false, true}) {
      const Bytes bytes{.id = n + (backwards ? 1000 : 0), .backwards = backwards};
      lab.cross(n * 80ms, 20ms, bytes);
      lab.see(backwards ? "bh" : "ah", n * 80ms + 30ms, bytes);
      if (n % 10 != 5) lab.see(backwards ? "ah" : "bh", n * 80ms + 50ms, bytes);
    }
  }
  EXPECT_EQ(lab.flow().counts, (Counts{.delivered = 190, .lost = 10}));
}

TEST(Trailing, WhatMayBeAnUpstreamCopyProvesNoLoss) {
  Lab lab({"ae", "ah", "bh"});
  for (const Nanos sent : {1500ms, 4200ms}) {
    lab.see("ae", sent, {1});
    lab.cross(sent + 100us, 65ms, {1});
    lab.see("ah", sent + 30ms, {1});
  }
  EXPECT_EQ(lab.flow().counts.lost, 0);
}

}  // namespace
}  // namespace sojourn::match::lab
