// Packets that are sent over two named carriers, and taps that only seem to show that.
#include <random>

#include "match/fate/twins/delays_test.h"

namespace sojourn::match::lab {
namespace {

/// Each hand-off is on the carrier that its last letter names.
Lab with_carriers(const std::vector<std::string>& probes = {"ae", "ahR", "ahB", "bhR", "bhB", "be"}) {
  Lab lab(probes);
  auto network = std::make_shared<config::Network>(*lab.network);
  for (config::Probe& probe : network->probes) probe.carrier = probe.name.substr(2);
  lab.network = network;
  return lab;
}

/// A copy with no delay is dropped on its way.
void replicate(Lab& lab, Nanos sent, const Bytes& bytes, std::optional<Nanos> red, std::optional<Nanos> blue) {
  const bool has_edges = lab.network->probes.size() > 4;
  if (has_edges) lab.see("ae", sent - 50us, bytes);
  for (const auto& [carrier, delay] : {std::pair("R", red), {"B", blue}}) {
    lab.see(std::string("ah") + carrier, sent, bytes);
    if (delay) lab.see(std::string("bh") + carrier, sent + *delay, bytes);
    if (delay && has_edges) lab.see("be", sent + *delay + 50us, bytes);
  }
}

std::optional<Nanos> unless(bool dropped, Nanos delay) { return dropped ? std::nullopt : std::optional(delay); }

Sum wan_from(const Lab& lab, const std::string& probe) {
  Matcher matcher = lab.matcher();
  Sum sum;
  for (Second second = 0; second < 10; ++second) {
    const Verdict verdict = Lab::judge(matcher, second);
    for (const Entry& entry : verdict.segments.at(0).entries) {
      if (entry.from == probe) sum.add(entry, entry.path);
    }
  }
  return sum;
}

TEST(Carriers, EachRowHasItsOwnCopysFateAndDelay) {
  for (const Nanos red : {25ms, 10ms, 300ms}) {
    for (const Nanos gap : {10ms, 200ms}) {
      SCOPED_TRACE(fmt::format("{} {}", red / 1ms, gap / 1ms));
      Lab lab = with_carriers();
      const uint32_t packets = 8s / gap;
      for (uint64_t n = 0; n < packets; ++n) replicate(lab, n * gap + 1ms, {n}, unless(n % 5 == 1, red), 10ms);
      const uint32_t both = packets * 4 / 5;
      EXPECT_EQ(wan_from(lab, "ahR").counts, (Counts{both, packets - both}));
      EXPECT_THAT(wan_from(lab, "ahR").delays_us, all_near(both, red / 1us));
      EXPECT_EQ(wan_from(lab, "ahB").counts, Counts{packets});
      EXPECT_THAT(wan_from(lab, "ahB").delays_us, all_near(packets, 10'000));
      for (const Segment segment : {Segment::egress, Segment::ingress, Segment::end_to_end}) {
        EXPECT_EQ(lab.sum(segment).counts.sent(), packets) << static_cast<int>(segment);
        EXPECT_EQ(lab.sum(segment).counts.delivered, packets) << static_cast<int>(segment);
      }
      EXPECT_THAT(lab.sum(Segment::end_to_end).delays_us, all_near(packets, 10'100));
    }
  }
}

TEST(Carriers, EndToEndCountsThePacketOnceThoughItHasTheSameStages) {
  Lab lab = with_carriers({"ahR", "ahB", "bhR", "bhB"});
  for (uint64_t n = 0; n < 800; ++n)
    replicate(lab, n * 10ms + 1ms, {n}, unless(n % 5 == 1, 25ms), unless(n % 100 == 1, 10ms));
  EXPECT_EQ(wan_from(lab, "ahR").counts, (Counts{640, 160}));
  EXPECT_EQ(wan_from(lab, "ahB").counts, (Counts{792, 8}));
  EXPECT_EQ(lab.sum(Segment::end_to_end).counts, (Counts{.delivered = 792, .lost = 8, .duplicates = 800 + 640}));
}

TEST(Carriers, OneThatIsDownLosesEveryCopyIfAnswersShowThatItsTapIsSeparate) {
  for (const bool has_answers : {true, false}) {
    Lab lab = with_carriers();
    for (uint64_t n = 0; n < 800; ++n) {
      replicate(lab, n * 10ms + 1ms, {n}, {}, 10ms);
      if (!has_answers) continue;
      lab.see("bhB", n * 10ms - 500ms, {.id = 1000 + n, .backwards = true});
      lab.see("ahB", n * 10ms - 490ms, {.id = 1000 + n, .backwards = true});
    }
    EXPECT_EQ(wan_from(lab, "ahR").counts, has_answers ? Counts{.lost = 800} : Counts{.repeats = 800});
    EXPECT_EQ(wan_from(lab, "ahB").counts, Counts{800});
  }
}

TEST(Carriers, TwinsAreToldApartOnEach) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 800; ++n) replicate(lab, n * 10ms + 1ms, {10 + n, 9}, 25ms, 10ms);
  replicate(lab, 3500ms, {1}, {}, 10ms);
  replicate(lab, 3700ms, {1}, 25ms, 10ms);
  EXPECT_EQ(wan_from(lab, "ahR").counts, (Counts{801, 1}));
  EXPECT_THAT(wan_from(lab, "ahR").delays_us, all_near(801, 25'000));
  EXPECT_THAT(wan_from(lab, "ahB").delays_us, all_near(802, 10'000));
}

TEST(Carriers, AHeartbeatOverBothCountsOnceInIngress) {
  for (const Nanos beat : {30ms, 100ms, 500ms, 1000ms}) {
    for (const Nanos slow : {50ms, 170ms}) {
      SCOPED_TRACE(fmt::format("{} {}", beat / 1ms, slow / 1ms));
      Lab lab = with_carriers();
      for (uint64_t n = 0; n < 800; ++n) replicate(lab, n * 10ms + 1ms, {.id = 9 + n, .src_port = 9}, slow, 10ms);
      Counts truth;
      for (uint32_t n = 0; n < 7s / beat; ++n) {
        const Nanos sent = 500ms + n * beat;
        const bool is_lost = n % 7 == 1;
        replicate(lab, sent, {1}, unless(is_lost || n % 7 == 3, slow), unless(is_lost || n % 7 == 5, 10ms));
        if (is_lost) lab.see("bhB", sent + 10ms, {1}), lab.see("bhR", sent + slow, {1});
        ++(is_lost ? truth.lost : truth.delivered);
      }
      const Sum sum = lab.sum(Segment::ingress, Bytes().src_port);
      truth.duplicates = sum.counts.duplicates;
      EXPECT_EQ(sum.counts, truth);
      EXPECT_THAT(sum.delays_us, testing::Each(50));
    }
  }
}

TEST(Carriers, BeatsOverBothThatAreLostInAnOutageAreNotDeliveredLate) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed / 2);
    const auto slow = seed % 2 == 0 ? 70ms : 170ms;
    Lab lab = with_carriers();
    // The far router passes on the first copy, but none for 3 s.
    const auto send = [&](Nanos sent, const Bytes& bytes) {
      lab.see("ae", sent - 50us, bytes);
      bool is_passed = false;
      for (const auto& [carrier, delay] : {std::pair("B", 20ms), {"R", slow}}) {
        const Nanos at = sent + delay + random() % 100 * 1us;
        lab.see(std::string("ah") + carrier, sent, bytes);
        if (random() % 100 < 3) continue;
        lab.see(std::string("bh") + carrier, at, bytes);
        if ((at < 3s || at > 6s) && !std::exchange(is_passed, true)) lab.see("be", at + 50us, bytes);
      }
    };
    for (uint64_t n = 0; n < 120; ++n) send(n * 100ms + random() % 90 * 1ms, {.id = 9 + n, .src_port = 9});
    for (Nanos sent = random() % 1000 * 1ms; sent < 12s; sent += 100ms) send(sent, {1});
    const Sum sum = lab.sum(Segment::ingress, Bytes().src_port);
    EXPECT_THAT(sum.delays_us, testing::Each(testing::Lt(slow / 1us))) << seed;
  }
}

Counts ingress_of_a_lone_heartbeat(Nanos slow) {
  Lab lab = with_carriers();
  for (uint32_t n = 0; n < 70; ++n) {
    const Nanos sent = 500ms + n * 100ms;
    // The far router passes on the first copy alone.
    replicate(lab, sent, {1}, {}, 20ms);
    lab.see("bhR", sent + slow, {1});
  }
  return lab.sum(Segment::ingress).counts;
}

TEST(Carriers, ALoneHeartbeatOverBothCountsOnceInIngressAndLosesNoCopy) {
  for (const Nanos slow : {70ms, 120ms, 170ms, 370ms}) {
    const Counts counts = ingress_of_a_lone_heartbeat(slow);
    EXPECT_EQ(counts.sent(), 70) << slow / 1ms;
    EXPECT_EQ(counts.lost, 0) << slow / 1ms;
  }
}

TEST(Carriers, ABeatThatComesOnlyByTheLongerOneIsNoLapOfAnother) {
  Lab lab = with_carriers();
  const auto send = [&](Nanos sent, Bytes bytes, bool takes_blue) {
    replicate(lab, sent, bytes, {}, unless(!takes_blue, 10ms));
    bytes.hop_limit = 55;
    lab.see("bhR", sent + 270ms, bytes);
    lab.see("be", sent + 270050us, bytes);
  };
  for (uint64_t n = 0; n < 800; ++n) {
    send(n * 10ms + 1ms, {.id = 9 + n, .src_port = 9}, true);
    if (n % 4 == 0) replicate(lab, n * 10ms + 2ms, {.id = 999 + n, .src_port = 9}, 270ms, {});
  }
  for (uint32_t n = 0; n < 70; ++n) send(500ms + n * 100ms, {1}, n % 9 != 4);
  EXPECT_EQ(lab.sum(Segment::ingress, Bytes().src_port).counts.lost, 0);
}

TEST(Carriers, CloseTwinsThatEachTakeOneAreTwoPacketsInIngress) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 800; ++n) replicate(lab, n * 10ms + 1ms, {.id = 9 + n, .src_port = 9}, 50ms, 10ms);
  for (const auto& [carrier, sent, delay] : {std::tuple("R", 3500ms, 50ms), {"B", 3502ms, 10ms}}) {
    lab.see("ae", sent - 50us, {1});
    lab.see(std::string("ah") + carrier, sent, {1});
    lab.see(std::string("bh") + carrier, sent + delay, {1});
    lab.see("be", sent + delay + 50us, {1});
  }
  EXPECT_EQ(most_sent(lab.sum(Segment::ingress, Bytes().src_port).counts), 2);
}

TEST(Carriers, ACopyThatIsHeldUpForSecondsDoesNotEnterTheNextSegmentAgain) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 800; ++n) replicate(lab, n * 10ms + 1ms, {n}, n % 50 == 1 && n < 400 ? 3500ms : 25ms, 10ms);
  EXPECT_EQ(wan_from(lab, "ahR").counts, (Counts{792, 8}));
  EXPECT_EQ(lab.sum(Segment::ingress).counts.sent(), 800);
}

TEST(Carriers, NorDoesOneThatIsHeldUpForLongerThanLatePacketsAreRemembered) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 800; ++n) replicate(lab, n * 10ms + 1ms, {n}, n == 10 || n == 60 ? 8500ms : 25ms, 10ms);
  EXPECT_EQ(lab.sum(Segment::ingress).counts.sent(), 800);
}

TEST(Carriers, AFewPacketsThatTakeOneDelayOnBothDoNotShowThatTheTapsOverlap) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 2; ++n) replicate(lab, 3s + n * 100ms, {n}, 10ms, 10ms);
  for (const char* probe : {"ahR", "ahB"}) {
    EXPECT_EQ(most_sent(wan_from(lab, probe).counts), 2);
    EXPECT_EQ(wan_from(lab, probe).counts.duplicates, 0);
  }
}

TEST(Carriers, ALostCopyIsNotDeliveredByTheOtherWhichItsTapMissed) {
  Lab lab = with_carriers({"ahR", "ahB", "bhR", "bhB"});
  for (uint64_t n = 0; n < 800; ++n) replicate(lab, n * 10ms + 1ms, {n}, 25ms, 10ms);
  lab.see("ahR", 3505ms, {1000});
  lab.see("bhB", 3515ms, {1000});
  EXPECT_EQ(wan_from(lab, "ahR").counts, (Counts{.delivered = 800, .unknown = 1}));
}

TEST(Carriers, WithNoNeighboursTheHandOffsShowThatAnArrivalMayBeACopy) {
  Lab lab = with_carriers();
  replicate(lab, 3500ms, {1}, 450ms, 230ms);
  replicate(lab, 3525ms, {1}, {}, {});
  EXPECT_EQ(lab.sum(Segment::end_to_end).counts.delivered, 1);
}

TEST(Carriers, BothCopiesOfOneTwinDoNotPassForTwoPacketsLaterOn) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 800; ++n)
    replicate(lab, n * 10ms + 1ms, {10 + n, 9}, unless(n % 5 == 1, 160ms), unless(n % 5 == 2, 10ms));
  replicate(lab, 3500ms, {1}, 160ms, 10ms);
  replicate(lab, 3650ms, {1}, {}, {});
  EXPECT_EQ(lab.sum(Segment::ingress, 1000).counts.delivered, 1);
  EXPECT_EQ(lab.sum(Segment::end_to_end, 1000).counts.delivered, 1);
}

TEST(Carriers, TheOtherCopyDeliversNothingWhileItsNearTapIsBlind) {
  Lab lab = with_carriers({"ahR", "ahB", "bhR", "bhB"});
  lab.blind("ahB", 0s, 20s);
  for (uint64_t n = 0; n < 800; ++n) {
    lab.see("ahR", n * 10ms, {n});
    lab.see("bhB", n * 10ms + 10ms, {n});
    if (n % 5 != 1) lab.see("bhR", n * 10ms + 25ms, {n});
  }
  EXPECT_EQ(wan_from(lab, "ahR").counts, (Counts{.delivered = 640, .unknown = 160}));
  EXPECT_THAT(wan_from(lab, "ahR").delays_us, all_near(640, 25'000));
}

TEST(Carriers, NorIsItADuplicateIfThatTapMissesItUnawares) {
  Lab lab = with_carriers({"ahR", "ahB", "bhR", "bhB"});
  for (uint64_t n = 0; n < 800; ++n) {
    if (n % 4 != 1) lab.see("ahB", n * 10ms, {n});
    lab.see("ahR", n * 10ms, {n});
    lab.see("bhB", n * 10ms + 10ms, {n});
    lab.see("bhR", n * 10ms + 25ms, {n});
  }
  EXPECT_EQ(wan_from(lab, "ahR").counts, Counts{800});
  EXPECT_THAT(wan_from(lab, "ahR").delays_us, all_near(800, 25'000));
}

TEST(Carriers, ATapThatSeesTheOtherOnesFramesCausesNoLoss) {
  for (const bool has_answers : {false, true}) {
    Lab lab = with_carriers({"ahR", "ahB", "bhR", "bhB"});
    for (uint64_t n = 0; n < 800; ++n) {
      replicate(lab, n * 10ms, {n}, {}, 10ms);
      const Bytes other{.id = 1000 + n, .src_port = 9, .backwards = has_answers};
      lab.see(has_answers ? "bhB" : "ahR", n * 10ms, other);
      lab.see(has_answers ? "ahB" : "bhR", n * 10ms + 25ms, other);
      if (has_answers) lab.see("ahR", n * 10ms + 25ms, other);
    }
    // Only the answers show that Red's tap sees Blue's frames. Otherwise Red may be dropping that flow.
    EXPECT_EQ(lab.flow().counts,
              (Counts{.delivered = 800, .duplicates = has_answers ? 800U : 0U, .repeats = has_answers ? 0U : 800U}));
  }
}

TEST(Carriers, NorDoesOneThatMissesSomeOfThem) {
  Lab lab = with_carriers({"ahR", "ahB", "bhR", "bhB"});
  for (uint64_t n = 0; n < 800; ++n) {
    if (n % 7 != 1) lab.see("ahR", n * 10ms, {n});
    lab.see("ahB", n * 10ms, {n});
    lab.see("bhB", n * 10ms + 10ms, {n});
  }
  EXPECT_EQ(lab.flow().counts.lost, 0);
}

TEST(Carriers, WhereTheFarProbeNamesNoneOnlyTheNumberOfArrivalsTells) {
  Lab lab = with_carriers({"ahR", "ahB", "bh"});
  for (uint64_t n = 0; n < 800; ++n) {
    for (const char* probe : {"ahR", "ahB"}) lab.see(probe, n * 10ms, {n});
    if (n % 100 != 1) lab.see("bh", n * 10ms + 10ms, {n});
    if (n % 5 != 1) lab.see("bh", n * 10ms + 25ms, {n});
  }
  for (const char* probe : {"ahR", "ahB"}) {
    EXPECT_EQ(wan_from(lab, probe).counts, (Counts{.delivered = 640, .lost = 8, .unknown = 152}));
    EXPECT_THAT(wan_from(lab, probe).delays_us, testing::IsEmpty());
  }
}

TEST(Carriers, WithNothingToTellByTheSecondCopyIsARepeat) {
  Lab lab = with_carriers();
  replicate(lab, 3s, {1}, {}, 10ms);
  EXPECT_EQ(wan_from(lab, "ahR").counts, (Counts{.repeats = 1}));
  EXPECT_EQ(wan_from(lab, "ahB").counts, Counts{1});
}

TEST(Carriers, EachCopyIsADuplicateInIngressFromTheCapturesFirstPacketToItsLast) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 80; ++n) replicate(lab, n * 100ms + 1ms, {n}, 160ms, 10ms);
  for (const std::string probe : {"ae", "ahR", "ahB"}) {
    lab.blind(probe, -30s, 0s, Reason::not_capturing);
    lab.blind(probe, 7910ms, 20s, Reason::not_capturing);
  }
  EXPECT_EQ(lab.sum(Segment::ingress).counts, (Counts{.delivered = 80, .duplicates = 160}));
}

TEST(Carriers, StragglersOfTrafficThatHasStoppedAreNotCountedAgain) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 200; ++n) replicate(lab, n * 10ms + 1ms, {n}, n % 4 == 0 ? 8s : 25ms, 10ms);
  EXPECT_EQ(lab.sum(Segment::ingress).counts.sent(), 200);
  EXPECT_EQ(lab.sum(Segment::ingress).counts.delivered, 200);
}

TEST(Carriers, CloseTwinsThatEachLoseACopyAreNotTakenForOnePacket) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 800; ++n) replicate(lab, n * 10ms + 1ms, {n}, 20ms, 10ms);
  replicate(lab, 3004ms, {.id = 1000, .src_port = 7}, {}, 10ms);
  replicate(lab, 3010ms, {.id = 1000, .src_port = 7}, 20ms, {});
  EXPECT_EQ(most_sent(lab.sum(Segment::ingress, 7).counts), 2);
  EXPECT_EQ(lab.sum(Segment::ingress, 7).counts.duplicates, 0);
}

TEST(Carriers, ATapThatMissesCopiesUnawaresMayHaveMissedATwin) {
  Lab lab = with_carriers({"ahR", "ahB", "bhR", "bhB"});
  const auto miss_on_red = [&](Nanos sent, const Bytes& bytes) {
    lab.see("ahB", sent, bytes);
    lab.see("bhB", sent + 10ms, bytes);
    lab.see("bhR", sent + 25ms, bytes);
  };
  for (uint64_t n = 0; n < 800; ++n) {
    if (n % 7 == 0) miss_on_red(n * 10ms + 1ms, {n});
    if (n % 7 != 0) replicate(lab, n * 10ms + 1ms, {n}, 25ms, 10ms);
  }
  const Bytes twin{.id = 1000, .src_port = 7};
  replicate(lab, 3004ms, twin, {}, 10ms);
  miss_on_red(3104ms, twin);
  EXPECT_EQ(lab.flow(7).counts, (Counts{.delivered = 2, .unknown = 1}));
}

TEST(Carriers, ACopyThatABlindTapLetInFirstIsNotTimedForTheOther) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 800; ++n) replicate(lab, n * 10ms + 1ms, {n}, unless(n % 2 == 0, 10ms), 10ms + 400us);
  lab.blind("bhR", 3012ms, 3018ms);
  const Bytes bytes{.id = 1000, .src_port = 7};
  replicate(lab, 3004ms, bytes, {}, {});
  lab.see("bhB", 3014ms + 400us, bytes);
  lab.see("be", 3014ms + 390us, bytes);
  EXPECT_EQ(lab.sum(Segment::ingress, 7).counts, Counts{1});
  EXPECT_THAT(lab.sum(Segment::ingress, 7).delays_us, testing::IsEmpty());
}

TEST(Carriers, ALaterStageDoesNotDeliverACopyIfTheOtherMayHavePassedUnseen) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 800; ++n) replicate(lab, n * 10ms + 1ms, {n}, 25ms, 10ms);
  lab.blind("ahB", 3003ms, 3005ms);
  lab.blind("bhB", 3013ms, 3015ms);
  const Bytes bytes{.id = 1000, .src_port = 7};
  lab.see("ae", 3004ms - 50us, bytes);
  lab.see("ahR", 3004ms, bytes);
  lab.see("be", 3014ms + 50us, bytes);
  EXPECT_EQ(lab.flow(7).counts, (Counts{.unknown = 1}));
}

TEST(Carriers, NorIsAPacketLostInIngressIfItsUnseenCopyMayHaveArrived) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 800; ++n) replicate(lab, n * 10ms + 1ms, {n}, unless(n % 2 == 0, 9ms), 10ms);
  lab.blind("bhR", 3012ms, 3018ms);
  const Bytes twin{.id = 1000, .src_port = 7};
  replicate(lab, 3004ms, twin, {}, {});
  lab.see("be", 3013ms + 50us, twin);
  lab.see("bhB", 3014ms, twin);
  replicate(lab, 3304ms, twin, {}, 10ms);
  EXPECT_EQ(lab.sum(Segment::ingress, 7).counts.lost, 0);
  EXPECT_EQ(lab.sum(Segment::ingress, 7).counts.sent(), 2);
}

TEST(Carriers, CopiesThatKeepTheirCarriersDelaysCountOnceWhileTheSourceDropsFrames) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 800; ++n) replicate(lab, n * 10ms + 1ms, {n}, 160ms, 10ms);
  for (const std::string probe : {"ae", "ahR", "ahB"}) lab.blind(probe, 2s, 5s);
  EXPECT_EQ(lab.sum(Segment::ingress).counts, (Counts{.delivered = 800, .duplicates = 1600}));
}

TEST(Carriers, ATunnelsPacketsThatUseBothCountOnceInIngress) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 800; ++n) {
    for (const auto& [carrier, delay] : {std::pair("B", 10ms), {"R", 60ms}}) {
      if (delay > 10ms && n % 10 != 0) continue;
      lab.see(std::string("ah") + carrier, n * 10ms + 1ms, {n});
      lab.see(std::string("bh") + carrier, n * 10ms + 1ms + delay, {n});
      lab.see("be", n * 10ms + 1050us + delay, {n});
    }
  }
  EXPECT_EQ(lab.sum(Segment::ingress).counts, (Counts{.delivered = 800, .duplicates = 160}));
}

TEST(Carriers, AFarHandOffThatLeaksIsSuspectedWhenTheEdgeSeesItsCopies) {
  Lab lab = with_carriers();
  for (uint64_t n = 0; n < 800; ++n) {
    const Bytes bytes{.id = n, .src_port = static_cast<uint16_t>(n % 7 == 0 ? 7 : 9)};
    replicate(lab, n * 10ms + 1ms, bytes, unless(n % 7 == 0, n % 2 == 0 ? 9ms : 11ms), 10ms);
    if (n % 7 == 0) lab.see("be", n * 10ms + 10990us, bytes);
  }
  EXPECT_EQ(lab.sum(Segment::ingress, 7).counts.lost, 0);
  EXPECT_THAT(lab.sum(Segment::ingress, 7).delays_us, testing::IsEmpty());
}

TEST(Carriers, ALonePacketOverBothIsNotDeliveredTwiceUnderLooseClocks) {
  Lab lab = with_carriers({"ahR", "ahB", "bhR", "bhB"});
  for (const std::string probe : {"ahR", "ahB"})
    lab.tamper(probe, [](batch::Batch& batch) { batch.header.clock.axis_error = 250ms; });
  lab.see("ahB", 3076ms, {1});
  lab.see("ahR", 3146ms, {1});
  lab.see("bhR", 3336ms, {1});
  lab.see("bhB", 3406ms, {1});
  EXPECT_LE(lab.sum(Segment::end_to_end).counts.delivered, 1);
}

TEST(Carriers, AFewHostsThatUseBothCountOnceEndToEnd) {
  Lab lab = with_carriers({"ahR", "ahB", "bhR", "bhB"});
  for (uint64_t n = 0; n < 4000; ++n) {
    if (n % 20 == 0) {
      replicate(lab, n * 2ms + 1ms, {.id = n, .src_port = 7}, 25ms, 10ms);
    } else {
      lab.see("ahB", n * 2ms + 1ms, {n});
      lab.see("bhB", n * 2ms + 11ms, {n});
    }
  }
  EXPECT_EQ(lab.sum(Segment::end_to_end, 7).counts.sent(), 200);
  EXPECT_EQ(lab.sum(Segment::end_to_end, 7).counts.delivered, 200);
}

TEST(Carriers, AnswersShowThatTapsOverlapThoughTheFarTapIsBlind) {
  Lab lab = with_carriers({"ahR", "ahB", "bhR", "bhB"});
  lab.blind("bhR", -30s, 20s);
  for (uint64_t n = 0; n < 800; ++n) {
    for (const std::string probe : {"ahR", "ahB"}) {
      lab.see(probe, n * 10ms + 1ms, {n});
      lab.see(probe, n * 10ms + 5ms, {.id = n, .backwards = true});
    }
  }
  EXPECT_EQ(lab.sum().counts.sent(), 800);
}

TEST(Carriers, AFewAnswersThatTakeOneDelayOnBothShowNoOverlapWhileATapIsSilent) {
  Lab lab = with_carriers({"ahR", "ahB", "bhR", "bhB"});
  lab.blind("bhR", 5s, 20s, Reason::tap_silent);
  for (uint64_t n = 0; n < 800; ++n) replicate(lab, n * 10ms + 1ms, {n}, unless(n >= 498, 12ms), 10ms);
  for (uint64_t n = 0; n < 3; ++n) {
    const Bytes answer{.id = 1000 + n, .backwards = true};
    lab.see("bhB", 7s + n * 100ms, answer);
    for (const char* probe : {"ahR", "ahB"}) lab.see(probe, 7010ms + n * 100ms, answer);
  }
  EXPECT_EQ(wan_from(lab, "ahR").counts.sent(), 800);
  EXPECT_EQ(wan_from(lab, "ahB").counts, Counts{800});
}

TEST(Carriers, RepeatsInDoubtCountWhicheverProbeSawThem) {
  for (const auto& [first, second] : {std::pair("bhR", "bhB"), {"bhB", "bhR"}}) {
    Lab lab = with_carriers();
    const auto enter = [&](const char* probe, Nanos time, uint64_t id) {
      lab.see(probe, time, {id});
      lab.see("be", time + 50us, {id});
    };
    for (uint64_t n = 0; n < 200; ++n) {
      enter(first, n * 20ms + 1ms, 10 + n);
      enter(second, n * 20ms + 1900us, 10 + n);
    }
    for (int beat = 0; beat < 24; ++beat) {
      enter(first, beat * 160ms + 5ms, 1);
      if (beat % 4 != 3) enter(second, beat * 160ms + 5900us, 1);
    }
    EXPECT_EQ(most_sent(lab.sum(Segment::ingress).counts), 224);
  }
}

TEST(Carriers, AnEdgeThatDoublesCastsNoSuspicionOnAHandOffThatAFlowAvoids) {
  Lab lab({"ae", "ah1", "ah2", "bh1", "bh2"});
  for (uint64_t n = 0; n < 800; ++n) {
    const Bytes bytes{.id = 10 + n, .src_port = static_cast<uint16_t>(n % 7 == 0 ? 7 : 9), .backwards = true};
    for (const char* probe : {"bh1", "bh2"}) lab.see(probe, n * 10ms, bytes);
    if (n % 7 != 0) lab.see("ah1", n * 10ms + 5ms, bytes);
    lab.see("ah2", n * 10ms + 5ms, bytes);
    for (const Nanos lag : {50us, 60us}) lab.see("ae", n * 10ms + 5ms + lag, bytes);
  }
  for (const Nanos lag : {0us, 10us}) lab.see("ae", 3501ms + lag, {1});
  EXPECT_EQ(lab.sum(Segment::egress).counts.lost, 1);
}

TEST(Carriers, ACopyThatALooseClockPutsBeyondTheWindowIsNoMiss) {
  Lab lab = with_carriers();
  lab.tamper("ae", [](batch::Batch& batch) { batch.header.clock.axis_error = 200ms; });
  for (uint64_t n = 0; n < 4000; ++n) {
    const Bytes bytes{.id = 10 + n, .backwards = true};
    for (const auto& [carrier, delay] : {std::pair("R", 10ms), {"B", 25ms}}) {
      lab.see(std::string("bh") + carrier, n * 2ms, bytes);
      lab.see(std::string("ah") + carrier, n * 2ms + delay, bytes);
      lab.see("ae", n * 2ms + delay - 40ms, bytes);
    }
  }
  lab.see("ae", 3901ms, {1});
  EXPECT_EQ(lab.sum(Segment::egress).counts, Counts{.lost = 1});
}

}  // namespace
}  // namespace sojourn::match::lab
