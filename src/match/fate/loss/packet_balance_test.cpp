// Packets are conserved: what strangers may account for, and what they may not.
#include <gmock/gmock.h>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// 1,000 packets a second for 8 seconds over so many flows. Every hundredth is lost.
void add_lossy_traffic(Lab& lab, uint16_t flows, bool backwards = false) {
  for (uint64_t n = 0; n < 8000; ++n) {
    const auto port = static_cast<uint16_t>(1000 + n * 7 % flows);
    const Bytes bytes{.id = n, .src_port = port, .backwards = backwards, .host = static_cast<uint8_t>(port % 200)};
    if (n % 100 == 50) lab.see(backwards ? "bh" : "ah", n * 1ms, bytes);
    if (n % 100 != 50) lab.cross(n * 1ms, 20ms + n % 7 * 100us, bytes);
  }
}

TEST(Strays, EachExcusesOnePacketAtMost) {
  for (const uint32_t one_in : {1, 16}) {
    for (const uint16_t flows : {11, 5000, 20'000}) {
      for (const uint16_t dst_port : {443, 53}) {
        Lab lab({"ah", "bh"}, one_in);
        add_lossy_traffic(lab, flows);
        for (uint64_t n = 0; n < 8; ++n)
          lab.see("bh", n * 1s + 71ms, {.id = 100'000 + n, .src_port = 7, .dst_port = dst_port, .host = 250});
        EXPECT_GE(lab.sum().counts.lost, 80 - 8) << one_in << " " << flows << " " << dst_port;
      }
    }
  }
}

TEST(Strays, DoNotCatchATapThoughTheyAreInItsFlows) {
  Lab lab;
  add_lossy_traffic(lab, 11);
  add_lossy_traffic(lab, 11, true);
  for (uint64_t n = 0; n < 8; ++n) {
    lab.see("ah", n * 1s + 30ms, {.id = 100'000 + n, .backwards = true, .host = 0});
    lab.see("bh", n * 1s + 30ms, {.id = 100'000 + n, .host = 0});
  }
  EXPECT_EQ(lab.sum().counts, (Counts{7920, 80}));
  EXPECT_THAT(lab.sum().causes, IsEmpty());
}

TEST(Strays, PacketsThatTakeTwelveSecondsAreNone) {
  Lab lab;
  lab.add_background();
  lab.add_background(true);
  lab.see("ah", 5s, {.id = 1, .src_port = 9});
  for (uint64_t n = 0; n < 20; ++n) {
    for (const bool backwards : {false, true})
      lab.cross(-7s + n * 100ms, 12s - n * 100ms, {.id = 10 + n, .src_port = 9, .backwards = backwards});
  }
  EXPECT_EQ(lab.sum().counts, (Counts{800, 1}));
  EXPECT_THAT(lab.sum().causes, IsEmpty());
}

TEST(Outage, IsFoundForTheFlowsThatANatLeavesAlone) {
  for (const uint32_t one_in : {1, 16}) {
    Lab lab({"ah", "bh"}, one_in);
    for (uint64_t n = 0; n < 4000; ++n) {
      const bool translated = n % 4 == 0;
      const Bytes bytes{.id = n, .src_port = static_cast<uint16_t>(1000 + n % 4), .host = static_cast<uint8_t>(n % 4)};
      lab.see("ah", n * 2ms, bytes);
      if (n < 1500 || n >= 2250) lab.see("bh", n * 2ms + 20ms, translated ? Bytes{.id = ~n, .host = 99} : bytes);
    }
    EXPECT_EQ(lab.flow(1001).counts, (Counts{812, 188}));
    EXPECT_LE(lab.flow(1000).counts.lost, 188);
  }
}

TEST(MovedSubnet, LosesNothingWhereItsRepliesAreSeenAndHidesNoOtherLoss) {
  Lab lab;
  add_lossy_traffic(lab, 11);
  add_lossy_traffic(lab, 11, true);
  for (uint64_t n = 0; n < 800; ++n) {
    const Bytes question{.id = 100'000 + n, .server = 9};
    const Bytes reply{.id = 200'000 + n, .backwards = true, .server = 9};
    lab.see("ah", n * 10ms, question);
    lab.see("ah", n * 10ms + 40ms, reply);
    if (n >= 300) continue;
    lab.see("bh", n * 10ms + 20ms, question);
    lab.see("bh", n * 10ms + 20ms, reply);
  }
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 8220, .lost = 80, .unknown = 500}));
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::address_moved, "bh"}));
}

TEST(MovedSubnet, BlamesNoTapWhenStragglersAreAnsweredFromItsOldPlace) {
  Lab lab;
  add_lossy_traffic(lab, 11);
  add_lossy_traffic(lab, 11, true);
  for (uint64_t n = 0; n < 800; ++n) {
    const Bytes question{.id = 100'000 + n, .server = 9};
    const Bytes reply{.id = 200'000 + n, .backwards = true, .server = 9};
    const Nanos delay = n >= 200 && n < 300 && n % 30 == 0 ? 1500ms : 20ms;
    lab.see("ah", n * 10ms, question);
    lab.see("ah", n * 10ms + delay + 20ms, reply);
    if (n >= 300) continue;
    lab.see("bh", n * 10ms + delay, question);
    lab.see("bh", n * 10ms + delay, reply);
  }
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 8220, .lost = 80, .unknown = 500}));
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::address_moved, "bh"}));
}

/// Gives a probe hop samples of some other lane. `lacks` says which of them it missed.
void list_outbound(Lab& lab, const std::string& probe, const std::function<bool(Slot, uint64_t)>& lacks,
                   uint64_t flows) {
  lab.tamper(probe, [=](batch::Batch& batch) {
    const Slot slot = batch.header.slot - first_slot_of(start);
    batch.header.records += 1000;
    for (uint64_t n = 0; n < 16; ++n) {
      const batch::HopSample sample{.digest = n << 16 | (slot & 0xffff),
                                    .source = static_cast<uint16_t>(1 + n % 3),
                                    .flow = static_cast<uint16_t>(flows == 0 ? 0 : 1 + (16 * slot + n) % flows)};
      if (!lacks(slot, n)) batch.header.hop_samples.push_back(sample);
    }
  });
}

/// Over how many flows the samples are spread. Those of earlier releases name none.
class CaughtTap : public testing::TestWithParam<uint64_t> {};

TEST_P(CaughtTap, VouchesForNoneOfItsLanes) {
  Lab lab({"ah", "bh", "be"});
  for (const Nanos sent : {0s, 5s, 9s}) {
    for (const char* probe : {"ah", "bh"}) lab.see(probe, sent, {static_cast<uint64_t>(sent.count())});
  }
  list_outbound(
      lab, "bh", [](Slot, uint64_t) { return false; }, GetParam());
  list_outbound(
      lab, "be", [](Slot slot, uint64_t n) { return slot >= 16 && slot < 28 && n % 7 == 3; }, GetParam());
  // Only misses in flows that it sees are proof.
  const bool is_proved = GetParam() == 1 || GetParam() == 25;
  for (const Segment segment : {Segment::ingress, Segment::end_to_end}) {
    EXPECT_EQ(lab.sum(segment).counts, (Counts{.lost = 2, .unknown = 1}));
    EXPECT_THAT(lab.sum(segment).causes,
                ElementsAre(Cause{is_proved ? Reason::tap_missed_packets : Reason::inconclusive, "be"}));
  }
}

TEST_P(CaughtTap, NotByRewritingBetweenTheStages) {
  Lab lab({"ah", "bh", "be"});
  for (const char* probe : {"ah", "bh"}) lab.see(probe, 5s, {1});
  list_outbound(
      lab, "bh", [](Slot, uint64_t n) { return n % 7 == 2; }, GetParam());
  list_outbound(
      lab, "be", [](Slot, uint64_t n) { return n % 7 == 3; }, GetParam());
  EXPECT_EQ(lab.sum(Segment::ingress).counts, (Counts{.lost = 1}));
}

INSTANTIATE_TEST_SUITE_P(Flows, CaughtTap, testing::Values(0, 1, 25, 60'000));

}  // namespace
}  // namespace sojourn::match::lab
