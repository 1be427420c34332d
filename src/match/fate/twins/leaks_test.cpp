// Twins that a near tap missed, where little or nothing shows that it did.
#include "match/fate/twins/delays_test.h"

namespace sojourn::match::lab {
namespace {

TEST(Leaks, OneThatEndsInTheSecondBeforeStillHidesTwins) {
  Lab lab;
  lab.add_background();
  for (uint64_t n = 0; n < 20; ++n) lab.see("bh", 2400ms + n * 25ms, {.id = 10 + n, .src_port = 9});
  lab.see("ah", 3100ms, {1});
  lab.see("bh", 3130ms, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
}

/// The near tap leaks, and the far probe's settings differ, so that strangers are no sign of that.
Lab leaking_under_other_settings() {
  Lab lab;
  lab.add_background();
  for (uint64_t n = 0; n < 40; ++n) lab.see("bh", 2400ms + n * 25ms, {.id = 10 + n, .src_port = 9});
  lab.tamper("bh", [](batch::Batch& batch) { batch.header.fingerprint = 5; });
  return lab;
}

TEST(Leaks, WhileSettingsDifferAnArrivalTooManyIsNoDuplicate) {
  Lab lab = leaking_under_other_settings();
  lab.cross(3100ms, 20ms, {1});
  lab.see("bh", 3300ms, {1});
  EXPECT_EQ(lab.flow().counts, Counts{.delivered = 1});
}

TEST(Leaks, WhileSettingsDifferAMissedTwinDeliversNoLostPacket) {
  Lab lab = leaking_under_other_settings();
  lab.see("ah", 3100ms, {1});
  lab.see("bh", 3300ms, {1});
  EXPECT_EQ(lab.flow().counts, Counts{.unknown = 1});
}

TEST(Leaks, AFlowThatGoesRoundTheTapPutsNoCopyInDoubt) {
  Lab lab;
  lab.add_background();
  for (uint64_t n = 0; n < 4; ++n) lab.see("bh", 1500ms + n * 1s, {.id = 10 + n, .src_port = 8});
  lab.cross(3100ms, 20ms, {1});
  lab.see("bh", 3300ms, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{.delivered = 1, .duplicates = 1}));
}

TEST(Leaks, WhereTwinsAreCommonItTakesSeveralArrivalsTooManyToShowCopies) {
  for (const uint32_t copied : {1, 8}) {
    Lab lab;
    for (uint64_t n = 0; n < 80; ++n) {
      lab.cross(n * 100ms, 20ms, {10 + n, 9});
      if (n % 4 == 0) lab.cross(n * 100ms + 50ms, 20ms, {10 + n, 9});
    }
    for (uint64_t n = 0; n < copied; ++n) {
      lab.cross(3100ms + n * 1ms, 20ms, {n});
      lab.see("bh", 3300ms + n * 1ms, {n});
    }
    EXPECT_EQ(lab.flow().counts, (Counts{.delivered = copied, .duplicates = copied > 1 ? copied : 0}));
  }
}

TEST(Leaks, SparseStraysFromAKnownHostPutNoUsualDelayInDoubt) {
  Lab lab;
  for (uint64_t n = 0; n < 8000; ++n) lab.cross(n * 1ms, 20ms + n % 11 * 1ms, {100 + n, 9});
  for (const Nanos time : {3100ms, 3105ms}) lab.cross(time, 20ms, {1});
  for (uint16_t n = 0; n < 16; ++n)
    lab.see("bh", n * 500ms, {.id = 10U + n, .src_port = static_cast<uint16_t>(20 + n)});
  EXPECT_EQ(lab.flow(9).counts, Counts{8000});
}

TEST(Leaks, AnEarlierStageShowsTheOnlyPacketThatWasMissed) {
  for (const bool first_arrives : {true, false}) {
    Lab lab({"ae", "ah", "bh"});
    lab.add_background();
    lab.see("ae", 3100ms, {1});
    lab.see("ae", 3300ms, {1});
    lab.see("ah", 3100ms + 50us, {1});
    if (first_arrives) lab.see("bh", 3120ms, {1});
    lab.see("bh", 3320ms, {1});
    EXPECT_EQ(lab.flow().counts, first_arrives ? Counts{1} : Counts{.unknown = 1});
  }
}

TEST(Leaks, SoDoesALaterOneIfATroubledTapsPacketIsSlightlyEarly) {
  Lab lab({"ae", "ah", "bh"});
  for (uint64_t n = 0; n < 800; ++n) {
    lab.see("ae", n * 10ms, {10 + n, 9});
    lab.cross(n * 10ms + 50us, 20ms, {10 + n, 9});
  }
  lab.blind("ae", 2500ms, 2501ms);
  lab.cross(3490ms, 20ms, {1});
  lab.see("ae", 3500ms, {1});
  lab.see("ah", 3500ms + 50us, {1});
  EXPECT_EQ(lab.sum(Segment::end_to_end, 1000).counts, (Counts{.unknown = 1}));
}

TEST(Leaks, AnArrivalTooManyMayHaveLeftAfterTheCaptureEnded) {
  Lab lab;
  lab.add_background();
  lab.blind("ah", 8s, 20s, Reason::not_capturing);
  lab.cross(7950ms, 20ms, {1});
  lab.see("bh", 8050ms, {1});
  EXPECT_EQ(lab.flow().counts, Counts{1});
}

TEST(Leaks, TheHandOffsShowThatADelayIsAnotherCarriers) {
  Lab lab({"ae", "bh1", "bh2", "be"});
  const auto arrive = [&](const std::string& probe, Nanos time, const Bytes& bytes) {
    lab.see(probe, time, bytes);
    lab.see("be", time + 50us, bytes);
  };
  for (uint64_t n = 0; n < 800; ++n) {
    const Bytes other{.id = 10 + n, .src_port = static_cast<uint16_t>(n % 3 + 1)};
    lab.see("ae", n * 10ms, other);
    arrive(n % 3 == 0 ? "bh1" : "bh2", n * 10ms + (n % 3 == 0 ? 20ms : 50ms), other);
  }
  lab.blind("ae", 3s, 4s);
  lab.see("ae", 3505ms, {1});
  arrive("bh1", 3555ms, {1});
  EXPECT_EQ(lab.sum(Segment::end_to_end, 1000).counts, (Counts{.unknown = 1}));
}

TEST(Leaks, ARunThatOnlyTheHandOffSawOnceIsNoPacketWithCopies) {
  Lab lab({"ae", "ah", "bh", "be"});
  lab.see("ah", 3'500'050us, {1});
  for (const Nanos time : {3500ms, 3502ms, 3504ms}) {
    lab.see("ae", time, {1});
    lab.see("bh", time + 20ms, {1});
    lab.see("be", time + 20'050us, {1});
  }
  EXPECT_EQ(lab.sum(Segment::ingress).counts.sent(), 3);
}

TEST(Leaks, WhatIsLeftOfARunIsNotTimedAsOnePacket) {
  Lab lab;
  lab.add_background();
  for (uint64_t n = 0; n < 3; ++n) lab.cross(2500ms + n * 50us, 20ms, {2});
  lab.blind("ah", 3s, 4s);
  lab.see("ah", 3500ms + 100us, {1});
  lab.see("bh", 3520ms, {1});
  EXPECT_EQ(lab.sum(Segment::wan, 1000, 3, 4).counts, (Counts{.unknown = 1}));
}

TEST(Leaks, TwoFramesOfARunAreNoCopyWhereADoublingFarTapDrops) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) {
    lab.cross(n * 10ms, 20ms + n % 11 * 200us, {10 + n, 9});
    lab.see("bh", n * 10ms + 20ms + n % 11 * 200us + 10us, {10 + n, 9});
  }
  lab.blind("bh", 3400ms, 3600ms);
  lab.cross(3500ms, 22ms, {1});
  lab.cross(3502ms, 20200us, {1});
  EXPECT_EQ(lab.flow().counts.duplicates, 0);
}

TEST(Leaks, ATapThatHasJustComeBackMayHaveMissedATwin) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) {
    if (n < 100 || n >= 475) lab.see("ah", n * 10ms, {10 + n, 9});
    lab.see("bh", n * 10ms + 50us, {10 + n, 9});
  }
  lab.blind("ah", 1s, 4750ms, Reason::tap_silent);
  lab.cross(4767ms, 50us, {1});
  lab.see("bh", 4816ms, {1});
  EXPECT_EQ(lab.flow().counts, Counts{1});
}

TEST(Leaks, ATwinThatWasDroppedLongAgoIsNoCopyWhenItArrives) {
  Lab lab({"ae", "ah", "bh1", "bh2", "be"});
  for (const char* probe : {"ae", "ah"}) {
    lab.blind(probe, 1300ms, 3300ms);
    lab.see(probe, 4570ms, {1});
  }
  for (const Nanos time : {4580ms, 11'430ms}) {
    lab.see("bh1", time, {1});
    lab.see("be", time + 50us, {1});
  }
  EXPECT_EQ(most_sent(lab.sum(Segment::ingress).counts), 2);
}

TEST(Leaks, ATapsFramesThatASlotsEdgeSplitsAreNoMissedTwin) {
  Lab lab({"ae", "ah", "bh", "be"});
  const auto pass = [&](Nanos time, Nanos delay, const Bytes& bytes) {
    lab.see("ae", time - 50us, bytes);
    for (const Nanos lag : {0us, 8us}) lab.see("ah", time + lag, bytes);
    lab.see("bh", time + delay, bytes);
    lab.see("be", time + delay + 50us, bytes);
  };
  for (uint64_t n = 0; n < 800; ++n) pass(n * 10ms + 3ms, 20ms, {10 + n, 9});
  pass(3'499'996us, 300ms, {1});
  EXPECT_EQ(lab.sum(Segment::end_to_end, 1000).counts, Counts{1});
}

}  // namespace
}  // namespace sojourn::match::lab
