// Twins that passed a blind tap, or outlasted the loss wait.
#include "match/fate/twins/delays_test.h"

namespace sojourn::match::lab {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;

TEST(Wildcards, ATwinThatTheNearTapMissedIsNoCopyAndLendsNoDelay) {
  const auto other_settings = [](batch::Batch& batch) {
    batch.header.fingerprint = batch.header.slot < first_slot_of(start + 3) ? 1 : 0;
  };
  for (const bool blind : {true, false}) {
    Lab lab;
    lab.add_background();
    lab.see("bh", 3010ms, {1});
    lab.cross(3005ms, 20ms, {1});
    if (blind) {
      lab.blind("ah", 2980ms, 3s);
    } else {
      lab.tamper("ah", other_settings);
      lab.tamper("bh", other_settings);
    }
    EXPECT_EQ(lab.flow().counts, Counts{1});
    EXPECT_THAT(lab.flow().delays_us, Each(Ge(19'999)));
  }
}

TEST(Wildcards, ABriefSpellChangesNoRowOfThePacketsBesideIt) {
  Lab lab;
  lab.add_background();
  const Sum calm = lab.sum();
  lab.blind("ah", 3004ms, 3006ms);
  const Sum beside = lab.sum();
  EXPECT_EQ(beside.counts, calm.counts);
  EXPECT_EQ(beside.delays_us, calm.delays_us);
}

TEST(Wildcards, ASlowPacketNearBlindnessIsDoubtedOnlyIfTheTapMissedOthers) {
  Lab lab;
  lab.add_background();
  lab.cross(7900ms, 500ms, {1});
  lab.blind("ah", 8s, 20s, Reason::not_capturing);
  EXPECT_EQ(lab.flow().counts, Counts{1});
  lab.see("bh", 8100ms, {2});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
}

TEST(Wildcards, ARestartHidesTwinsThoughTheTapIsBlindAgainLater) {
  for (const Reason later : {Reason::not_capturing, Reason::capture_drops}) {
    Lab lab;
    for (uint64_t n = 0; n < 8; ++n) lab.cross(2200ms + n * 100ms, 12ms + n * 10us, {10 + n, 9});
    lab.see("ah", 3490ms, {1});
    lab.blind("ah", 3500ms, 3740ms, Reason::not_capturing);
    lab.see("bh", 3682ms, {1});
    lab.blind("ah", 4250ms, 20s, later);
    EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
  }
}

TEST(Wildcards, ARestartThatOutlastsTheFirstHorizonStillHidesTwins) {
  Lab lab;
  for (uint64_t n = 0; n < 2; ++n) lab.cross(3200ms + n * 300ms, 40ms + n * 700us, {10 + n, 9});
  lab.see("ah", 3900ms, {1});
  lab.blind("ah", 4s, 5500ms, Reason::not_capturing);
  lab.see("bh", 4105ms, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
}

TEST(Wildcards, ATapThatIsSeenToMissPacketsMayHaveMissedATwin) {
  Lab lab({"ah", "bh", "be"});
  lab.add_background();
  for (uint64_t n = 0; n < 40; ++n) lab.see("bh", n * 200ms, {100 + n, 9});
  lab.see("ah", 3500ms, {1});
  for (const Nanos seen : {3520ms, 3720ms}) {
    lab.see("bh", seen, {1});
    lab.see("be", seen + 50us, {1});
  }
  EXPECT_EQ(lab.flow().counts.duplicates, 0);
  EXPECT_EQ(most_sent(lab.sum(Segment::ingress, 1000).counts), 2);
}

TEST(Wildcards, ATapThatMissesPacketsHidesTwinsThoughItIsAlsoBlindAtAnotherTime) {
  Lab lab;
  lab.add_background();
  lab.blind("ah", 1500ms, 1510ms);
  for (uint64_t n = 0; n < 20; ++n) lab.see("bh", 3020ms + n * 40ms, {.id = 10 + n, .src_port = 9});
  lab.cross(3100ms, 20ms, {2, 8});
  lab.cross(3300ms, 20ms, {2, 8});
  lab.see("ah", 3500ms, {1});
  lab.see("bh", 3535ms, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
}

TEST(Wildcards, ARunThatALeakyEdgeSawOnceIsNoPacketWithCopies) {
  Lab lab({"ae", "ah", "bh"});
  for (uint64_t n = 0; n < 800; ++n) {
    const Bytes other{.id = 10 + n, .src_port = 9};
    if (n % 7 != 1) lab.see("ae", n * 10ms, other);
    lab.cross(n * 10ms + 50us, 20ms, other);
  }
  lab.see("ae", 3500ms, {1});
  for (const Nanos time : {3'500'050us, 3'500'100us}) lab.cross(time, 20ms, {1});
  EXPECT_EQ(most_sent(lab.flow().counts), 2);
  EXPECT_EQ(lab.flow().counts.duplicates, 0);
}

TEST(Wildcards, AFewNeighboursShowThatAnArrivalIsAMissedTwins) {
  for (const Nanos arrived : {3400ms, 3480ms}) {
    Lab lab;
    for (uint64_t n = 0; n < 3; ++n) lab.cross(2200ms + n * 300ms, 150ms + n * 100us, {10 + n, 9});
    lab.see("ah", 3290ms, {1});
    lab.see("bh", arrived, {1});
    lab.blind("ah", 3200ms, 3280ms);
    lab.blind("ah", 3300ms, 3400ms, Reason::not_capturing);
    EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
  }
}

TEST(Wildcards, RetransmissionsInABlindSpellDoNotVouchForEachOther) {
  Lab lab;
  for (uint64_t n = 0; n < 100; ++n) {
    const Nanos sent = 3s + n * 5ms;
    lab.see("ah", sent, {n});
    lab.see("bh", sent + (n % 5 == 0 ? 1020ms : 20ms), {n});
  }
  lab.blind("ah", 3500ms, 5s);
  EXPECT_EQ(lab.flow().counts, (Counts{.delivered = 80, .unknown = 20}));
}

TEST(Wildcards, ALateTwinFromDropsBeforeTheWindowIsNoCopy) {
  Lab lab;
  lab.add_background();
  lab.blind("ah", 1s, 2s);
  lab.cross(5100ms, 20ms, {1});
  lab.see("bh", 5400ms, {1});
  EXPECT_EQ(lab.flow().counts.duplicates, 0);
}

TEST(Wildcards, ACycleThatPassedABlindTapDoesNotVouchForItself) {
  Lab lab;
  for (uint64_t n = 0; n < 16; ++n) {
    lab.see("ah", 3s + n * 50ms, {n});
    if (n >= 2) lab.see("bh", 3020ms + n * 50ms, {n});
    if (n < 2) lab.see("bh", 4620ms + n * 50ms, {n});
  }
  lab.blind("ah", 4500ms, 5s);
  EXPECT_EQ(lab.flow().counts, (Counts{.delivered = 14, .unknown = 2}));
}

TEST(Wildcards, ArrivalsFromABlindSpellDoNotMakeUpForAStreamsEarlierLoss) {
  Lab lab;
  lab.add_background();
  for (uint64_t n = 0; n < 40; ++n) lab.cross(3s + n * 20ms, 20ms + n * 100us, {10 + n, 9});
  for (int n = 0; n < 200; ++n) {
    const Nanos sent = 3s + n * 4ms;
    if (n < 150 || n >= 160) lab.see("ah", sent, {1});
    if (n != 50) lab.see("bh", sent + 22ms, {1});
  }
  lab.blind("ah", 3599ms, 3639ms);
  EXPECT_THAT(lab.flow().counts.delivered, AllOf(Ge(180), Le(189)));
}

TEST(Wildcards, AUsualDelayProvesNothingAmongCloseTwinsThatATapDrops) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) lab.cross(n * 10ms + 3ms, 20ms + n % 11 * 4ms, {10 + n, 9});
  lab.blind("ah", 3400ms, 3600ms);
  lab.see("ah", 3500ms, {1});
  lab.see("bh", 3550ms, {1});
  EXPECT_EQ(lab.flow().counts, Counts{1});
  for (const Nanos sent : {3100ms, 3130ms}) lab.cross(sent, 20ms, {2, 7});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
}

TEST(Wildcards, AMissedTwinThatSeemsToArriveEarlyTakesNobodysSender) {
  Lab lab;
  lab.add_background();
  lab.blind("ah", 2500ms, 2900ms);
  lab.see("bh", 2800ms, {2, 7});
  lab.see("ah", 3300ms, {2, 7});
  lab.see("bh", 2850ms, {1});
  lab.cross(3200ms, 20ms, {1});
  EXPECT_EQ(lab.flow().counts, Counts{1});
}

TEST(Wildcards, ACapturesStartDoubtsAHeartbeatButNotRetransmissionsThatBackOff) {
  for (const Nanos last : {3400ms, 3600ms}) {
    Lab lab;
    lab.blind("ah", -30s, 3s, Reason::not_capturing);
    for (const Nanos sent : {Nanos(3s), Nanos(3200ms), last}) lab.cross(sent, 20ms, {1});
    EXPECT_EQ(lab.flow().counts, last == 3400ms ? Counts{.unknown = 3} : Counts{3});
  }
}

TEST(Wildcards, WhyASlotHasNoBatchMakesNoDifference) {
  Lab lab({"ah", "ah2", "bh", "bh2"});
  lab.add_background();
  lab.cross(3500ms, 300ms, {1});
  for (const Reason reason : {Reason::not_capturing, Reason::retired, Reason::spool_lost}) {
    Matcher matcher(lab.network);
    for (const batch::Batch& batch : lab.batches()) {
      if (batch.header.probe == config::id_of("ah") || batch.header.probe == config::id_of("bh")) matcher.add(batch);
    }
    for (const char* probe : {"ah2", "bh2"}) matcher.add(batch::Gap{config::id_of(probe), slots, 0, reason});
    EXPECT_EQ(Lab::judge(matcher, 3).segments.at(0).entries.at(0).path.counts, Counts{101});
  }
}

TEST(Wildcards, TheOnlyOverduePacketIsNotTakenForItsTwin) {
  Lab within_the_window;
  within_the_window.add_background();
  within_the_window.cross(3s, 2500ms, {1});
  within_the_window.cross(3900ms, 20ms, {1});
  EXPECT_EQ(within_the_window.flow().counts, (Counts{1, 1}));

  for (const bool twin_arrives : {false, true}) {
    Lab lab;
    lab.add_background();
    lab.cross(500ms, 3300ms, {1});
    lab.see("ah", 3500ms, {1});
    if (twin_arrives) lab.see("bh", 3520ms, {1});
    EXPECT_EQ(lab.flow().counts, twin_arrives ? (Counts{1, 1}) : (Counts{.lost = 1, .unknown = 1}));
  }
}

TEST(Wildcards, AnOverdueHeartbeatDoesNotPassForALaterOneThatWasLost) {
  Lab lab;
  lab.add_background();
  lab.cross(2600ms, 2320ms, {2, 77});
  for (int beat = -50; beat < 150; ++beat) {
    lab.see("ah", beat * 100ms, {1});
    if (beat != 45) lab.see("bh", beat * 100ms + (beat == 22 ? 2320500us : 20500us), {1});
  }
  const Sum sum = lab.sum(Segment::wan, 1000, 4, 5);
  EXPECT_EQ(sum.counts, (Counts{.unknown = 10}));
  EXPECT_THAT(sum.delays_us, IsEmpty());
  EXPECT_EQ(lab.sum(Segment::wan, 1000, 6, 7).counts, Counts{10});
}

TEST(Wildcards, AnOverdueTwinIsNoCopyInALaterSegment) {
  Lab lab({"ah", "bh", "be"});
  lab.cross(2700ms, 2500ms, {1});
  lab.see("be", 5201ms, {1});
  lab.cross(4300ms, 20ms, {1});
  lab.see("be", 4321ms, {1});
  EXPECT_EQ(lab.sum(Segment::ingress, 1000, 5, 6).counts, (Counts{.repeats = 1}));
}

TEST(Wildcards, WhereThereAreTwinsOneMayFollowTheEndOfTheCapture) {
  Lab lab;
  lab.add_background();
  for (const Nanos sent : {6100ms, 6300ms}) lab.cross(sent, 20ms, {2, 7});
  lab.see("ah", 6900ms, {1});
  lab.see("bh", 8200ms, {1});
  lab.blind("ah", 8s, 20s, Reason::not_capturing);
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
}

TEST(Wildcards, PacketsThatOutlastAFarTapsBlindnessDoNotSetTheUsualDelay) {
  for (const uint64_t slow : {2, 50}) {
    Lab lab;
    lab.blind("bh", 2s, 4400ms);
    for (uint64_t n = 0; n < slow; ++n) lab.cross(3s + n * 15ms, 1600ms + n % 2 * 50ms, {10 + n, 9});
    lab.see("ah", 3200ms, {1});
    lab.cross(4800ms, 20ms, {1});
    EXPECT_THAT(lab.flow().delays_us, Each(Le(20'001)));
  }
}

TEST(Wildcards, AnOverdueAckIsNotTakenForTheLastOfItsRun) {
  Lab lab;
  for (int n = 0; n < 5; ++n) lab.cross(3s + n * 8ms, n == 2 ? 2005ms : 5ms, {1});
  EXPECT_LE(lab.flow().counts.delivered, 4);
}

TEST(Wildcards, AHeartbeatThatStraysIsNotTimedWhereItFitsByChance) {
  Lab lab;
  for (uint64_t n = 0; n < 12; ++n) lab.cross(2s + n * 100ms, 180ms, {10 + n, 9});
  for (int n = 0; n < 500; ++n) {
    // Every third is six beats late, and the others stray between the beats.
    const Nanos extra = n < 330 || n >= 390 ? 0ms : n % 3 == 0 ? 60ms : 65ms;
    lab.cross(n * 10ms, 180ms + extra, {1});
  }
  EXPECT_LE(lab.sum(Segment::wan, 1000, 3, 4).delays_us.size(), 42);
}

TEST(Wildcards, AMissedTwinMayHaveTakenAnotherCarrier) {
  Lab lab({"ah", "bh", "bh2"});
  for (uint64_t n = 0; n < 180; ++n) {
    lab.cross(1s + n * 10ms, 180ms, {10 + n, 9});
    lab.see("ah", 1005ms + n * 10ms, {1000 + n, 9});
    lab.see("bh2", 1175ms + n * 10ms, {1000 + n, 9});
  }
  lab.cross(3009ms, 184ms, {1});
  lab.blind("ah", 3020ms, 5s);
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
}

TEST(Wildcards, AnArrivalLongBeforeItsOnlySenderIsAnEarlierTwins) {
  Lab lab;
  lab.cross(4307ms, 1866ms, {1});
  lab.see("ah", 7036ms, {1});
  EXPECT_EQ(lab.sum(Segment::wan, 1000, 7, 8).counts.delivered, 0);
}

TEST(Wildcards, TwinsThatOvertakeEachOtherDoNotHideThatOneIsOverdue) {
  for (const Nanos slowest : {800ms, 1900ms}) {
    Lab lab;
    for (uint64_t n = 0; n < 400; ++n) lab.cross(n * 20ms, 220ms + n % 29 * (slowest - 220ms) / 28, {10 + n, 9});
    lab.cross(2902ms, 2050ms, {1});
    lab.cross(3426ms, 506ms, {1});
    EXPECT_EQ(lab.sum(Segment::wan, 1000, 2, 3).counts.delivered, 0);
  }
}

TEST(Wildcards, AnOddDelayIsNotGivenToOneOfTwoTwins) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) lab.cross(n * 10ms + 3ms, n % 3 == 0 ? 262ms : 236ms, {10 + n, 9});
  lab.see("ah", 3456ms, {1});
  lab.cross(3496ms, 207ms, {1});
  EXPECT_THAT(lab.flow().delays_us, Each(Le(207'001)));
}

TEST(Wildcards, AQueueThatDrainedEarlierDoesNotMakeUpForAHeartbeatsLoss) {
  Lab lab;
  const auto delay_at = [](Nanos sent) { return 170ms + std::clamp<Nanos>((2700ms - sent) / 4, 0ms, 300ms); };
  for (uint64_t n = 0; n < 800; ++n) lab.cross(n * 10ms + 3ms, delay_at(n * 10ms + 3ms) + n % 11 * 500us, {10 + n, 9});
  for (int n = 0; n < 400; ++n) {
    lab.see("ah", n * 10ms, {1});
    if (n % 10 != 5) lab.see("bh", n * 10ms + delay_at(n * 10ms), {1});
  }
  EXPECT_LE(lab.sum(Segment::wan, 1000, 3, 4).counts.delivered, 90);
}

TEST(Wildcards, AWayThatNoNeighbourTookIsAsOddAsADelay) {
  Lab lab({"ah", "ah2", "bh", "bh2"});
  for (uint64_t n = 0; n < 600; ++n) {
    lab.cross(n * 10ms, 232ms, {10 + n, 9});
    if (n >= 300) continue;
    lab.see("ah2", n * 10ms, {1000 + n, 9});
    lab.see("bh2", n * 10ms + 206ms, {1000 + n, 9});
  }
  lab.blind("ah2", 3s, 6s);
  lab.see("ah", 3500ms, {1});
  lab.see("bh2", 3732ms, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
}

TEST(Wildcards, OneOfTwoSlowTwinsIsNotTimedAsTheOther) {
  Lab lab;
  lab.add_background();
  lab.cross(3413ms, 64ms, {1});
  lab.cross(3457ms, 90ms, {1});
  EXPECT_THAT(lab.flow().delays_us, Each(Ge(63'999)));
}

TEST(Wildcards, ASlowBeatIsNotLostForLandingWhenAnOverdueOneWasDue) {
  Lab lab;
  lab.add_background();
  lab.cross(2600ms, 2320ms, {2, 77});
  for (int beat = -50; beat < 150; ++beat)
    lab.cross(beat * 100ms, beat == 35 ? 1820500us : beat == 53 ? 4s : 20500us, {1});
  EXPECT_EQ(lab.sum(Segment::wan, 1000, 3, 4).counts.lost, 0);
}

TEST(Wildcards, ARunOnAFasterCarrierIsNotTimedOnePacketOff) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) lab.cross(n * 10ms + 3ms, 8550us + n % 11 * 20us, {10 + n, 9});
  lab.cross(3500ms, 6200us, {1});
  lab.cross(3502ms, 7200us, {1});
  lab.cross(3504ms, 6700us, {1});
  EXPECT_THAT(lab.flow().delays_us, Each(Le(7'201)));
}

TEST(Wildcards, OneVeryLatePacketDoesNotRuleOutOthersJustPastTheWait) {
  Lab lab;
  for (uint64_t n = 0; n < 400; ++n) lab.cross(n * 20ms, 7ms + n % 29 * 64ms, {10 + n, 9});
  lab.cross(2500ms, 2400ms, {2, 77});
  lab.cross(3570ms, 2003ms, {1});
  lab.cross(3825ms, 116ms, {1});
  EXPECT_LE(lab.flow().counts.delivered, 1);
}

TEST(Wildcards, AnOverduePacketThatItsTwinOvertookIsNotDelivered) {
  Lab lab;
  lab.cross(1300ms, 2340ms, {1});
  lab.cross(2900ms, 40ms, {1});
  EXPECT_EQ(lab.sum(Segment::wan, 1000, 1, 2).counts, (Counts{.unknown = 1}));
}

TEST(Wildcards, NorIsOneAmongPacketsWhoseDelaysVaryWidely) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) lab.cross(n * 10ms, 23ms + n * 7 % 30 * 20ms, {10 + n, 9});
  lab.cross(1180ms, 2085ms, {1});
  lab.cross(2205ms, 162ms, {1});
  EXPECT_EQ(lab.sum(Segment::wan, 1000, 1, 2).counts.delivered, 0);
}

TEST(Wildcards, ASlowBeatThatLandsInAnOutageIsNeitherLostNorAnotherBeat) {
  Lab lab;
  for (uint64_t n = 0; n < 370; ++n) lab.cross(n * 10ms + 3ms, 20ms + n % 11 * 100us, {10 + n, 9});
  for (int beat = 0; beat < 800; ++beat) {
    lab.see("ah", beat * 10ms, {1});
    if (beat < 372) lab.see("bh", beat * 10ms + (beat == 312 ? 1780500us : 20500us), {1});
  }
  EXPECT_LE(lab.sum(Segment::wan, 1000, 3, 4).counts.lost, 28);
  EXPECT_EQ(lab.sum(Segment::wan, 1000, 4, 5).counts.delivered, 0);
  EXPECT_EQ(lab.sum(Segment::wan, 1000, 5, 8).counts, (Counts{.lost = 300}));
}

TEST(Wildcards, ARunThatIsSprayedOverTwoCarriersHasNoRhythm) {
  Lab lab({"ae", "ah", "ah2", "bh", "bh2"});
  for (const Nanos sent : {3102ms, 3104ms, 3106ms}) lab.see("ae", sent - 50us, {1});
  lab.see("ah2", 3102ms, {1});
  lab.see("bh2", 3111100us, {1});
  lab.cross(3104ms, 11ms, {1});
  lab.see("ah2", 3106ms, {1});
  lab.cross(3900ms, 11ms, {2, 9});
  lab.see("ah", 3990ms, {3, 9});
  Matcher matcher = lab.matcher();
  const std::vector<Entry> entries = Lab::judge(matcher, 3).segments.at(0).entries;
  EXPECT_EQ(entries.at(0).path.counts.lost, 1);
  EXPECT_LE(entries.at(1).path.counts.delivered, 1);
}

TEST(Wildcards, TwinsThatPassedABlindEdgeDoNotDiscreditItsClock) {
  Lab lab({"ae", "ah", "bh"});
  lab.blind("ae", 1s, 2900ms);
  for (uint64_t n = 0; n < 8; ++n) {
    lab.see("ah", 1500ms + n * 100ms, {.id = 10 + n, .src_port = 9});
    lab.see("ae", 4100ms + n * 10ms, {.id = 10 + n, .src_port = 9});
  }
  for (uint64_t n = 0; n < 4; ++n) {
    lab.see("ae", 3500ms + n * 10ms, {n});
    lab.see("ah", 3500050us + n * 10ms, {n});
  }
  Matcher matcher = lab.matcher();
  const Entry entry = Lab::judge(matcher, 3, Segment::egress).segments.at(0).entries.at(0);
  EXPECT_LE(entry.circumstances.at(entry.path.circumstances).delay_error.value_or(1s), 60us);
}

TEST(Wildcards, AHeartbeatOnACarrierThatNoNeighbourTookIsNotTimedOneBeatOff) {
  for (const std::string carrier : {"", "2"}) {
    Lab lab({"ae", "ah", "ah2", "bh", "bh2", "be"});
    const auto cross = [&](Nanos sent, Nanos delay, const std::string& way, const Bytes& bytes) {
      lab.see("ae", sent, bytes);
      lab.see("ah" + way, sent + 50us, bytes);
      lab.see("bh" + way, sent + delay - 50us, bytes);
      lab.see("be", sent + delay, bytes);
    };
    for (uint64_t n = 0; n < 800; ++n) cross(n * 10ms + 3ms, 33ms + n % 11 * 300us, "", {10 + n, 9});
    const Nanos delay = carrier.empty() ? 34ms : 28500us;
    for (int beat = 0; beat < 800; ++beat) cross(beat * 10ms, delay, carrier, {1});
    const Sum beats = lab.sum(Segment::end_to_end, 1000);
    EXPECT_EQ(beats.counts.lost, 0);
    EXPECT_THAT(beats.delays_us, Each(Le(delay / 1us + 1)));
    if (carrier.empty()) {
      EXPECT_EQ(beats.delays_us.size(), 800);
    }
  }
}

TEST(Wildcards, NorIsOneThatFailsOverToItsNeighboursCarrierLater) {
  Lab lab({"ah", "ah2", "bh", "bh2"});
  for (uint64_t n = 0; n < 800; ++n) lab.cross(n * 10ms + 3ms, 227ms + n % 11 * 200us, {10 + n, 9});
  for (int beat = 0; beat < 800; ++beat) {
    const bool has_moved = beat >= 410;
    lab.see(has_moved ? "ah" : "ah2", beat * 10ms, {1});
    lab.see(has_moved ? "bh" : "bh2", beat * 10ms + (has_moved ? 228ms : 298ms), {1});
  }
  EXPECT_THAT(lab.sum(Segment::wan, 1000, 3, 4).delays_us, Each(Ge(297'999)));
}

TEST(Wildcards, TheCopyOfATwinDoesNotDeliverTheLostOneBeforeIt) {
  Lab lab;
  for (uint64_t n = 0; n < 6; ++n) lab.cross(3s + n * 100ms, 20ms + n * 100us, {10 + n, 9});
  lab.see("ah", 3824ms, {1});
  lab.cross(3836ms, 20500us, {1});
  lab.see("bh", 3858100us, {1});
  EXPECT_LE(lab.flow().counts.delivered, 1);
}

TEST(Wildcards, NorDoesACopyThatBothTapsSaw) {
  Lab lab({"ae", "ah", "bh"});
  lab.see("ah", 3886ms, {1});
  lab.cross(3919ms, 1ms, {1});
  lab.cross(3922ms, 1ms, {1});
  EXPECT_LE(lab.flow().counts.delivered, 1);
}

TEST(Wildcards, ATwinIsNotTimedByAnOverdueOneThatLandsFirst) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) lab.cross(n * 10ms, 64ms + n * 7 % 30 * 10ms, {10 + n, 9});
  lab.cross(3282ms, 2076ms, {1});
  lab.cross(5270ms, 332ms, {1});
  EXPECT_THAT(lab.flow().delays_us, Each(Ge(331'999)));
}

TEST(Wildcards, ATwinThatADrainingQueueSpedUpIsNotTakenForTheLostOne) {
  Lab lab;
  const auto delay_at = [](Nanos sent) { return std::max<Nanos>(550ms - abs(sent - 3470ms) * 3 / 10, 250ms); };
  for (uint64_t n = 0; n < 80; ++n) {
    const Nanos sent = n * 100ms;
    if (sent < 3800ms || sent > 4s) lab.cross(sent, delay_at(sent), {10 + n, 9});
  }
  lab.see("ah", 3915ms, {1});
  lab.cross(4100ms, delay_at(4100ms) - 10ms, {1});
  EXPECT_EQ(lab.sum(Segment::wan, 1000, 3, 4).counts.delivered, 0);
}

TEST(Wildcards, APacketIsNotLostWhileItsImageAtAnotherProbeArrives) {
  Lab lab({"ah", "ah2", "bh"});
  for (uint64_t n = 0; n < 800; ++n) {
    lab.see("ah2", n * 10ms, {10 + n, 9});
    lab.see("bh", n * 10ms + 20ms, {10 + n, 9});
  }
  for (const Nanos sent : {2000ms, 3500ms}) {
    lab.see("ah", sent - 700us, {1});
    lab.see("ah2", sent, {1});
    lab.see("bh", sent + 20ms, {1});
  }
  EXPECT_EQ(lab.flow().counts.lost, 0);
}

TEST(Wildcards, TwinsThatPassedABlindTapDoNotAgreeOnANegativeDelay) {
  Lab lab;
  lab.blind("ah", 0s, 3400ms);
  for (uint64_t n = 0; n < 6; ++n) lab.cross(3500ms + n * 80ms, -600ms - n * 50ms, {10 + n, 9});
  EXPECT_EQ(lab.sum().counts.delivered, 0);
}

TEST(Wildcards, NoTwinIsBlamedWhereTheFarStageHadOtherKeysAndALaterOneALooseAxis) {
  Lab lab({"ah", "bh", "be"});
  lab.see("ah", 100ms, {1});
  lab.see("be", 900ms, {1});
  lab.tamper("bh", [](batch::Batch& batch) { batch.header.fingerprint = 5; });
  lab.tamper("be", [](batch::Batch& batch) { batch.header.clock.axis_error = 1500ms; });
  EXPECT_THAT(lab.sum().causes, testing::ElementsAre(Cause{Reason::settings_differ, "bh"}));
}

}  // namespace
}  // namespace sojourn::match::lab
