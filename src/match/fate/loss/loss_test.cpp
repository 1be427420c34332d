// When a missing packet is lost, and when it only seems so.
#include <gmock/gmock.h>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

using testing::ElementsAre;

/// 100 packets a second for 8 seconds. `far` gives what bh sees of packet n, if anything.
void add_flow(Lab& lab, uint16_t src_port, const std::function<std::optional<Bytes>(Bytes, uint64_t)>& far) {
  for (uint64_t n = 0; n < 800; ++n) {
    const Bytes bytes{.id = src_port * 1000 + n, .src_port = src_port, .dst_port = static_cast<uint16_t>(src_port + 1)};
    lab.see("ah", n * 10ms, bytes);
    if (const auto seen = far(bytes, n)) lab.see("bh", n * 10ms + 20ms, *seen);
  }
}

std::optional<Bytes> lose_some(Bytes bytes, uint64_t n) { return n % 100 == 50 ? std::nullopt : std::optional(bytes); }
std::optional<Bytes> lose_all(Bytes /*bytes*/, uint64_t /*n*/) { return std::nullopt; }
std::optional<Bytes> translate(Bytes bytes, uint64_t /*n*/) {
  return Bytes{.id = ~bytes.id, .src_port = 50'000, .dst_port = bytes.dst_port};
}

void assume_axis(batch::Batch& batch) {
  batch.header.clock.axis_assumed = true;
  batch.header.clock.axis_error = 50ms;
  batch.header.clock.anchor.reset();
}

TEST(Loss, NeedsTheFarTapForTheWholeWait) {
  Lab lab;
  for (const Nanos sent : {900ms, 1100ms, 3050ms, 3200ms}) lab.see("ah", sent, {static_cast<uint64_t>(sent.count())});
  lab.blind("bh", 3000ms, 3100ms);
  EXPECT_EQ(lab.sum().counts, (Counts{.lost = 2, .unknown = 2}));
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::capture_drops, "bh"}));
}

TEST(Loss, ASilenceThatBothEndsShareExcusesOnlyThePacketsDueInIt) {
  for (const bool shared : {true, false}) {
    Lab lab;
    lab.add_background();
    lab.see("ah", 7s, {1});
    lab.see("ah", 7999ms, {2});
    lab.blind("bh", 8015ms, 12s, Reason::tap_silent);
    if (shared) lab.blind("ah", 8s, 12s, Reason::tap_silent);
    EXPECT_EQ(lab.flow().counts, shared ? (Counts{.lost = 1, .unknown = 1}) : Counts{.unknown = 2});
  }
}

TEST(Loss, NeedsEveryProbeOfTheFarStage) {
  Lab lab({"ah", "bh", "bh2"});
  lab.see("ah", 0s, {1});
  lab.blind("bh2", 1s, 1001ms);
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 1}));
}

TEST(Loss, ABlackoutIsAllLoss) {
  Lab lab;
  add_flow(lab, 1000, lose_all);
  EXPECT_EQ(lab.sum().counts, (Counts{.lost = 800}));
}

TEST(Loss, TheWaitIsExact) {
  Lab lab;
  lab.cross(100ms, 1999ms, {1});
  lab.cross(200ms, 2001ms, {2});
  lab.cross(300ms, 2000ms, {3});
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 1, .lost = 1, .unknown = 1}));
}

TEST(Loss, LateArrivalsAreLostAndAreNoSignOfRewriting) {
  for (const Nanos delay : {2100ms, 3500ms, 5500ms}) {
    Lab lab;
    for (uint64_t n = 0; n < 800; ++n) lab.cross(n * 10ms, n % 2 == 0 ? delay : 20ms, {n});
    EXPECT_EQ(lab.sum(Segment::wan, {}, 0, 15).counts, (Counts{400, 400}));
    EXPECT_THAT(lab.sum().causes, testing::IsEmpty());
  }
}

TEST(Loss, ATapCaughtMissingPacketsDoesNotVouch) {
  Lab lab({"ah", "bh", "be"});
  lab.see("ah", 1s, {1});
  lab.see("ah", 1500ms, {2});
  lab.see("be", 1520ms, {2});
  lab.see("ah", 5s, {3});
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 1, .lost = 1, .unknown = 1}));
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::tap_missed_packets, "bh"}));
}

TEST(Loss, ALastTapThatIsBrieflyBlindIsShownUpByTheAnswersThatItMissed) {
  Lab lab;
  const auto far_sees = [&](Nanos time, Bytes bytes) {
    if (time < 3200ms || time >= 3400ms) lab.see("bh", time, bytes);
  };
  for (uint64_t n = 0; n < 800; ++n) {
    lab.see("ah", n * 10ms, {n});
    if (n != 480) far_sees(n * 10ms + 20ms, {n});
    far_sees(n * 10ms + 3ms, {.id = n, .backwards = true});
    lab.see("ah", n * 10ms + 33ms, {.id = n, .backwards = true});
  }
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 779, .lost = 1, .unknown = 20}));
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::tap_missed_packets, "bh"}));
}

TEST(Loss, ALastTapThatLeaksIsShownUpByTheAnswersThatItMissed) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) {
    const bool leaks = n >= 400 && n < 500 && n % 5 == 0;
    lab.see("ah", n * 10ms, {n});
    if (!leaks && n != 50) lab.see("bh", n * 10ms + 20ms, {n});
    if (!leaks) lab.see("bh", n * 10ms + 3ms, {.id = n, .backwards = true});
    lab.see("ah", n * 10ms + 33ms, {.id = n, .backwards = true});
  }
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 779, .lost = 1, .unknown = 20}));
}

TEST(Loss, ABatchThatOutlastsItsSecondSettlesWithinItsReach) {
  Lab lab;
  lab.add_background();
  lab.see("ah", 3999ms, {1});
  const auto stretch = [](batch::Batch& batch) {
    assume_axis(batch);
    batch.header.clock.axis_error = 22'900us;
    if (batch.header.slot != first_slot_of(start + 4) - 1) return;
    batch.header.clock.length += 5ms;
    edit_slices(batch, [](batch::Slice& slice) {
      for (batch::Record& record : slice.records) record.offset_us += record.offset_us == 249'000 ? 5000 : 0;
    });
  };
  for (const char* probe : {"ah", "bh"}) lab.tamper(probe, stretch);
  Matcher matcher(lab.network);
  for (const batch::Batch& batch : lab.batches()) {
    if (reach(*lab.network, start + 3, 22'900us).contains(batch.header.slot)) matcher.add(batch);
  }
  EXPECT_EQ(matcher.judge(Lab::lane(), start + 3).settled, all_segments);
}

TEST(Loss, OtherSettingsDoNotVouch) {
  Lab lab;
  lab.see("ah", 0s, {1});
  lab.tamper("bh", [](batch::Batch& batch) { batch.header.fingerprint = 5; });
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::settings_differ, "bh"}));
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 1}));
}

TEST(Loss, ADamagedSliceDoesNotVouch) {
  Lab lab;
  lab.cross(0s, 5ms, {1});
  lab.tamper("bh", [](batch::Batch& batch) {
    for (batch::EncodedSlice& slice : batch.slices) slice.bytes = slice.bytes.share(slice.bytes.view().first(5));
  });
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 1}));
}

TEST(Loss, SheddingLowersTheRateAndLosesNothing) {
  Lab lab;
  uint32_t kept = 0;
  add_flow(lab, 1000, [&](Bytes bytes, uint64_t) {
    kept += bytes.digest() >> 62 == 0 ? 1 : 0;
    return bytes.digest() >> 62 == 0 ? std::optional(bytes) : std::nullopt;
  });
  lab.tamper("bh", [](batch::Batch& batch) {
    batch.slices.resize(1, {config::id_of("a"), batch::Direction::inbound, batch::encode_slice({})});
    edit_slices(batch, [](batch::Slice& slice) { slice.shed_bits = slice.watch_shed_bits = 2; });
  });
  EXPECT_EQ(lab.sum().counts, (Counts{kept}));
  Matcher matcher = lab.matcher();
  EXPECT_EQ(Lab::judge(matcher, 1).segments.at(0).entries.at(0).circumstances.at(0).one_in, 4);
}

TEST(Loss, ATwinThatWasShedLendsNobodyItsArrival) {
  Lab lab;
  lab.add_background();
  const Bytes twin{.id = Bytes{1}.digest() >> 63 != 0 ? 1U : 2U};
  ASSERT_NE(twin.digest() >> 63, 0);
  lab.see("bh", 3005ms, twin);
  lab.cross(3s, 20ms, twin);
  lab.tamper("ah", [](batch::Batch& batch) {
    if (batch.header.slot != first_slot_of(start + 3) - 1) return;
    edit_slices(batch, [](batch::Slice& slice) { slice = {.shed_bits = 1, .watch_shed_bits = 1}; });
  });
  EXPECT_EQ(lab.flow().counts, Counts{});
}

TEST(Loss, MergedSegmentsAreNotLost) {
  Lab lab;
  add_flow(lab, 1000, lose_some);
  lab.tamper(
      "bh", [](batch::Batch& batch) { edit_slices(batch, [](batch::Slice& slice) { slice.largest_segment = 2920; }); });
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 792, .unknown = 8}));
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::offload, "bh"}));
}

TEST(Rewriting, OtherFlowsKeepTheirLossBesideANat) {
  Lab lab;
  add_flow(lab, 1000, translate);
  add_flow(lab, 2000, lose_some);
  add_flow(lab, 3000, lose_all);
  EXPECT_EQ(lab.flow(1000).counts, (Counts{.unknown = 800}));
  EXPECT_THAT(lab.flow(1000).causes, ElementsAre(Cause{Reason::packets_rewritten, "bh"}));
  EXPECT_EQ(lab.flow(2000).counts, (Counts{792, 8}));
  EXPECT_EQ(lab.flow(3000).counts, (Counts{.lost = 800}));
}

TEST(Rewriting, ChangedSequenceNumbersAreNotLoss) {
  Lab lab;
  add_flow(lab, 1000, [](Bytes bytes, uint64_t) { return Bytes{~bytes.id, bytes.src_port, bytes.dst_port}; });
  add_flow(lab, 2000, lose_some);
  EXPECT_EQ(lab.flow(1000).counts, (Counts{.unknown = 800}));
  EXPECT_EQ(lab.flow(2000).counts, (Counts{792, 8}));
}

TEST(Rewriting, ATunnelThatHidesBothEndsIsNotLoss) {
  Lab lab;
  add_flow(lab, 1000, [](Bytes bytes, uint64_t) { return Bytes{~bytes.id, 4500, 4500}; });
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 800}));
}

TEST(Rewriting, ANatToAnAddressOfNoSiteIsToldFromABlackoutByItsAnswers) {
  for (const bool far_stage_sees_answers : {false, true}) {
    Lab lab;
    add_flow(lab, 1000, lose_all);
    for (uint64_t n = 0; n < 800; ++n) {
      const Bytes answer{.id = n, .backwards = true};
      if (far_stage_sees_answers) lab.see("bh", n * 10ms + 20ms, answer);
      lab.see("ah", n * 10ms + 40ms, answer);
    }
    EXPECT_EQ(lab.sum().counts, far_stage_sees_answers ? Counts{.lost = 800} : Counts{.unknown = 800});
  }
}

TEST(Rewriting, ATunnelThatSharesAnEndWithOneQuietFlowAccountsForTheBusyOnesToo) {
  Lab lab;
  add_flow(lab, 1000, [](Bytes bytes, uint64_t) { return Bytes{~bytes.id, 4500, 4500}; });
  add_flow(lab, 2000, lose_some);
  for (uint64_t n = 0; n < 16; ++n) lab.see("ah", n * 500ms, {n, 7, 4500});
  EXPECT_EQ(lab.flow(1000).counts, (Counts{.unknown = 800}));
}

/// Each end has `frames` in every batch.
void see_outside(Lab& lab, const std::vector<uint32_t>& ends, uint32_t frames = 25, uint32_t unnamed_frames = 0) {
  lab.tamper("bh", [=](batch::Batch& batch) {
    for (const uint32_t end : ends) batch.header.outside.ends.push_back({end, frames});
    batch.header.outside.unnamed_frames = unnamed_frames;
  });
}

TEST(Rewriting, AFewFramesFromOutsideHideNoBlackout) {
  const uint32_t server =
      end_of({.dst = or_throw(parse_address("10.2.0.1")), .dst_port = 1001, .proto = 6}, packet::Side::destination);
  for (const uint32_t end : {server, packet::hidden_end, 1U}) {
    Lab lab;
    add_flow(lab, 1000, lose_all);
    see_outside(lab, {end}, 1, 1);
    EXPECT_EQ(lab.sum().counts, (Counts{.lost = 800}));
  }
}

TEST(Rewriting, ATapThatWasJustBlindCannotShowThatTheyAreFew) {
  Lab lab;
  for (uint64_t n = 0; n < 300; ++n) lab.see("ah", 2s + n * 4ms, {n});
  lab.blind("bh", 0s, 3150ms);
  see_outside(
      lab,
      {end_of({.dst = or_throw(parse_address("10.2.0.1")), .dst_port = 443, .proto = 6}, packet::Side::destination)},
      1);
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 300}));
}

TEST(Rewriting, AFlowWhoseServerHearsFromOutsideIsNotLost) {
  for (const uint16_t port : {1001, 443}) {
    Lab lab;
    add_flow(lab, 1000, lose_all);
    see_outside(lab, {end_of({.dst = or_throw(parse_address("10.2.0.1")), .dst_port = port, .proto = 6},
                             packet::Side::destination)});
    EXPECT_EQ(lab.sum().counts, port == 1001 ? Counts{.unknown = 800} : Counts{.lost = 800});
  }
}

TEST(Rewriting, APublicServersQuietClientsStillLosePackets) {
  Lab lab;
  lab.add_background();
  lab.see("ah", 3s, {.id = 1, .host = 2});
  see_outside(lab, {end_of({.dst = or_throw(parse_address("10.2.0.1")), .dst_port = 443, .proto = 6},
                           packet::Side::destination)});
  EXPECT_EQ(lab.flow().counts, (Counts{.lost = 1}));
  for (uint64_t n = 2; n < 10; ++n) lab.see("ah", 3s + n * 10ms, {.id = n, .host = 2});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 9}));
}

TEST(Rewriting, MoreServersThanABatchCanNameAreJudgedByThoseThatItDoes) {
  Lab lab;
  lab.add_background(true);
  std::vector<uint32_t> ends;
  for (uint16_t port = 1; port <= 200; ++port) {
    lab.see("ah", port * 10ms, {.id = port, .dst_port = port});
    ends.push_back(
        end_of({.dst = or_throw(parse_address("10.2.0.1")), .dst_port = port, .proto = 6}, packet::Side::destination));
  }
  std::ranges::sort(ends);
  ends.resize(batch::most_outside_ends);
  see_outside(lab, ends, 1, 20);
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 200}));
}

TEST(Rewriting, ATunnelToTheOutsideHidesNoLossOfHostsThatAreSeenBesideIt) {
  Lab lab;
  see_outside(lab, {packet::hidden_end});
  add_flow(lab, 1000, lose_all);
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 800}));
  lab.add_background(true);
  EXPECT_EQ(lab.sum().counts, (Counts{.lost = 800}));
}

TEST(Rewriting, ATunnelToTheOutsideHidesABusyHostOrAllQuietOnes) {
  Lab lab;
  see_outside(lab, {packet::hidden_end});
  lab.see("ah", 3s, {.id = 1, .host = 2});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
  lab.add_background();
  EXPECT_EQ(lab.flow().counts, (Counts{.lost = 1}));
  for (uint64_t n = 2; n < 10; ++n) lab.see("ah", 3s + n * 10ms, {.id = n, .host = 2});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 9}));
}

TEST(Rewriting, AnOutageThatOutnumbersTheStrangersLeavesTheirPacketsUnknown) {
  Lab lab;
  lab.add_background();
  for (const uint16_t port : {1000, 2000, 3000})
    add_flow(lab, port, [](Bytes bytes, uint64_t n) { return n == 399 ? translate(bytes, n) : std::nullopt; });
  EXPECT_LT(lab.sum(Segment::wan, 1000, 3, 4).counts.lost, 100);
}

TEST(Rewriting, ABriefSpellWithinAFlowIsNotLossThoughAnOutageFollows) {
  Lab lab;
  add_flow(lab, 1000, [](Bytes bytes, uint64_t n) {
    if (n >= 300 && n < 305) bytes.id = ~bytes.id;
    return n >= 305 && n < 500 ? std::nullopt : std::optional(bytes);
  });
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 600, .lost = 193, .unknown = 7}));
}

TEST(Rewriting, AQuietSecondGoesByTheStrangersOfTheBusyOnesBeforeIt) {
  Lab lab({"ah", "bh"}, 16);
  lab.add_background();
  add_flow(lab, 1000, [](Bytes bytes, uint64_t) { return Bytes{.id = ~bytes.id, .dst_port = bytes.dst_port}; });
  lab.see("ah", 9100ms, {.id = 1, .dst_port = 1001});
  EXPECT_EQ(lab.flow().counts, Counts{.unknown = 801});
}

TEST(Rewriting, OneStrangerSpeaksForOnePacketOrItsShare) {
  for (const uint32_t one_in : {1, 16}) {
    Lab lab({"ah", "bh"}, one_in);
    lab.add_background();
    for (uint16_t n = 0; n < 100; ++n)
      lab.see("ah", 3s + n * 10ms, {.id = n, .src_port = static_cast<uint16_t>(10 + n)});
    lab.see("bh", 3025ms, *translate({}, 0));
    EXPECT_EQ(lab.flow(10).counts, (Counts{.unknown = 1}));
    // When sampled, the stranger may be any of the packets for whose host no match has spoken since.
    const uint32_t share = one_in == 1 ? 1 : 4;
    EXPECT_EQ(lab.sum().counts, (Counts{800, 100 - share, share}));
  }
}

TEST(Rewriting, AFailoverOntoATunnelAndBackIsNotLossUnlessTheTunnelWasAsBusyBefore) {
  for (const bool surges : {true, false}) {
    Lab lab;
    add_flow(lab, 1000, [](Bytes bytes, uint64_t n) { return n / 100 == 4 ? std::nullopt : std::optional(bytes); });
    lab.tamper("bh", [=](batch::Batch& batch) {
      if (!surges || second_of(batch.header.slot) == start + 4) batch.header.outside.ends = {{packet::hidden_end, 25}};
    });
    EXPECT_EQ(lab.sum().counts, surges ? (Counts{.delivered = 700, .unknown = 100}) : (Counts{700, 100}));
  }
}

TEST(Rewriting, SurgesOfOutsideTrafficHideNoOrdinaryLoss) {
  Lab lab;
  add_flow(lab, 1000, lose_some);
  lab.tamper("bh", [](batch::Batch& batch) {
    if (batch.header.slot % 8 == 0) batch.header.outside.ends = {{packet::hidden_end, 500}};
  });
  EXPECT_EQ(lab.sum().counts, (Counts{792, 8}));
}

TEST(Rewriting, ATunnelHidesManyQuietHostsTogether) {
  Lab lab;
  lab.add_background();
  see_outside(lab, {packet::hidden_end});
  for (uint64_t n = 0; n < 160; ++n) lab.see("ah", n * 50ms, {.id = n, .host = static_cast<uint8_t>(2 + n % 20)});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 160}));
}

TEST(Rewriting, ABriefSpellIsNotLoss) {
  Lab lab;
  add_flow(lab, 1000, [](Bytes bytes, uint64_t n) { return n / 5 == 70 ? translate(bytes, n) : bytes; });
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 795, .unknown = 5}));
}

TEST(Clocks, AnAssumedAxisNeedsMatchesBeforeItGivesLoss) {
  Lab lab;
  lab.tamper("bh", assume_axis);
  lab.see("ah", 3s, {1});
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::clock_uncertain, "bh"}));
  lab.add_background(true);
  EXPECT_EQ(lab.sum().counts, (Counts{.lost = 1}));
}

TEST(Clocks, CollectorsThatASourceDisputesCostOnlyTheLossOfProbesThatRelyOnThem) {
  for (const bool relies : {true, false}) {
    Lab lab;
    add_flow(lab, 1000, lose_all);
    lab.tamper("ah", [](batch::Batch& batch) { batch.header.clock.axis_assumed = true; });
    if (relies) lab.tamper("bh", [](batch::Batch& batch) { batch.header.clock.anchor.reset(); });
    EXPECT_EQ(lab.sum().counts, relies ? Counts{.unknown = 800} : Counts{.lost = 800});
  }
}

TEST(Clocks, AProbeThatHasJustStartedCannotVouchForTheCollectorsTime) {
  for (const bool arrives : {true, false}) {
    Lab lab;
    lab.tamper("bh", [](batch::Batch& batch) { batch.header.clock.anchor.reset(); });
    lab.tamper("ah",
               [](batch::Batch& batch) { batch.header.incarnation = batch.header.slot >= first_slot_of(start + 7); });
    for (uint64_t n = 0; n < 800; ++n) {
      if (n >= 550 && n < 700) continue;
      lab.see("ah", n * 10ms, {n});
      if (arrives) lab.see("bh", n * 10ms + 3020ms, {n});
    }
    EXPECT_EQ(lab.sum(Segment::wan, {}, 7, 8).counts, arrives ? Counts{.unknown = 100} : Counts{.lost = 100});
  }
}

TEST(Clocks, MatchesFromBeforeABlackoutVouchForAnAssumedAxis) {
  Lab lab;
  lab.tamper("bh", assume_axis);
  for (uint64_t n = 0; n < 1500; ++n) {
    lab.see("ah", n * 10ms, {n});
    if (n < 100) lab.see("bh", n * 10ms + 20ms, {n});
  }
  EXPECT_EQ(lab.sum(Segment::wan, {}, 1, 7).counts, (Counts{.lost = 600}));
}

TEST(Clocks, TwinsThatArriveBeforeTheyLeaveLikeAllOtherPacketsAreDelivered) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) lab.cross(n * 10ms, -50ms, {10 + n, 9});
  for (const Nanos sent : {3200ms, 3500ms}) lab.cross(sent, -50ms, {1});
  EXPECT_EQ(lab.flow().counts, Counts{2});
}

TEST(Clocks, TwinsSurviveAnAxisThatMovesAtTheLimitOfItsError) {
  for (const Nanos usual : {-45ms, -60ms}) {
    Lab lab;
    lab.tamper("bh", [](batch::Batch& batch) { batch.header.clock.axis_error = 50ms; });
    for (uint64_t n = 0; n < 400; ++n) lab.cross(n * 10ms, usual + n % 11 * 100us, {10 + n, 9});
    lab.cross(3900ms, usual, {1});
    lab.cross(4200ms, usual - 10ms, {1});
    for (const Nanos sent : {3950ms, 3971ms}) lab.cross(sent, usual - 10ms, {2});
    EXPECT_EQ(lab.flow().counts.duplicates, 0);
    EXPECT_EQ(lab.flow().counts.lost, 0);
    EXPECT_THAT(lab.flow().delays_us, testing::Each(testing::Lt(-44'000)));
  }
}

TEST(Clocks, AClockFarOutGivesNoLoss) {
  for (const Nanos error : {-5000ms, -1500ms, -600ms, -30ms, 600ms, 3000ms}) {
    Lab lab;
    for (uint64_t n = 0; n < 1400; ++n) {
      const Nanos time = n * 10ms - 4s;
      lab.cross(time, 20ms + error, {n});
      lab.cross(time + error, 20ms - error, {.id = n, .backwards = true});
    }
    const Sum sum = lab.sum(Segment::wan, {}, 0, 5);
    EXPECT_EQ(sum.counts.lost, 0) << error.count();
    EXPECT_EQ(sum.counts.sent(), 500);
  }
}

TEST(Clocks, ADelayBelowZeroWidensTheBound) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) lab.cross(n * 10ms, -5ms, {n});
  Matcher matcher = lab.matcher();
  const Entry entry = Lab::judge(matcher, 3).segments.at(0).entries.at(0);
  EXPECT_EQ(entry.path.counts, (Counts{100}));
  EXPECT_GT(entry.circumstances.at(0).delay_error.value_or(1h), 200us);
}

}  // namespace
}  // namespace sojourn::match::lab
