#include <gtest/gtest.h>

#include <random>

#include "match/carriers.h"
#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

/// Each probe, and how long after the last it sees a packet.
using Way = std::vector<std::pair<std::string, Nanos>>;

const Way by_hub{{"ah-red", 0ms}, {"hh-red", 10ms}, {"hh-blue", 200us}, {"bh-blue", 15ms}};
const Way direct{{"ah-green", 0ms}, {"bh-green", 40ms}};

Lab lab_of(std::initializer_list<Way> ways, const std::vector<std::string>& keys = {"carrier"}) {
  std::set<std::string> probes;
  for (const Way& way : ways) {
    for (const auto& [probe, delay] : way) probes.insert(probe);
  }
  return Lab({probes.begin(), probes.end()}, 1, keys);
}

/// Only the first `taps` see it. Each site on the way is a router, unless they are all `bridges`.
void send(Lab& lab, const Way& way, Nanos time, Bytes bytes, size_t taps = SIZE_MAX, bool bridges = false) {
  for (size_t tap = 0; tap < std::min(taps, way.size()); ++tap) {
    if (tap > 0 && tap % 2 == 0 && !bridges) --bytes.hop_limit;
    lab.see(way[tap].first, time += way[tap].second, bytes);
  }
}

/// 400 packets in 4 s. Step n loses n + 1 in every hundred.
void send_lossy(Lab& lab, const Way& way, bool bridges = false) {
  for (uint64_t id = 0; id < 400; ++id) {
    size_t taps = SIZE_MAX;
    for (size_t step = 0; step + 1 < way.size(); ++step)
      taps = id % 100 / 10 == step + 1 && id % 10 <= step ? step + 1 : taps;
    send(lab, way, id * 10ms + 3ms, {.id = id}, taps, bridges);
  }
}

struct Step : Sum {
  std::set<std::string> carriers;
};

/// The path rows of all seconds, by `from`.
std::map<std::string, Step> rows_of(Matcher matcher, Segment segment) {
  std::map<std::string, Step> rows;
  for (Second second = 0; second < 9; ++second) {
    const Verdict verdict = Lab::judge(matcher, second, segment);
    EXPECT_TRUE(verdict.segments.at(0).settled);
    for (const Entry& entry : verdict.segments.at(0).entries) {
      rows[entry.from].add(entry, entry.path);
      rows[entry.from].carriers.insert(entry.carrier);
      rows[entry.from].carriers.insert(entry.other_carriers.begin(), entry.other_carriers.end());
    }
  }
  return rows;
}

Matcher without(const Lab& lab, std::string_view probe, bool is_retired) {
  Matcher matcher(lab.network);
  for (const batch::Batch& batch : lab.batches()) {
    if (batch.header.probe != config::id_of(probe)) matcher.add(batch);
  }
  if (is_retired) matcher.add(batch::Gap{config::id_of(probe), slots, 0, Reason::retired});
  return matcher;
}

void expect_each_step_to_have_its_own(const Way& way, bool bridges = false) {
  Lab lab = lab_of({way});
  send_lossy(lab, way, bridges);
  auto rows = std::array{rows_of(lab.matcher(), Segment::leg), rows_of(lab.matcher(), Segment::transit)};
  ASSERT_EQ(rows[0].size() + rows[1].size(), way.size() - 1);
  for (uint32_t step = 0, left = 400; step + 1 < way.size(); ++step) {
    SCOPED_TRACE(step);
    const Step& found = rows[step % 2][way[step].first];
    left -= 4 * (step + 1);
    EXPECT_EQ(found.counts, (Counts{.delivered = left, .lost = 4 * (step + 1)}));
    EXPECT_EQ(found.delays_us, std::vector(left, static_cast<int32_t>(way[step + 1].second / 1us)));
    EXPECT_EQ(found.carriers, std::set{step % 2 == 0 ? way[step].first.substr(3) : ""});
  }
}

TEST(Legs, LossAndDelayShowOnTheirOwnStepAndNoOther) { expect_each_step_to_have_its_own(by_hub); }

TEST(Legs, ThoseThatWaitForTheReviewOfAnEarlierSecondNameIt) {
  Lab lab = lab_of({by_hub});
  send_lossy(lab, by_hub);
  send(lab, by_hub, 1995ms, {.id = 1000}, 3);
  lab.tamper("bh-blue", [](batch::Batch& batch) { batch.header.out_of_touch = true; });
  const auto judge = [&](SlotRange closed) {
    Matcher matcher = lab.matcher();
    const auto reviews = std::make_shared<Reviews>();
    (*reviews)[config::id_of("bh-blue")].closed = closed;
    matcher.consult(reviews, OpenReview::await);
    return matcher.judge(Lab::lane(), start + 2, segment_bit(Lab::direction(), Segment::leg));
  };
  const Judgement waiting = judge({start + 2, start + 3});
  EXPECT_EQ(waiting.settled, 0);
  EXPECT_EQ(waiting.unreviewed, std::vector{config::id_of("bh-blue")});
  EXPECT_TRUE(waiting.review_seconds.contains(start + 1));
  EXPECT_NE(judge(waiting.review_seconds).settled, 0);
}

TEST(Legs, AHubMayBridge) { expect_each_step_to_have_its_own(by_hub, true); }

TEST(Legs, AHubMayBridgeOneFlowAndRouteAnother) {
  Lab lab = lab_of({by_hub});
  send_lossy(lab, by_hub);
  for (uint64_t id = 0; id < 100; ++id) send(lab, by_hub, id * 40ms, {.id = id, .src_port = 7}, 3, true);
  EXPECT_EQ(rows_of(lab.matcher(), Segment::transit).at("hh-red").counts, (Counts{.delivered = 488, .lost = 8}));
  EXPECT_EQ(rows_of(lab.matcher(), Segment::leg).at("hh-blue").counts, (Counts{.delivered = 376, .lost = 112}));
}

TEST(Legs, AHubMayTurnPacketsRoundOnOneHandoff) {
  expect_each_step_to_have_its_own({{"ah-red", 0ms}, {"hh-red", 10ms}, {"hh-red", 200us}, {"bh-red", 15ms}});
}

TEST(Legs, TwoHubsMayComeInAnyOrder) {
  for (const bool bridges : {false, true}) {
    expect_each_step_to_have_its_own(
        {{"ah-red", 0ms}, {"kh-red", 10ms}, {"kh-teal", 90us}, {"hh-teal", 700ms}, {"hh-red", 3ms}, {"bh-red", 15ms}},
        bridges);
  }
}

TEST(Legs, ATapsCopyDoesNotStandForATwinThatWentDirect) {
  Lab lab = lab_of({by_hub, direct});
  const auto send_doubled = [&](Nanos time, uint64_t id) {
    send(lab, by_hub, time, {.id = id});
    lab.see("hh-red", time + 10ms + 5us, {.id = id});
  };
  for (uint64_t id = 0; id < 100; ++id) send_doubled(id * 10ms, id);
  send(lab, {{"ah-red", 0ms}, {"bh-blue", 25200us}}, 535ms, {.id = 50});
  EXPECT_EQ(rows_of(lab.matcher(), Segment::transit).at("hh-red").counts.delivered, 100);
}

TEST(Legs, ARunThatIsTurnedRoundCountsInFullOnBothSides) {
  const Way way{{"ah-red", 0ms}, {"hh-red", 10ms}, {"hh-red", 70us}, {"bh-red", 15ms}};
  Lab lab = lab_of({way});
  for (uint64_t id = 0; id < 400; ++id) send(lab, way, id * 2ms, {.id = 1000 + id, .src_port = 7});
  for (uint64_t id = 0; id < 50; ++id) {
    for (const Nanos gap : {0us, 50us, 100us}) send(lab, way, id * 10ms + gap, {.id = id});
  }
  for (const Segment segment : {Segment::leg, Segment::transit}) {
    const Counts counts = rows_of(lab.matcher(), segment).at("hh-red").counts;
    EXPECT_EQ(counts.delivered + counts.repeats, 550);
  }
}

TEST(Legs, AHubThatWasBlindEarlierStillOwnsItsLoss) {
  Lab lab = lab_of({by_hub});
  send(lab, by_hub, 3s, {.id = 1}, 2);
  lab.blind("hh-blue", 1500ms, 1600ms);
  EXPECT_EQ(rows_of(lab.matcher(), Segment::transit).at("hh-red").counts, (Counts{.lost = 1}));
}

/// Each of 400 packets leaves by both carriers, and the hub passes each copy to the other. Teal loses 4 before the hub,
/// and 8 after it.
Lab lab_with_crossing_copies() {
  const Way first{{"ah-red", 0ms}, {"hh-red", 10ms}, {"hh-teal", 200us}, {"bh-teal", 40ms}};
  const Way second{{"ah-teal", 10us}, {"hh-teal", 20ms}, {"hh-red", 200us}, {"bh-red", 15ms}};
  Lab lab = lab_of({first, second});
  for (uint64_t id = 0; id < 400; ++id) {
    send(lab, first, id * 10ms + 3ms, {.id = id}, id % 50 == 7 ? 3 : 4);
    send(lab, second, id * 10ms + 3ms, {.id = id}, id % 100 == 30 ? 1 : 4);
  }
  return lab;
}

TEST(Legs, CopiesOverTwoCarriersAreFollowedOnEachLeg) {
  const Lab lab = lab_with_crossing_copies();
  auto legs = rows_of(lab.matcher(), Segment::leg);
  EXPECT_EQ(legs["ah-red"].counts, (Counts{.delivered = 400}));
  EXPECT_EQ(legs["ah-teal"].counts, (Counts{.delivered = 396, .lost = 4}));
  EXPECT_EQ(legs["hh-teal"].counts, (Counts{.delivered = 392, .lost = 8}));
  EXPECT_EQ(legs["hh-red"].delays_us, std::vector(396, 15'000));
  EXPECT_EQ(rows_of(lab.matcher(), Segment::transit).at("hh-red").delays_us, std::vector(400, 200));
}

TEST(Legs, TheWanDoesNotGuessWhichCopyAHubPassedOn) {
  auto rows = rows_of(lab_with_crossing_copies().matcher(), Segment::wan);
  for (const std::string from : {"ah-red", "ah-teal"}) {
    EXPECT_EQ(rows[from].counts, (Counts{.delivered = 388, .unknown = 12}));
    EXPECT_TRUE(rows[from].delays_us.empty());
  }
}

TEST(Legs, PacketsThatGoDirectDoNotVouchForCopiesThatAHubSwaps) {
  Lab lab = lab_with_crossing_copies();
  for (uint64_t id = 0; id < 400; ++id)
    send(lab, {{"ah-red", 0ms}, {"bh-red", 35ms}}, id * 10ms, {.id = id, .src_port = 7});
  auto rows = rows_of(lab.matcher(), Segment::wan);
  EXPECT_EQ(rows["ah-red"].counts, (Counts{.delivered = 788, .unknown = 12}));
  EXPECT_EQ(rows["ah-teal"].counts, (Counts{.delivered = 388, .unknown = 12}));
}

TEST(Legs, AHostThatAnswersFromTheHubHasNoTransitThoughTheFarEndIsBlind) {
  // One that does not answer gives the same reports as one whose packets the hub drops.
  for (const bool answers : {false, true}) {
    Lab lab = lab_of({by_hub});
    send_lossy(lab, by_hub);
    for (uint64_t id = 0; id < 100; ++id) {
      send(lab, by_hub, id * 40ms, {.id = id, .server = 9}, 2);
      if (answers)
        send(lab, {{"hh-red", 11ms}, {"ah-red", 10ms}}, id * 40ms, {.id = id, .backwards = true, .server = 9});
    }
    EXPECT_EQ(rows_of(without(lab, "bh-blue", true), Segment::transit).at("hh-red").counts.sent(), answers ? 396 : 496);
  }
}

TEST(Legs, ATwinThatLeftUnseenDoesNotEndALostPacketsLeg) {
  Lab lab = lab_of({by_hub});
  for (uint64_t id = 1; id < 100; ++id) send(lab, by_hub, id * 5ms, {.id = id});
  send(lab, by_hub, 500ms, {}, 1);
  lab.blind("ah-red", 550ms, 650ms);
  lab.see("hh-red", 610ms, {});
  const Step leg = rows_of(lab.matcher(), Segment::leg).at("ah-red");
  EXPECT_EQ(leg.counts, (Counts{.delivered = 99, .unknown = 1}));
  EXPECT_EQ(leg.delays_us, std::vector(99, 10'000));
}

TEST(Legs, TheWanOfAPathWithLegsIsNoCarriers) {
  Lab lab = lab_of({by_hub});
  send_lossy(lab, by_hub);
  const Step wan = rows_of(lab.matcher(), Segment::wan).at("ah-red");
  EXPECT_EQ(wan.counts, (Counts{.delivered = 376, .lost = 24}));
  EXPECT_EQ(wan.carriers, std::set<std::string>{""});
}

TEST(Legs, APathToASiteWithNoProbeHasNone) {
  Lab lab({"ae", "ah", "hh"});
  send(lab, {{"ae", 0ms}, {"ah", 1ms}, {"hh", 10ms}}, 0ms, {});
  const Judgement judgement = lab.matcher().judge(Lab::lane(), start);
  EXPECT_EQ(judgement.settled, all_segments);
  EXPECT_EQ(judgement.verdicts.at(Lab::direction()).segments.size(), 1);
}

TEST(Legs, ARouteMayChange) {
  Lab lab = lab_of({by_hub, direct});
  for (uint64_t id = 0; id < 400; ++id)
    send(lab, id < 150 ? by_hub : direct, id * 10ms, {.id = id}, id % 50 == 7 ? 1 : 4);
  auto legs = rows_of(lab.matcher(), Segment::leg);
  EXPECT_EQ(legs["ah-red"].counts, (Counts{.delivered = 147, .lost = 3}));
  EXPECT_EQ(legs["hh-blue"].counts, (Counts{.delivered = 147}));
  EXPECT_EQ(legs["ah-green"].counts, (Counts{.delivered = 245, .lost = 5}));
  EXPECT_EQ(legs["ah-green"].delays_us, std::vector(245, 40'000));
}

TEST(Legs, APacketThatIsLateOnOneLegGoesOnOverTheNext) {
  Lab lab = lab_of({by_hub});
  for (uint64_t id = 1; id < 700; ++id) send(lab, by_hub, id * 10ms, {.id = id});
  Way slow = by_hub;
  slow[1].second = 2500ms;
  send(lab, slow, 1005ms, {});
  auto legs = rows_of(lab.matcher(), Segment::leg);
  EXPECT_EQ(legs["ah-red"].counts, (Counts{.delivered = 699, .lost = 1}));
  EXPECT_EQ(legs["hh-blue"].counts, (Counts{.delivered = 700}));
}

TEST(Legs, APacketOfTheNextSecondOvertakesOnOneLegOnly) {
  Lab lab = lab_of({by_hub});
  Way slow = by_hub;
  slow.back().second = 60ms;
  send(lab, slow, 985ms, {.id = 1});
  send(lab, by_hub, 1001ms, {.id = 2});
  Matcher matcher = lab.matcher();
  const std::vector<Entry> legs = Lab::judge(matcher, 0, Segment::leg).segments.at(0).entries;
  ASSERT_EQ(legs.size(), 2);
  for (const Entry& leg : legs) EXPECT_EQ(leg.path.counts.reordered, leg.from == "hh-blue" ? 1 : 0);
}

TEST(Legs, ALonePacketOnASlowPathIsWaitedFor) {
  Lab lab = lab_of({by_hub});
  Way slow = by_hub;
  slow[1].second = 600ms;
  send(lab, slow, 900ms, {});
  auto legs = rows_of(lab.matcher(), Segment::leg);
  EXPECT_EQ(legs["ah-red"].delays_us, std::vector{600'000});
  EXPECT_EQ(legs["hh-blue"].delays_us, std::vector{15'000});
}

TEST(Legs, HeartbeatsWithTheSameBytesAreEachFollowed) {
  Lab lab = lab_of({by_hub});
  for (uint64_t id = 1; id < 700; ++id) send(lab, by_hub, id * 10ms, {.id = id});
  for (int beat = 0; beat < 6; ++beat) send(lab, by_hub, beat * 1s + 995ms, {.src_port = 7}, beat == 3 ? 3 : 4);
  auto legs = rows_of(lab.matcher(), Segment::leg);
  const Counts wan = lab.sum().counts;
  EXPECT_EQ(legs["ah-red"].counts, (Counts{.delivered = 705}));
  EXPECT_EQ(legs["hh-blue"].counts, wan);
}

TEST(Legs, ABlindTapAtTheHubMovesNoLossToAnotherStep) {
  Lab lab = lab_of({by_hub});
  send_lossy(lab, by_hub);
  for (const std::string blind : {"hh-red", "hh-blue"}) {
    auto legs = rows_of(without(lab, blind, true), Segment::leg);
    auto transits = rows_of(without(lab, blind, true), Segment::transit);
    EXPECT_EQ(legs["ah-red"].counts.lost + transits["hh-red"].counts.lost + transits["hh-blue"].counts.lost, 0);
    EXPECT_EQ(legs["ah-red"].causes, (std::vector<Cause>{{Reason::retired, blind}}));
    EXPECT_EQ(legs["ah-red"].delays_us, std::vector(blind == "hh-red" ? 0 : 376, 10'000));
    EXPECT_EQ(legs["hh-blue"].counts, (blind == "hh-red" ? Counts{.delivered = 376, .lost = 12} : Counts()));
  }
}

/// All that the probes report of the packets.
std::vector<std::tuple<config::ProbeId, Slot, std::string>> reports_of(const Lab& lab) {
  std::vector<std::tuple<config::ProbeId, Slot, std::string>> reports;
  for (const batch::Batch& batch : lab.batches()) {
    for (const batch::EncodedSlice& slice : batch.slices) {
      const auto bytes = slice.bytes.view();
      reports.emplace_back(batch.header.probe, batch.header.slot, std::string(bytes.begin(), bytes.end()));
    }
  }
  return reports;
}

void put_out(Lab& lab, std::initializer_list<std::string> probes) {
  for (const std::string& probe : probes) {
    lab.blind(probe, -10s, 10s);
    lab.tamper(probe, [](batch::Batch& batch) { batch.slices.clear(); });
  }
}

TEST(Legs, ALoneSightingBetweenBlindTapsMayBeAComingOrAGoing) {
  // The hub sends what comes by one carrier on by the other. Only its Red tap can see, and the next hub's Blue one.
  const Way coming{{"ah-red", 0ms}, {"hh-red", 10ms}, {"hh-blue", 1ms}, {"kh-blue", 9ms}, {"kh-red", 1ms}};
  const Way going{{"ah-blue", 0ms}, {"hh-blue", 9ms}, {"hh-red", 1ms}, {"kh-red", 9ms}, {"kh-blue", 1ms}};
  std::vector<Lab> truths;
  for (const auto& [way, hop_limit] : {std::pair<Way, uint8_t>(coming, 63), {going, 64}}) {
    Lab& lab = truths.emplace_back(lab_of({coming, going, {{"bh-red", 0ms}, {"bh-blue", 0ms}}}));
    send(lab, way, 500ms, {.hop_limit = hop_limit});
    put_out(lab, {"ah-red", "ah-blue", "hh-blue", "kh-red", "bh-red", "bh-blue"});
    for (const Segment segment : {Segment::leg, Segment::transit})
      EXPECT_EQ(rows_of(lab.matcher(), segment)["hh-red"].counts, (Counts{.repeats = 1}));
  }
  EXPECT_EQ(reports_of(truths[0]), reports_of(truths[1]));
}

TEST(Legs, TwoTruthsAPacketThatTheHubDropsJustBeforeItsHostMovesThereIsARepeatOfTheTransit) {
  std::vector<Lab> truths;
  for (const uint64_t first_after_the_move : {50, 51}) {
    Lab& lab = truths.emplace_back(lab_of({by_hub}));
    for (uint64_t id = 0; id < 100; ++id) {
      const bool has_moved = id >= first_after_the_move;
      const bool is_dropped = !has_moved && (id == 47 || id == 50);
      send(lab, by_hub, id * 40ms, {.id = id}, has_moved || is_dropped ? 2 : 4);
      if (has_moved && id % 2 == 1)
        send(lab, {{"hh-red", 11ms}, {"ah-red", 10ms}}, id * 40ms, {.id = id, .backwards = true});
    }
    // The later crossings show that the first of the two was dropped.
    const Counts counts = rows_of(lab.matcher(), Segment::transit).at("hh-red").counts;
    EXPECT_EQ(counts.sent(), 50);
    // The first answer passes the hub just after the 52nd packet.
    EXPECT_EQ(counts.repeats, 2);
  }
  EXPECT_EQ(reports_of(truths[0]), reports_of(truths[1]));
}

TEST(Legs, TwoTruthsWhatOnlyTheHubSeesIsInNoRowUnlessTheSourceIsBlind) {
  // The source's tap misses a packet unawares and the last leg loses it, or another site uses the source's address.
  Lab missed = lab_of({by_hub});
  send(missed, by_hub, 500ms, {}, 3);
  missed.tamper("ah-red", [](batch::Batch& batch) { batch.slices.clear(); });
  Lab stray = lab_of({by_hub});
  stray.see("hh-red", 510ms, {});
  stray.see("hh-blue", 510200us, {.hop_limit = 63});
  EXPECT_EQ(reports_of(missed), reports_of(stray));
  for (const Segment segment : {Segment::leg, Segment::transit})
    EXPECT_TRUE(rows_of(missed.matcher(), segment).empty());
}

TEST(Legs, APathWhoseSourceIsBlindWaitsForItsHubThoughNeitherEndSeesAnything) {
  for (const Reason reason : {Reason::capture_drops, Reason::tap_silent}) {
    Lab lab = lab_of({by_hub}, {"circuit"});
    lab.blind("ah-red", 0s, 1s, reason);
    EXPECT_EQ(
        without(lab, "hh-red", false).judge(Lab::lane(), start).settled & segment_bit(Lab::direction(), Segment::leg),
        0);
  }
}

TEST(Legs, ATapThatMissesPacketsUnawaresPutsNoLossInsideTheHub) {
  Lab lab = lab_of({by_hub});
  for (uint64_t id = 0; id < 400; ++id) {
    send(lab, by_hub, id * 10ms, {.id = id}, id % 5 == 0 ? 2 : 4);
    if (id % 10 == 0) lab.see("bh-blue", id * 10ms + 25200us, {.id = id, .hop_limit = 63});
  }
  const Step transit = rows_of(lab.matcher(), Segment::transit).at("hh-red");
  EXPECT_EQ(transit.counts, (Counts{.delivered = 360, .unknown = 40}));
  EXPECT_EQ(transit.causes, (std::vector<Cause>{{Reason::tap_missed_packets, "hh-blue"}}));
}

TEST(Legs, ALegBetweenHealthyTapsHasItsLossWhileAnEndIsBlind) {
  Lab lab = lab_of({by_hub}, {"carrier", "circuit"});
  send_lossy(lab, by_hub);
  EXPECT_EQ(rows_of(without(lab, "ah-red", true), Segment::leg)["hh-blue"].counts,
            (Counts{.delivered = 376, .lost = 12}));
  auto legs = rows_of(without(lab, "bh-blue", true), Segment::leg);
  EXPECT_EQ(legs["ah-red"].counts, (Counts{.delivered = 396, .lost = 4}));
  EXPECT_EQ(legs["hh-blue"].counts, (Counts{.unknown = 388}));
}

TEST(Legs, ADeadProbeAtTheHubHoldsUpOnlyLegsAndTransits) {
  Lab lab = lab_of({by_hub});
  send_lossy(lab, by_hub);
  send(lab, {{"bh-blue", 0ms}, {"hh-blue", 15ms}, {"hh-red", 200us}, {"ah-red", 10ms}}, 1s, {.backwards = true});
  const Judgement judgement = without(lab, "hh-blue", false).judge(Lab::lane(), start + 1);
  EXPECT_EQ(judgement.settled, main_segments);
  const SegmentVerdict& transit = judgement.verdicts.at(Lab::direction()).segments.back();
  EXPECT_EQ(transit.waiting_for, std::vector<std::string>{"hh-blue"});
  for (const Entry& entry : transit.entries) EXPECT_EQ(entry.path.counts.lost + entry.path.counts.unknown, 0);
}

TEST(Legs, VerdictsAreTheSameHoweverTheInputComes) {
  Lab lab = lab_of({by_hub, direct});
  send_lossy(lab, by_hub);
  send(lab, by_hub, 1995ms, {.id = 999}, 3);
  Matcher whole = lab.matcher();
  for (uint64_t seed = 0; seed < 3; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<batch::Batch> batches = lab.batches();
    std::map<config::ProbeId, Slot> lags;
    for (const config::Probe& probe : lab.network->probes) lags[probe.id] = static_cast<Slot>(random() % 8);
    std::ranges::stable_sort(batches, {},
                             [&](const batch::Batch& one) { return one.header.slot + lags[one.header.probe]; });
    Matcher live(lab.network);
    Second next = 0;
    for (const batch::Batch& batch : batches) {
      live.add(batch);
      if (next > 4 || batch.header.slot < first_slot_of(start + next)) continue;
      const Verdict verdict = Lab::judge(live, next, Segment::leg);
      if (!verdict.segments.at(0).settled) continue;
      EXPECT_EQ(verdict, Lab::judge(whole, next, Segment::leg)) << next;
      ++next;
    }
    EXPECT_EQ(next, 5);
  }
}

TEST(Circuits, AStandbyThatIsOffOrRetiredNeitherDelaysNorBlindsAnotherCircuit) {
  const Way teal{{"ah-teal", 0ms}, {"bh-teal", 20ms}};
  // The standby's other end is at this path's source, or at no site of the path.
  for (const Way& standby : {direct, Way{{"bh-green", 0ms}}}) {
    Lab lab = lab_of({teal, standby}, {"circuit"});
    send_lossy(lab, teal);
    for (const bool is_retired : {false, true})
      EXPECT_EQ(rows_of(without(lab, "bh-green", is_retired), Segment::wan)["ah-teal"].counts,
                (Counts{.delivered = 396, .lost = 4}));
  }
}

const Way between_edges{{"ae", 0ms}, {"ah-teal", 50us}, {"bh-teal", 20ms}, {"be", 50us}};

/// With the probe off or retired, the segment settles on the same verdicts as with all input.
void expect_no_need_of(const Lab& lab, std::string_view probe, Segment segment) {
  Matcher whole = lab.matcher();
  for (const bool is_retired : {false, true}) {
    Matcher matcher = without(lab, probe, is_retired);
    for (Second second = 0; second < 4; ++second) {
      SCOPED_TRACE(fmt::format("{}, segment {}, retired {}", probe, static_cast<int>(segment), is_retired));
      EXPECT_EQ(Lab::judge(matcher, second, segment), Lab::judge(whole, second, segment));
      EXPECT_GT(path_rows(matcher, second, segment).counts.lost, 0);
    }
  }
}

TEST(Circuits, NeitherEndOfAStandbyHoldsUpIngressOrEndToEnd) {
  Lab lab = lab_of({between_edges, direct}, {"circuit"});
  send_lossy(lab, between_edges);
  send(lab, between_edges, 1500ms, {.id = 100});
  for (const std::string probe : {"ah-green", "bh-green"}) {
    for (const Segment segment : {Segment::ingress, Segment::end_to_end}) expect_no_need_of(lab, probe, segment);
  }
}

TEST(Circuits, AStandbyFromAHubHoldsUpNoPathThatCouldArriveByIt) {
  Lab lab = lab_of({by_hub, {{"hh-green", 0ms}, {"bh-green", 0ms}}}, {"circuit"});
  send_lossy(lab, by_hub);
  for (const Segment segment : {Segment::wan, Segment::end_to_end, Segment::leg, Segment::transit})
    expect_no_need_of(lab, "bh-green", segment);
  for (const Segment segment : {Segment::wan, Segment::end_to_end}) expect_no_need_of(lab, "hh-green", segment);
}

TEST(Circuits, OnlyItsOwnProbeShowsThatNothingLeftByAStandby) {
  // If some packets also go over Green, which loses them all, every other probe reports the same.
  std::vector<Verdict> meanwhile;
  for (const bool carries_copies : {false, true}) {
    Lab lab = lab_of({between_edges, direct}, {"carrier", "circuit"});
    for (uint64_t id = 0; id < 400; ++id) {
      send(lab, between_edges, id * 10ms, {.id = id});
      if (carries_copies && id % 2 == 0) lab.see("ah-green", id * 10ms + 60us, {.id = id});
    }
    Matcher matcher = without(lab, "ah-green", false);
    meanwhile.push_back(Lab::judge(matcher, 1));
    EXPECT_EQ(meanwhile.back().segments.at(0).waiting_for, std::vector<std::string>{"ah-green"});
    EXPECT_EQ(most_sent(rows_of(lab.matcher(), Segment::wan)["ah-green"].counts), carries_copies ? 200 : 0);
  }
  EXPECT_EQ(meanwhile[0], meanwhile[1]);
}

TEST(Circuits, ABlindEndHidesOnlyItsOwnCircuitsLoss) {
  const Way teal{{"ah-teal", 0ms}, {"bh-teal", 20ms}};
  Lab lab = lab_of({teal, direct}, {"circuit"});
  send_lossy(lab, teal);
  for (uint64_t id = 0; id < 40; ++id) send(lab, direct, id * 100ms, {.id = id, .src_port = 7});
  auto rows = rows_of(without(lab, "bh-green", true), Segment::wan);
  EXPECT_EQ(rows["ah-teal"].counts, (Counts{.delivered = 396, .lost = 4}));
  EXPECT_EQ(rows["ah-green"].counts, (Counts{.unknown = 40}));
}

TEST(Circuits, PacketsThatContradictTheFileAreNotLost) {
  const Way crossed{{"ah-teal", 0ms}, {"bh-green", 20ms}};
  Lab lab = lab_of({crossed, direct, {{"bh-teal", 0ms}}}, {"circuit"});
  for (uint64_t id = 0; id < 100; ++id) send(lab, crossed, id * 10ms, {.id = id});
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 100}));
  Matcher matcher = lab.matcher();
  const std::vector<std::string> named = contradicted_routes(Lab::judge(matcher, 0), *lab.network);
  ASSERT_EQ(named.size(), 1);
  EXPECT_TRUE(named[0].starts_with("packets that leave by ah-teal arrive by bh-green"));
}

TEST(Circuits, ALegThatContradictsTheFileIsMeasuredAndNamed) {
  const Way crossed{{"ah-red", 0ms}, {"hh-red", 10ms}, {"hh-blue", 200us}, {"bh-green", 15ms}};
  Lab lab = lab_of({crossed, direct, by_hub}, {"circuit"});
  for (uint64_t id = 0; id < 50; ++id) send(lab, crossed, id * 10ms, {.id = id});
  EXPECT_EQ(rows_of(lab.matcher(), Segment::leg).at("hh-blue").delays_us, std::vector(50, 15'000));
  Matcher matcher = lab.matcher();
  const std::vector<std::string> named = contradicted_routes(Lab::judge(matcher, 0, Segment::leg), *lab.network);
  ASSERT_EQ(named.size(), 1);
  EXPECT_TRUE(named[0].starts_with("packets that leave by hh-blue arrive by bh-green"));
}

TEST(Circuits, ASiteMayHaveTheMostProbesAndUseThemAll) {
  std::vector<std::string> probes;
  for (size_t index = 0; index < config::most_probes_per_site; ++index) {
    for (const char site : {'a', 'b'}) probes.push_back(fmt::format("{}h-{:03}", site, index));
  }
  Lab lab(probes, 1, {"circuit"});
  for (uint64_t id = 0; id < 10 * config::most_probes_per_site; ++id) {
    const size_t circuit = id % config::most_probes_per_site;
    send(lab, {{probes[2 * circuit], 0ms}, {probes[2 * circuit + 1], 20ms}}, id * 700us,
         {.id = id, .src_port = static_cast<uint16_t>(circuit)}, id == 5 * config::most_probes_per_site - 1 ? 1 : 2);
  }
  Matcher matcher = lab.matcher();
  const Verdict verdict = Lab::judge(matcher, 0);
  ASSERT_EQ(verdict.segments.at(0).entries.size(), config::most_probes_per_site);
  for (const Entry& entry : verdict.segments.at(0).entries) {
    const uint32_t lost = entry.from == "ah-127" ? 1 : 0;
    EXPECT_EQ(entry.path.counts, (Counts{.delivered = 10 - lost, .lost = lost}));
    EXPECT_EQ(entry.circumstances.at(entry.path.circumstances).to, std::vector{"b" + entry.from.substr(1)});
  }
}

}  // namespace
}  // namespace sojourn::match::lab
