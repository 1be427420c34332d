// Copies of one packet, made by a tap or by the network.
#include <random>

#include "match/fate/twins/delays_test.h"
#include "match/fate/twins/passage.h"

namespace sojourn::match::lab {
namespace {

TEST(Copies, TapsThatDoubleEverythingCountOnce) {
  for (const Nanos apart : {10us, 3000us}) {
    Lab lab;
    for (uint64_t n = 0; n < 100; ++n) {
      for (const Nanos copy : {0ns, apart}) {
        lab.see("ah", n * 50ms + 49995us + copy, {n});
        if (n != 33) lab.see("bh", n * 50ms + 69995us + copy, {n});
      }
    }
    EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 99, .lost = 1, .duplicates = 199}));
    EXPECT_THAT(lab.sum().delays_us, all_near(99, 20'000));
  }
}

TEST(Copies, TheOnlyOneIsNotTimedAsItsPacketWhenTheFarTapReturns) {
  Lab lab;
  lab.add_background();
  for (uint64_t n = 0; n < 200; ++n) lab.cross(n * 40ms, 60ms, {.id = 10 + n, .src_port = 8});
  lab.blind("bh", 3400ms, 3530ms);
  lab.cross(3500ms, 35ms, {1});
  EXPECT_EQ(lab.flow().counts, Counts{.delivered = 1});
  EXPECT_THAT(lab.flow().delays_us, testing::IsEmpty());
}

TEST(Copies, ThatTrailCountOnceWhileTheOtherProbesAreLate) {
  Lab lab({"ah", "bh", "be"});
  for (uint64_t n = 0; n < 100; ++n) {
    for (const Nanos copy : {0ms, 3ms}) lab.see("bh", n * 50ms + 30ms + copy, {n});
    lab.see("ah", n * 50ms + 10ms, {n});
    lab.see("be", n * 50ms + 30200us, {n});
  }
  const auto sent_in_second_2 = [&](bool is_late) {
    Matcher matcher(lab.network);
    for (const batch::Batch& batch : lab.batches()) {
      if (!is_late || batch.header.probe == config::id_of("bh")) matcher.add(batch);
    }
    return Lab::judge(matcher, 2, Segment::ingress).segments.at(0).entries.at(0).path.counts.sent();
  };
  EXPECT_EQ(sent_in_second_2(false), 20);
  EXPECT_EQ(sent_in_second_2(true), 20);
}

TEST(Copies, ATwinThatLeftJustBeforeTheSourcesCaptureBeganIsNone) {
  Lab lab({"ae", "ah", "bh", "be"});
  for (const char* probe : {"ae", "ah"}) {
    lab.blind(probe, -30s, 3100ms, Reason::not_capturing);
    lab.see(probe, 3120ms, {1});
  }
  for (const Nanos time : {3190ms, 3220ms}) {
    lab.see("bh", time, {1});
    lab.see("be", time + 50us, {1});
  }
  const Counts counts = lab.sum(Segment::ingress).counts;
  EXPECT_EQ(most_sent(counts), 2);
  EXPECT_EQ(counts.duplicates, 0);
}

TEST(Copies, ATapThatCopiesSomeFlowsCountsThemOnce) {
  for (const uint32_t copies : {1, 2}) {
    Lab lab;
    lab.add_background();
    for (uint64_t n = 0; n < 200; ++n) {
      for (uint32_t copy = 0; copy <= copies; ++copy) lab.see("ah", n * 25ms + copy * 30us, {n});
      if (n != 133) lab.see("bh", n * 25ms + 20ms, {n});
    }
    EXPECT_EQ(lab.flow().counts, (Counts{.delivered = 199, .lost = 1, .duplicates = 200 * copies}));
    EXPECT_THAT(lab.flow().delays_us, all_near(199, 20'000));
  }
}

/// One packet is seen to leave, after a time without captures, and arrives twice.
Counts repeat_after_absence(Nanos from, Nanos until, Reason reason, Nanos again) {
  Lab lab({"ae", "ah", "bhR", "bhB", "be"});
  for (const std::string probe : {"ae", "ah"}) {
    lab.blind(probe, from, until, reason);
    lab.see(probe, 3000ms, {1});
  }
  for (const std::string probe : {"bhR", "be"}) lab.see(probe, 3020ms, {1});
  for (const std::string probe : {"bhB", "be"}) lab.see(probe, again, {1});
  return lab.sum(Segment::ingress).counts;
}

TEST(Copies, TheStartOfACaptureHidesNoTwinFromLaterSeconds) {
  EXPECT_EQ(repeat_after_absence(-30s, 2s, Reason::not_capturing, 6020ms).sent(), 1);
}

TEST(Copies, ATwinMayHaveLeftDuringAClocksStep) {
  EXPECT_EQ(repeat_after_absence(2500ms, 2900ms, Reason::clock_step, 3320ms).duplicates, 0);
}

TEST(Copies, TheSlowerCarriersCopyDeliversAPacketWhoseOtherCopyWasHeldUp) {
  Lab lab({"ahR", "ahB", "bhR", "bhB"});
  for (uint64_t n = 0; n < 800; ++n) {
    const std::string carrier = n % 2 == 0 ? "R" : "B";
    const Nanos delay = (n % 2 == 0 ? 20ms : 35ms) + n % 11 * 20us;
    const Bytes bytes{.id = 100 + n, .src_port = static_cast<uint16_t>(n % 50 + 1)};
    // Where twins are common, a leak that hid only one of them would leave no stranger.
    for (Nanos time = n * 10ms; time <= n * 10ms + (n % 3 == 0 ? 300ms : 0ms); time += 300ms) {
      lab.see("ah" + carrier, time, bytes);
      lab.see("bh" + carrier, time + delay, bytes);
    }
  }
  for (uint64_t n = 0; n < 200; ++n) {
    const Nanos time = n * 40ms + 3ms;
    const Bytes bytes{.id = 1000 + n};
    lab.see("ahR", time, bytes);
    lab.see("ahB", time + 10us, bytes);
    lab.see("bhR", time + (n == 90 ? 200ms : 20ms), bytes);
    lab.see("bhB", time + 35'100us, bytes);
  }
  EXPECT_EQ(lab.sum(Segment::end_to_end, 1000).counts.delivered, 200);
}

TEST(Copies, ARunAtADoublingTapIsNotOnePacket) {
  Lab lab;
  for (uint64_t n = 0; n < 100; ++n) {
    lab.cross(n * 50ms, 20ms, {10 + n, 9});
    lab.see("ah", n * 50ms + 10us, {10 + n, 9});
  }
  for (int frame = 0; frame < 6; ++frame) lab.see("ah", 3s + frame * 20us, {1});
  lab.see("bh", 3020ms, {1});
  EXPECT_EQ(most_sent(lab.flow().counts), 3);
}

TEST(Copies, AFewPacketsThatAreLostAndSentAgainAtOnceAreNoCopies) {
  Lab lab;
  lab.add_background();
  for (uint64_t n = 0; n < 15; ++n) {
    lab.see("ah", 1s + n * 400ms, {n});
    lab.cross(1000500us + n * 400ms, 20ms, {n});
    lab.cross(1100ms + n * 400ms, 20ms, {100 + n});
  }
  EXPECT_EQ(lab.flow().counts, (Counts{.delivered = 30, .repeats = 15}));
}

/// The same captures as SecondTruth.RunsThatAllLoseTheirSecondPacketLookLikeATapThatDoubles.
TEST(Copies, ButAFlowWhoseEveryPacketLeavesTwiceAndArrivesOnceHasThem) {
  const auto counts_of = [](Nanos beat) {
    Lab lab;
    lab.add_background();
    for (uint64_t n = 0; n < 30; ++n) {
      lab.see("ah", 1s + n * beat, {n});
      lab.cross(1000500us + n * beat, 20ms, {n});
    }
    return lab.flow().counts;
  };
  EXPECT_EQ(counts_of(50ms), (Counts{.delivered = 30, .duplicates = 30}));
  // The first and the last second have too few packets near them to rule out a run of losses.
  EXPECT_EQ(counts_of(200ms), (Counts{.delivered = 30, .duplicates = 20, .repeats = 10}));
}

TEST(Copies, PacketsThatBothEndsSometimesMirrorAreNotDeliveredTwice) {
  Lab lab({"ah", "ah2", "bh", "bh2"});
  for (uint64_t n = 0; n < 100; ++n) {
    lab.cross(n * 50ms, 20ms, {n});
    if (n % 2 == 0) continue;
    lab.see("ah2", n * 50ms + 3ms, {n});
    lab.see("bh2", n * 50ms + 23ms, {n});
  }
  EXPECT_EQ(lab.flow().counts.delivered, 100);
}

TEST(Copies, OneWithItsPacketsCheckDoesNotPassForALostPacket) {
  Lab lab({"ah", "bh", "be"});
  for (uint16_t n = 0; n < 800; ++n) {
    const Bytes bytes{.id = 1, .check = n};
    lab.see("ah", n * 10ms, bytes);
    if (n == 356) continue;
    for (const Nanos later : {0ms, 60ms}) {
      if (later > 0ms && n != 350) continue;
      lab.see("bh", n * 10ms + 20ms + later, bytes);
      lab.see("be", n * 10ms + 21ms + later, bytes);
    }
  }
  EXPECT_EQ(lab.flow().counts, (Counts{.delivered = 799, .lost = 1, .duplicates = 1}));
  EXPECT_EQ(lab.sum(Segment::ingress).counts.delivered, 799);
}

TEST(Copies, AFloodThatTheProbeFoldsIntoPairsDoesNotShowThatATapDoubles) {
  for (const uint32_t packets : {100, 3000}) {
    Lab lab;
    for (uint32_t n = 0; n < packets; ++n) lab.cross(3s + n * 1ms, 20ms, {1});
    EXPECT_EQ(most_sent(lab.flow().counts), packets);
  }
}

TEST(Copies, OneClosePairDoesNotShowThatATapDoubles) {
  Lab lab;
  lab.cross(3s, 20ms, {1});
  lab.cross(3000500us, 20ms, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{.delivered = 1, .repeats = 1}));
}

TEST(Copies, RunsThatAreSprayedOverTwoProbesAreNotMirrored) {
  Lab lab({"ah", "ah2", "bh"});
  uint32_t sent = 0;
  for (uint64_t run = 0; run < 40; ++run) {
    for (uint64_t n = 0; n < 2 + run % 7; ++n, ++sent) {
      lab.see(n % 2 == 0 ? "ah" : "ah2", run * 100ms + n * 1500us, {run});
      lab.see("bh", run * 100ms + n * 1500us + 20ms, {run});
    }
  }
  EXPECT_EQ(most_sent(lab.flow().counts), sent);
}

TEST(Copies, AFewRetransmissionsOverAnotherProbeAreNotMirrored) {
  Lab lab({"ah", "ah2", "bh"});
  for (uint64_t n = 0; n < 3; ++n) {
    lab.see("ah", 3s + n * 200ms, {n});
    lab.see("ah2", 3003ms + n * 200ms, {n});
    lab.see("bh", 3023ms + n * 200ms, {n});
  }
  EXPECT_EQ(most_sent(lab.flow().counts), 6);
}

TEST(Copies, ATwinAtAnotherProbeIsNoMirrorImageIfThoseComeAtOnce) {
  Lab lab({"ah", "bh", "bh2"});
  for (uint64_t n = 0; n < 800; ++n) {
    lab.cross(n * 10ms + 3ms, 20ms, {10 + n, 9});
    lab.see("bh2", n * 10ms + 23010us, {10 + n, 9});
  }
  lab.cross(3500ms, 20ms, {1});
  lab.see("ah", 3512ms, {1});
  lab.see("bh2", 3532ms, {1});
  EXPECT_EQ(lab.flow().counts, Counts{2});
}

TEST(Copies, ARepeatThatTheEarlierStageCannotVouchForStaysOutOfSent) {
  Lab lab({"ah", "bh", "be"});
  for (const Nanos seen : {3500ms, 3560ms}) {
    lab.see("bh", seen, {1});
    lab.see("be", seen + 50us, {1});
  }
  EXPECT_EQ(lab.sum(Segment::ingress).counts, (Counts{.delivered = 1, .repeats = 1}));
}

TEST(Copies, OneThatTrailsBySecondsIsNotDeliveredInTheNextSegment) {
  Lab lab({"ah", "bh", "be"});
  lab.see("ah", 3s, {1});
  for (const Nanos seen : {3020ms, 5020ms}) {
    lab.see("bh", seen, {1});
    lab.see("be", seen + 50us, {1});
  }
  EXPECT_EQ(lab.sum(Segment::ingress).counts.delivered, 1);
}

TEST(Copies, ATwinThatALooseAxisHasLeaveAfterTheWindowIsNoCopy) {
  Lab lab({"ah", "bh", "be"});
  lab.tamper("ah", [](batch::Batch& batch) { batch.header.clock.axis_error = 150ms; });
  const auto send = [&](Nanos arrived, const Bytes& bytes, bool reaches_the_edge) {
    lab.see("ah", arrived + 100ms, bytes);
    lab.see("bh", arrived, bytes);
    if (reaches_the_edge) lab.see("be", arrived + 50us, bytes);
  };
  for (uint64_t n = 0; n < 800; ++n) send(n * 10ms + 3ms, {10 + n, 9}, true);
  send(3980ms, {1}, false);
  send(4200ms, {1}, true);
  const Sum sum = lab.sum(Segment::ingress, 1000, 3, 4);
  EXPECT_EQ(sum.counts.delivered, 0);
  EXPECT_EQ(sum.counts.duplicates, 0);
}

TEST(Copies, ACloseTwinOnAFasterCarrierIsNoCopy) {
  Lab lab;
  lab.add_background();
  lab.cross(3500ms, 20ms, {1});
  lab.cross(3525ms, 8ms, {1});
  EXPECT_EQ(lab.flow().counts.duplicates, 0);
}

TEST(Copies, OneDoesNotPassForATwinThatWasLost) {
  Lab lab;
  lab.add_background();
  lab.cross(3500ms, 20ms, {1});
  lab.see("bh", 3524ms, {1});
  lab.see("ah", 3512ms, {1});
  EXPECT_EQ(lab.flow().counts.delivered, 1);
}

TEST(Copies, OneOfARetransmissionDoesNotDeliverTheOriginal) {
  Lab lab;
  lab.add_background();
  lab.see("ah", 3s, {1});
  lab.cross(4s, 20ms, {1});
  lab.see("bh", 4080ms, {1});
  EXPECT_EQ(lab.flow().counts.delivered, 1);
}

TEST(Copies, NorDoesItWithNoNeighboursToTellTheDelay) {
  Lab lab;
  lab.see("ah", 3578ms, {1});
  lab.cross(4777ms, 42ms, {1});
  lab.see("bh", 5005ms, {1});
  EXPECT_EQ(lab.sum(Segment::wan, 1000, 3, 4).counts.delivered, 0);
}

TEST(Copies, OneThatTakesATwinsSenderDoesNotMakeTheTwinACopy) {
  Lab lab({"ah", "bh", "be"});
  for (uint64_t n = 2; n < 8; ++n) lab.cross(3s + n * 100ms, 220ms, {n, 9});
  lab.cross(3680ms, 220ms, {1});
  lab.see("bh", 3900100us, {1});
  lab.cross(3860ms, 220ms, {1});
  for (const Nanos seen : {3901000us, 3901100us, 4081000us}) lab.see("be", seen, {1});
  EXPECT_EQ(lab.sum(Segment::ingress, 1000, 4, 5).counts, (Counts{.repeats = 1}));
}

TEST(Copies, ATwinThatIsFasterThanItsNeighboursIsNoCopy) {
  Lab lab;
  lab.add_background();
  for (const Nanos sent : {3500ms, 3700ms}) lab.cross(sent, 20ms, {1});
  lab.cross(3900ms, 10ms, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{.delivered = 2, .unknown = 1}));
}

TEST(Copies, TheNetworksCopyIsADuplicateInEveryLaterSegment) {
  Lab lab({"ah", "bh", "be"});
  for (uint64_t n = 0; n < 100; ++n) {
    lab.cross(3s + n * 10ms, 20ms, {n});
    lab.see("be", 3021ms + n * 10ms, {n});
  }
  lab.see("bh", 3025ms, {0});
  lab.see("be", 3026ms, {0});
  EXPECT_EQ(lab.sum(Segment::wan).counts, (Counts{.delivered = 100, .duplicates = 1}));
  EXPECT_THAT(lab.sum(Segment::wan).delays_us, all_near(100, 20'000));
  EXPECT_EQ(lab.sum(Segment::ingress).counts, (Counts{.delivered = 100, .duplicates = 2}));
}

TEST(Copies, OneThatTrailsByFarIsADuplicateInIngressToo) {
  for (const auto& [delay, trail] : {std::pair(20ms, 400ms), {300ms, 400ms}, {800ms, 400ms}, {300ms, 900ms}}) {
    for (const auto& [gap, one_in] : {std::pair(10ms, 1), {10ms, 10}, {400ms, 2}}) {
      for (const Nanos captured_until : {8s + delay + trail + 100ms, 20'000ms}) {
        SCOPED_TRACE(fmt::format("{} {} {} {} {}", delay / 1ms, trail / 1ms, gap / 1ms, one_in, captured_until / 1ms));
        Lab lab({"ae", "ah", "bh", "be"});
        for (const char* probe : {"ae", "ah", "bh", "be"}) {
          lab.blind(probe, -30s, 0s, Reason::not_capturing);
          lab.blind(probe, captured_until, 30s, Reason::not_capturing);
        }
        uint32_t packets = 0;
        uint32_t copies = 0;
        for (Nanos sent = 1ms; sent < 8s; sent += gap, ++packets) {
          lab.see("ae", sent - 50us, {packets});
          lab.cross(sent, delay, {packets});
          lab.see("be", sent + delay + 50us, {packets});
          if (packets % one_in != 0) continue;
          lab.see("bh", sent + delay + trail, {packets});
          lab.see("be", sent + delay + trail + 50us, {packets});
          ++copies;
        }
        // The first few may be twins of packets from before the capture.
        const uint32_t proven = lab.sum(Segment::wan).counts.duplicates;
        EXPECT_GE(proven, gap == 10ms ? copies * 3 / 4 : 2);
        const Counts ingress = lab.sum(Segment::ingress).counts;
        EXPECT_EQ(ingress.delivered, packets);
        EXPECT_LE(ingress.sent(), packets + copies - proven);
      }
    }
  }
}

TEST(Copies, ADoublingTapThatOverrunsStillCountsEachPacketOnce) {
  for (const uint64_t dropped_in_ten : {1, 3, 5, 8}) {
    for (const bool both_ends : {false, true}) {
      SCOPED_TRACE(fmt::format("{} {}", dropped_in_ten, both_ends));
      Lab lab;
      lab.blind("ah", 2s, 7s);
      if (both_ends) lab.blind("bh", 2s, 7100ms);
      std::mt19937_64 random(dropped_in_ten);
      const auto frames_at = [&](const char* probe, Nanos time, uint64_t id, bool overruns) {
        uint32_t frames = 0;
        for (const Nanos copy : {0us, 10us}) {
          if (overruns && random() % 10 < dropped_in_ten) continue;
          lab.see(probe, time + copy, {id, static_cast<uint16_t>(id % 20)});
          ++frames;
        }
        return frames;
      };
      uint32_t seen = 0;
      for (uint64_t n = 0; n < 1600; ++n) {
        const Nanos sent = n * 5ms + 1ms;
        const bool overruns = sent > 2s && sent < 7s;
        seen += frames_at("ah", sent, n, overruns) > 0 ? 1 : 0;
        frames_at("bh", sent + 20ms, n, overruns && both_ends);
      }
      EXPECT_EQ(lab.sum().counts.sent(), seen);
      EXPECT_EQ(lab.sum().counts.lost, 0);
    }
  }
}

TEST(Copies, ATwinIsNotTakenForTheFrameThatADoublingTapDropped) {
  Lab lab({"ah", "bh", "bh2"});
  const auto send = [&](Nanos sent, const Bytes& bytes, int frames) {
    lab.cross(sent, 20ms, bytes);
    for (int frame = 1; frame <= frames; ++frame) lab.see("bh2", sent + 20ms + frame * 10us, bytes);
  };
  for (uint64_t n = 0; n < 800; ++n) send(n * 10ms + 3ms, {10 + n, 9}, 2);
  send(3500ms, {1}, 1);
  lab.see("ah", 3515ms, {1});
  lab.see("bh2", 3535ms, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{.delivered = 2, .duplicates = 1}));
}

TEST(Copies, TapsThatSeeEveryFrameSeveralTimesCountItOnce) {
  for (const auto& [near, far] : {std::pair(3U, 3U), {4U, 3U}, {2U, 5U}, {3U, 2U}}) {
    for (const Nanos gap : {2ms, 10ms}) {
      Lab lab;
      for (uint64_t n = 0; n < 60; ++n) {
        const Nanos sent = 2s + n * gap - 7us;
        for (uint32_t copy = 0; copy < near; ++copy) lab.see("ah", sent + copy * 5us, {n});
        for (uint32_t copy = 0; copy < far && n % 20 != 7; ++copy) lab.see("bh", sent + 20ms + copy * 5us, {n});
      }
      const uint32_t duplicates = 60 * (near - 1) + 57 * (far - 1);
      EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 57, .lost = 3, .duplicates = duplicates})) << near << far;
      EXPECT_THAT(lab.sum().delays_us, all_near(57, 20'000));
    }
  }
}

TEST(Copies, RunsOfThreeAreNoCopiesWhileOtherPacketsComeAlone) {
  Lab lab;
  for (uint64_t n = 0; n < 600; ++n) {
    for (int frame = 0; frame < 3; ++frame) lab.cross(n * 10ms + frame * 50us + 1ms, 20ms, {n});
    if (n % 50 == 0) lab.cross(n * 10ms + 5ms, 20ms, {1000 + n, 9});
  }
  EXPECT_EQ(most_sent(lab.flow().counts), 1800);
}

TEST(Copies, ATwinInTheNextSecondIsNotTakenForTheCopyThatPrecedesIt) {
  Lab lab({"ah", "bh", "be"});
  lab.cross(3811ms, 180ms, {1});
  lab.see("bh", 3995ms, {1});
  lab.cross(3823ms, 183ms, {1});
  lab.see("be", 4006050us, {1});
  EXPECT_EQ(most_sent(lab.sum(Segment::ingress, 1000, 4, 5).counts), 1);
}

TEST(Copies, MirrorImagesUpstreamDoNotVouchForTheNetworksCopy) {
  Lab lab({"ae", "ae2", "bh", "be"});
  for (uint64_t n = 0; n < 6; ++n) {
    lab.see("ae", 3s + n * 100ms, {10 + n, 9});
    lab.see("bh", 3200ms + n * 100ms, {10 + n, 9});
  }
  for (const Nanos sent : {3672ms, 3722ms}) {
    lab.see("ae", sent, {1});
    lab.see("ae2", sent + 10us, {1});
  }
  for (const Nanos seen : {3878ms, 3929ms, 3932ms}) {
    lab.see("bh", seen, {1});
    lab.see("be", seen + 50us, {1});
  }
  EXPECT_EQ(lab.sum(Segment::ingress, 1000).counts.delivered, 2);
}

Lab two_carriers_with_loose_clocks() {
  Lab lab({"ah", "ah2", "bh", "bh2"});
  for (const char* probe : {"ah", "ah2"})
    lab.tamper(probe, [](batch::Batch& batch) { batch.header.clock.axis_error = 250ms; });
  return lab;
}

TEST(Copies, LooseClocksCannotShowThatTwoProbesSawAPacketAtOnce) {
  Lab lab = two_carriers_with_loose_clocks();
  lab.add_background();
  lab.see("ah", 3500ms, {1});
  lab.see("ah2", 3503ms, {1});
  lab.see("bh2", 3520ms, {1});
  EXPECT_EQ(most_sent(lab.flow().counts), 2);
}

TEST(Copies, UnderLooseClocksOnlyASteadyGapShowsThatProbesMirrorEachOther) {
  for (const bool steady : {true, false}) {
    Lab lab = two_carriers_with_loose_clocks();
    for (uint64_t n = 0; n < 30; ++n) {
      lab.cross(3s + n * 10ms, 20ms, {n});
      if (n % 3 != 0) continue;
      const Nanos again = 3030ms + n * 10ms + (steady ? 0 : n) * 7ms;
      lab.see("ah2", again, {n});
      if (!steady) lab.see("bh2", again + 20ms, {n});
    }
    EXPECT_EQ(most_sent(lab.flow().counts), steady ? 30 : 40);
  }
}

TEST(Copies, UnderLooseClocksAMirrorImageStaysWithItsOwnTwin) {
  Lab lab({"ah", "bh", "bh2"});
  for (const char* probe : {"bh", "bh2"})
    lab.tamper(probe, [](batch::Batch& batch) { batch.header.clock.axis_error = 250ms; });
  for (uint64_t n = 0; n < 800; ++n) {
    lab.cross(n * 10ms + 3ms, 20ms, {10 + n, 9});
    lab.see("bh2", n * 10ms + 20ms, {10 + n, 9});
  }
  lab.see("ah", 3900ms, {1});
  lab.see("bh2", 3917ms, {1});
  lab.cross(4100ms, 20ms, {1});
  lab.see("bh2", 4117ms, {1});
  EXPECT_EQ(lab.sum(Segment::wan, 1000, 3, 4).counts, Counts{1});
}

TEST(Copies, ADoublingTapDoesNotHideThatTheNetworkCopies) {
  Lab lab;
  const auto send = [&](Nanos time, const Bytes& bytes) {
    for (const Nanos copy : {0us, 10us}) lab.see("ah", time + copy, bytes);
  };
  for (uint64_t n = 0; n < 800; ++n) {
    send(n * 10ms + 3ms, {10 + n, 9});
    lab.see("bh", n * 10ms + 23ms + n % 2 * 26ms, {10 + n, 9});
    if (n % 20 == 0) lab.see("bh", n * 10ms + 27ms, {10 + n, 9});
  }
  for (const Nanos sent : {3500ms, 3522ms}) send(sent, {1});
  for (const Nanos seen : {3542ms, 3545ms}) lab.see("bh", seen, {1});
  EXPECT_EQ(lab.flow().counts.delivered, 1);
}

TEST(Copies, OneOfATwinOnAnUnknownCarrierIsNotCountedUnderItsSibling) {
  for (const Nanos again : {3990ms, 4200ms}) {
    Lab lab({"ah", "ah2", "bh"});
    for (uint64_t n = 0; n < 800; ++n) lab.cross(n * 10ms + 3ms, 232ms + n % 5 * 1ms, {10 + n, 9});
    for (uint64_t n = 0; n < 4; ++n) {
      lab.see("ah2", 3s + n * 100ms, {1000 + n, 9});
      lab.see("bh", 3233ms + n * 100ms, {1000 + n, 9});
    }
    lab.cross(3967ms, 236ms, {1});
    lab.see("ah2", again, {1});
    for (const Nanos copy : {0us, 10us}) lab.see("bh", again + 207ms + copy, {1});
    Matcher matcher = lab.matcher();
    EXPECT_EQ(Lab::judge(matcher, 3).segments.at(0).entries.at(0).path.counts.duplicates, 0);
  }
}

TEST(Copies, OneQuickCopyPutsTheLastOfARunInDoubt) {
  Lab lab;
  lab.blind("ah", -30s, 1s, Reason::not_capturing);
  for (const Nanos sent : {3098ms, 3100ms}) lab.cross(sent, 20ms, {2, 9});
  lab.see("bh", 3121200us, {2, 9});
  for (const Nanos sent : {3500ms, 3502ms}) lab.see("ah", sent, {1});
  for (const Nanos seen : {3520ms, 3523ms}) lab.see("bh", seen, {1});
  EXPECT_EQ(lab.flow().counts.delivered, 1);
}

TEST(Copies, OneThatFollowsADoubtedArrivalIsNoPacketInTheNextSegment) {
  Lab lab({"ah", "bh", "be"});
  for (uint64_t n = 0; n < 4; ++n) lab.cross(3s + n * 200ms, 180ms + n * 500us, {10 + n, 9});
  lab.blind("ah", 3300ms, 3319ms);
  for (int n = 0; n < 4; ++n) lab.see("ah", 3160ms + n * 160ms, {1});
  for (const Nanos seen : {3500ms, 3505ms, 3660ms, 3820ms}) {
    lab.see("bh", seen, {1});
    lab.see("be", seen + 50us, {1});
  }
  EXPECT_EQ(lab.sum(Segment::ingress, 1000).counts.delivered, 3);
}

TEST(Copies, RunsThatAreSprayedOverTwoProbesDoNotShowThatOneDoubles) {
  Lab lab({"ae", "ah", "ah2", "bh"});
  for (uint64_t run = 0; run < 40; ++run) {
    for (int n = 0; n < 3; ++n) {
      lab.see("ae", run * 100ms + n * 50us, {run});
      lab.see(n == 1 ? "ah2" : "ah", run * 100ms + n * 50us + 30us, {run});
      lab.see("bh", run * 100ms + n * 50us + 20ms, {run});
    }
  }
  EXPECT_EQ(lab.sum(Segment::egress).counts.duplicates, 0);
  EXPECT_EQ(most_sent(lab.sum(Segment::wan).counts), 120);
}

TEST(Copies, OneIsNotTimedInPlaceOfAnArrivalThatTheFarTapMissed) {
  Lab lab;
  lab.add_background();
  lab.blind("bh", 3515ms, 3525ms);
  lab.cross(3500ms, 80ms, {1});
  EXPECT_EQ(lab.flow().counts, Counts{1});
  EXPECT_TRUE(lab.flow().delays_us.empty());
}

TEST(Copies, ARunThatBunchesOnAFasterCarrierHasNone) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) lab.cross(n * 10ms + 3ms, 8550us + n % 11 * 60us, {10 + n, 9});
  lab.cross(3850ms, 7450us, {1});
  lab.cross(3852ms, 6200us, {1});
  lab.cross(3854ms, 7130us, {1});
  EXPECT_EQ(lab.flow().counts.duplicates, 0);
}

TEST(Copies, OneMadeUpstreamDoesNotDeliverALostTwin) {
  Lab lab({"ah", "bh", "be"});
  for (const Nanos sent : {3082ms, 3129ms}) lab.cross(sent, 126ms, {1});
  lab.blind("ah", 3130ms, 3140ms);
  lab.see("bh", 3257ms, {1});
  for (const Nanos seen : {3255040us, 3257040us}) lab.see("be", seen, {1});
  EXPECT_EQ(lab.sum(Segment::ingress).counts.delivered, 1);
}

TEST(Copies, RunsOfThreeThatMostlyLoseOneDoNotShowThatATapDoubles) {
  Lab lab;
  for (uint64_t n = 0; n < 80; ++n) {
    for (uint64_t frame = 0; frame < (n % 4 == 0 ? 3 : 2); ++frame)
      lab.cross(n * 100ms + 1ms + frame * 50us, 20ms, {n});
  }
  EXPECT_EQ(most_sent(lab.sum().counts), 180);
}

TEST(Copies, ATwinThatTheFirstStageMissedIsNoCopyWhereTheSiteMakesNone) {
  Lab lab({"ae", "ah", "bh", "be"});
  const auto send = [&](Nanos time, const Bytes& bytes, bool seen) {
    if (seen) lab.see("ae", time - 50us, bytes);
    lab.cross(time, 20ms, bytes);
    lab.see("be", time + 20ms + 50us, bytes);
  };
  for (uint64_t n = 0; n < 80; ++n) send(n * 100ms + 1ms, {.id = 10 + n, .src_port = 9}, true);
  send(3010ms, {1}, true);
  send(3075ms, {1}, false);
  for (const Segment segment : {Segment::wan, Segment::ingress}) {
    EXPECT_EQ(most_sent(lab.sum(segment, Bytes().src_port).counts), 2);
    EXPECT_EQ(lab.sum(segment, Bytes().src_port).counts.duplicates, 0);
  }
}

TEST(Copies, ADoublingTapsNextTwinIsNoCopyHoweverLooseTheClocks) {
  Habits habits{.copy_gap = 1000, .mirrored = true, .spread = 520'000, .mirror_gap = 500'000};
  habits.copies[1] = 1;
  const auto at = [](Node node, uint32_t offset_us) { return Sighting{{.node = node, .offset_us = offset_us}, {}}; };
  const std::array sightings{at(0, 0), at(0, 100'000), at(1, 140'000), at(1, 240'000)};
  std::vector<Passage> passages;
  find_passages(sightings, sightings[0], habits, false, passages);
  EXPECT_THAT(passages, testing::AllOf(testing::SizeIs(2), testing::Each(testing::Field(&Passage::copies, 1))));
}

TEST(Copies, AnswersShowThatATapSeesOneFlowsFramesThreeTimes) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) {
    const Bytes answer{.id = n, .src_port = static_cast<uint16_t>(n % 5), .backwards = true};
    lab.see("bh", n * 10ms + 1ms, answer);
    for (const Nanos lag : {0us, 10us, 20us}) {
      lab.see("ah", n * 10ms + 1ms + lag, {n});
      lab.see("ah", n * 10ms + 21ms + lag, answer);
    }
  }
  EXPECT_EQ(lab.sum().counts.sent(), 800);
}

}  // namespace
}  // namespace sojourn::match::lab
