// Packets with identical bytes.
#include "batch/shedding.h"
#include "match/fate/twins/delays_test.h"

namespace sojourn::match::lab {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;

TEST(Identical, ARetransmissionIsCountedButNotTimedWithoutEvidence) {
  Lab lab;
  lab.see("ah", 3100ms, {1});
  lab.cross(3300ms, 20ms, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{1, 1}));
  EXPECT_THAT(lab.flow().delays_us, IsEmpty());
}

TEST(Identical, PairsSprayedOverTwoProbesAreNoMirror) {
  Lab lab({"ae", "ah0", "ah1", "bh0", "bh1"});
  for (uint64_t n = 0; n < 24; ++n) {
    const Nanos sent = n / 2 * 333ms + n % 2 * 1500us;
    lab.see("ae", sent, {n / 2});
    lab.see(n % 2 == 0 ? "ah0" : "ah1", sent + 40us, {n / 2});
    lab.see(n % 2 == 0 ? "bh0" : "bh1", sent + 20ms, {n / 2});
  }
  for (uint64_t n = 0; n < 12; ++n) {
    for (const char* probe : {"ae", "ah0", "bh0"}) lab.see(probe, n * 333ms + 100ms, {.id = 100 + n, .src_port = 9});
  }
  EXPECT_EQ(lab.flow().counts.sent(), 24);
  EXPECT_EQ(lab.flow().counts.duplicates, 0);
}

TEST(Identical, ARetransmissionPastAnotherProbeDoesNotDeliverTheFirstPacket) {
  Lab lab({"ah", "ah2", "bh"});
  lab.add_background();
  lab.see("ah", 3500ms, {1});
  lab.see("ah2", 3504ms, {1});
  lab.see("bh", 3524500us, {1});
  const Sum sum = lab.flow();
  EXPECT_EQ(most_sent(sum.counts), 2);
  EXPECT_EQ(sum.counts.duplicates, 0);
  EXPECT_THAT(sum.delays_us, Each(Le(20'501)));
}

TEST(Identical, NeighboursShowWhichOneArrived) {
  Lab lab;
  lab.add_background();
  lab.see("ah", 3900ms, {1});
  lab.cross(4100ms, 20ms, {1});
  EXPECT_EQ(lab.sum(Segment::wan, 1000, 3, 4).counts, (Counts{.lost = 1}));
  EXPECT_THAT(lab.flow().delays_us, all_near(1, 20'000));
}

TEST(Identical, ALossThatMayBeInEitherOfTwoSecondsIsUnknown) {
  Lab lab;
  lab.see("ah", 3900ms, {1});
  lab.cross(4100ms, 20ms, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 2}));
}

TEST(Identical, PacketsFurtherApartThanTheirDelayAreTimedOnTheirOwn) {
  Lab lab;
  for (const Nanos sent : {3100ms, 3400ms, 3700ms}) lab.cross(sent, 20ms, {1});
  EXPECT_THAT(lab.flow().delays_us, all_near(3, 20'000));
}

TEST(Identical, AHeartbeatSlowerThanTheWaitNeedsNoNeighbours) {
  Lab lab;
  for (const Nanos sent : {0ms, 2500ms, 7500ms, 10000ms}) lab.cross(sent, 300ms, {1});
  lab.see("ah", 5s, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{4, 1}));
  EXPECT_THAT(lab.flow().delays_us, all_near(4, 300'000));
}

TEST(Identical, AFastHeartbeatIsResolvedOnlyWithNeighbours) {
  Lab lab;
  for (int beat = -500; beat < 1500; ++beat) {
    lab.see("ah", beat * 10ms + 1ms, {1});
    if (beat != 333) lab.see("bh", beat * 10ms + 21500us, {1});
  }
  const Sum alone = lab.sum(Segment::wan, 1000, 1, 7);
  EXPECT_EQ(alone.counts.lost, 0);
  EXPECT_THAT(alone.delays_us, IsEmpty());
  lab.add_background();
  const Sum among_others = lab.sum(Segment::wan, 1000, 1, 7);
  EXPECT_EQ(among_others.counts.delivered, 599);
  EXPECT_EQ(among_others.counts.sent(), 600);
  EXPECT_THAT(among_others.delays_us, all_near(599, 20'500));
}

TEST(Identical, ASteadyHeartbeatAloneIsDeliveredButForTheBeatsThatMayBeMissing) {
  for (const Nanos period : {10ms, 100ms, 500ms}) {
    Lab lab;
    for (Nanos sent = -5s; sent < 15s; sent += period) {
      lab.see("ah", sent, {1});
      if (sent != 4s) lab.see("bh", sent + 300ms + sent / period % 3 * 200us, {1});
    }
    const Sum sum = lab.sum(Segment::wan, 1000, 0, 9);
    EXPECT_EQ(sum.counts.sent(), 9s / period);
    EXPECT_THAT(sum.counts.unknown, AllOf(Ge(2), Le(3)));
    EXPECT_EQ(sum.counts.lost, 0);
    EXPECT_THAT(sum.delays_us, IsEmpty());
  }
}

TEST(Identical, AnUnevenRhythmGivesAHeartbeatItsDelay) {
  Lab lab;
  for (uint64_t beat = 0; beat < 200; ++beat) {
    const Nanos sent = beat * 100ms - 5s + Bytes{beat}.digest() % 3000 * 1us;
    lab.see("ah", sent, {1});
    if (beat != 90) lab.see("bh", sent + 320ms, {1});
  }
  const Sum sum = lab.sum(Segment::wan, 1000, 0, 9);
  EXPECT_EQ(sum.counts, (Counts{89, 1}));
  EXPECT_THAT(sum.delays_us, all_near(89, 320'000));
}

TEST(Identical, AnOutageThatEndsOnAFasterRouteHidesNoHeartbeatsLoss) {
  Lab lab;
  for (Nanos sent = -5s; sent < 15s; sent += 10ms) {
    lab.see("ah", sent, {1});
    if (sent < 4200ms || sent >= 4500ms) lab.see("bh", sent + (sent < 4200ms ? 80ms : 50ms), {1});
  }
  EXPECT_LE(lab.sum(Segment::wan, 1000, 4, 5).counts.delivered, 70);
}

TEST(Identical, ALateArrivalWithItsOwnCheckDoesNotPassForAnother) {
  Lab lab;
  for (uint16_t n = 0; n < 800; ++n) {
    lab.see("ah", n * 10ms, {.id = 1, .check = n});
    if (n != 550) lab.see("bh", n * 10ms + (n == 250 ? 3020ms : 20ms), {.id = 1, .check = n});
  }
  EXPECT_EQ(lab.flow().counts.delivered, 798);
}

TEST(Identical, FewerCloseCopiesAtTheFarEndIsNotLoss) {
  Lab lab;
  lab.add_background();
  for (int copy = 0; copy < 3; ++copy) lab.see("ah", 3s + copy * 400us, {1});
  for (int copy = 0; copy < 2; ++copy) lab.see("bh", 3020ms + copy * 1100us, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{.delivered = 1, .repeats = 2}));
  EXPECT_THAT(lab.flow().delays_us, IsEmpty());
}

TEST(Identical, ChecksBreakTies) {
  Lab lab;
  for (uint16_t n = 0; n < 800; ++n) {
    lab.see("ah", n * 10ms, {.id = 1, .check = n});
    if (n != 333) lab.see("bh", n * 10ms + 255ms, {.id = 1, .check = n});
  }
  EXPECT_EQ(lab.flow().counts, (Counts{799, 1}));
  EXPECT_THAT(lab.flow().delays_us, all_near(799, 255'000));
}

TEST(Identical, ChecksThatFastTelemetrySharesByChanceAreToldApartByTime) {
  Lab lab;
  for (uint64_t n = 0; n < 40'000; ++n) {
    const Bytes bytes{.id = 1, .check = static_cast<uint16_t>(n % 15'000 + 1)};
    lab.see("ah", n * 100us, bytes);
    if (n % 1000 != 500) lab.see("bh", n * 100us + 20ms + n % 7 * 50us, bytes);
  }
  lab.add_background();
  EXPECT_EQ(lab.flow().counts, (Counts{39'960, 40}));
  EXPECT_THAT(lab.flow().delays_us, testing::SizeIs(39'960));
}

TEST(Identical, AFastHeartbeatsMissingBeatIsLost) {
  Lab lab;
  lab.add_background();
  for (uint64_t n = 0; n < 800; ++n) n == 333 ? lab.see("ah", n * 10ms, {1}) : lab.cross(n * 10ms, 20ms, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{799, 1}));
}

TEST(Identical, AFewNeighboursAreFoundAmongManyHeartbeats) {
  Lab lab;
  lab.add_background();
  for (uint64_t n = 0; n < 80 * 1000; ++n) lab.cross(n * 100us, 20ms, {n % 1000});
  EXPECT_THAT(lab.flow().delays_us, testing::SizeIs(80'000));
}

TEST(Identical, ChecksThatChangeOnTheWayCauseNoLoss) {
  Lab lab;
  lab.add_background();
  for (uint16_t n = 0; n < 160; ++n) {
    lab.see("ah", n * 50ms, {.id = 1, .check = n});
    lab.see("bh", n * 50ms + 20500us, {.id = 1, .check = static_cast<uint16_t>(n + 5000)});
  }
  EXPECT_EQ(lab.flow().counts, (Counts{160}));
}

TEST(Identical, AFloodIsCountedAsUnknownAndSparesOtherFlows) {
  Lab lab;
  lab.add_background();
  for (int n = 0; n < 50'000; ++n) lab.cross(3s + n * 20us, 20ms, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1, .repeats = 49'999}));
  EXPECT_EQ(lab.flow(9).counts, (Counts{800}));
}

TEST(Identical, ARunOnACarrierThatNoNeighbourTookIsNotShifted) {
  Lab lab;
  lab.add_background();
  for (const Nanos sent : {3500ms, 3504ms, 3508ms}) lab.cross(sent, 24500us, {1});
  EXPECT_EQ(lab.flow().counts, Counts{3});
  EXPECT_THAT(lab.flow().delays_us, Each(Ge(24'499)));
}

TEST(Identical, OneOfSeveralIsLostOnlyOnceTheLastHasHadItsWait) {
  for (const bool arrives : {true, false}) {
    Lab lab;
    lab.see("ah", 3200ms, {.id = 2, .src_port = 7});  // Its wait ends between the twins'.
    lab.cross(3100ms, 850ms, {1});
    lab.see("ah", 3900ms, {1});
    arrives ? lab.see("bh", 5500ms, {1}) : lab.blind("bh", 5400ms, 5800ms);
    EXPECT_EQ(lab.flow().counts.lost, 0);
  }
}

TEST(Identical, NoneIsLostIfTheLastArrivesJustInTime) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) lab.cross(n * 10ms, 150ms + n % 11 * 10ms, {10 + n, 9});
  lab.cross(3250ms, 240ms, {1});
  lab.cross(3315ms, 1977ms, {1});
  lab.cross(3200ms, 2043ms, {.id = 3, .src_port = 7});
  lab.see("ah", 3900ms, {.id = 2, .src_port = 7});
  EXPECT_EQ(lab.flow().counts.lost, 0);
}

TEST(Identical, NoneIsDeliveredPastTheWaitForWantOfADelay) {
  Lab lab({"ah", "bh", "be"});
  for (const char* probe : {"ah", "bh", "be"})
    lab.tamper(probe, [](batch::Batch& batch) { batch.header.clock.axis_error = 200ms; });
  lab.cross(3100ms, 2200ms, {1});
  lab.cross(3150ms, 2200ms, {1});
  lab.see("ah", 3100ms, {2});
  lab.see("be", 5300ms, {2});
  EXPECT_EQ(lab.flow().counts.delivered, 0);
}

TEST(Identical, DigestsThatDifferOnlyInTheirLastBitsAreDifferentPackets) {
  Lab lab;
  lab.cross(1s, 20ms, {1});
  lab.see("ah", 1300ms, {1});
  lab.tamper("ah", [](batch::Batch& batch) {
    if (batch.header.slot != first_slot_of(start + 1) + 1) return;
    edit_slices(batch, [](batch::Slice& slice) { slice.records.at(0).digest ^= 1U << 23; });
  });
  EXPECT_EQ(lab.flow().counts, (Counts{1, 1}));
}

TEST(Identical, DigestsOfDifferentWidthsMatch) {
  Lab lab;
  lab.add_background();
  lab.tamper("bh", [](batch::Batch& batch) {
    edit_slices(batch, [](batch::Slice& slice) {
      for (batch::FlowRun& run : slice.runs) run.digest_bits = 46;
      for (batch::Record& record : slice.records) record.digest &= ~uint64_t{0} << 18;
    });
  });
  EXPECT_EQ(lab.sum().counts, (Counts{800}));
}

TEST(Identical, AnOutlierAtTheWindowsEdgeDoesNotSingleOutTheLongestDelay) {
  Lab lab;
  for (int n = -500; n < 1000; ++n) lab.cross(n * 10ms + 4ms, n == 273 ? 17ms : 8500us, {1});
  EXPECT_THAT(lab.sum(Segment::wan, 1000, 3, 4).delays_us, testing::Each(testing::Le(17'001)));
}

TEST(Identical, AStepOfWholeBeatsIsNotTakenForLoss) {
  Lab lab;
  for (int n = 0; n < 116; ++n) lab.cross(2s + n * 10ms, n < 62 ? 8500us : 38500us, {1});
  for (int n = 116; n < 450; ++n) lab.see("ah", 2s + n * 10ms, {1});
  EXPECT_LE(lab.sum(Segment::wan, 1000, 3, 4).counts.delivered, 16);
}

TEST(Identical, ATwinThatOnlyTheFarProbeKeptIsNoSignThatTheNetworkCopies) {
  Lab lab;
  lab.add_background();
  const auto with_zeros = [](int zeros) {
    Bytes bytes;
    while (std::countl_zero(bytes.digest()) != zeros) ++bytes.id;
    return bytes;
  };
  for (const Nanos sent : {3100ms, 3400ms}) lab.cross(sent, 20ms, with_zeros(0));
  for (const Nanos sent : {3600ms, 3800ms}) lab.cross(sent, 20ms, with_zeros(1));
  lab.tamper("ah", [](batch::Batch& batch) {
    if (batch.header.slot == first_slot_of(start + 3) + 1)
      edit_slices(batch, [](batch::Slice& slice) { batch::shed_to(slice, 1, 1); });
  });
  EXPECT_EQ(lab.flow().counts, (Counts{.delivered = 2}));
}

}  // namespace
}  // namespace sojourn::match::lab
