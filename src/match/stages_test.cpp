// Stages, segments, rows and the probes that they wait for.
#include <gmock/gmock.h>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<Segment> segments_of(const std::vector<std::string>& probes) {
  std::vector<Segment> segments;
  const Judgement judgement = Lab(probes).matcher().judge(Lab::lane(), start);
  EXPECT_EQ(judgement.settled, all_segments);
  for (const SegmentVerdict& verdict : judgement.verdicts.at(Lab::direction()).segments)
    segments.push_back(verdict.segment);
  return segments;
}

void pass(Lab& lab, Nanos time, const Bytes& bytes, const std::vector<std::string>& probes) {
  for (const std::string& probe : probes) lab.see(probe, time += 1ms, bytes);
}

Matcher matcher_without(const Lab& lab, const std::string& probe) {
  Matcher matcher(lab.network);
  for (const batch::Batch& batch : lab.batches()) {
    if (batch.header.probe != config::id_of(probe)) matcher.add(batch);
  }
  return matcher;
}

TEST(Stages, SegmentsExistWhereTheirStagesDo) {
  using enum Segment;
  EXPECT_THAT(segments_of({"ae", "ah", "bh", "be"}), ElementsAre(egress, wan, ingress, end_to_end));
  EXPECT_THAT(segments_of({"ae", "be"}), ElementsAre(wan, end_to_end));
  EXPECT_THAT(segments_of({"ah", "bh", "be"}), ElementsAre(wan, ingress, end_to_end));
  EXPECT_THAT(segments_of({"ae", "ah"}), ElementsAre(egress));
}

TEST(Stages, EachLossFallsInItsOwnSegment) {
  Lab lab({"ae", "ah", "bh", "be"});
  pass(lab, 0s, {1}, {"ae", "ah", "bh", "be"});
  pass(lab, 0s, {2}, {"ae", "ah", "bh"});
  pass(lab, 0s, {3}, {"ae", "ah"});
  pass(lab, 0s, {4}, {"ae"});
  EXPECT_EQ(lab.sum(Segment::egress).counts, (Counts{3, 1}));
  EXPECT_EQ(lab.sum(Segment::wan).counts, (Counts{2, 1}));
  EXPECT_EQ(lab.sum(Segment::ingress).counts, (Counts{1, 1}));
  EXPECT_EQ(lab.sum(Segment::end_to_end).counts, (Counts{1, 3}));
  EXPECT_NEAR(lab.sum(Segment::end_to_end).delays_us.at(0), 3000, 1);
}

TEST(Stages, ALaterStageDeliversWithoutTiming) {
  Lab lab({"ae", "ah", "bh", "be"});
  pass(lab, 0s, {1}, {"ae", "ah", "be"});
  EXPECT_EQ(lab.sum().counts, (Counts{1}));
  EXPECT_THAT(lab.sum().delays_us, IsEmpty());
}

TEST(Stages, TwoProbesOfAStageCountAPacketOnceEvenAcrossSeconds) {
  Lab lab({"ah1", "ah2", "bh1", "bh2"});
  pass(lab, 998500us, {1}, {"ah2", "ah1", "bh1", "bh2"});
  Matcher matcher = lab.matcher();
  const auto entries = Lab::judge(matcher, 0).segments.at(0).entries;
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0].from, "ah2");
  EXPECT_EQ(entries[0].path.counts, (Counts{.delivered = 1, .duplicates = 2}));
  EXPECT_THAT(entries[0].circumstances.at(entries[0].path.circumstances).to, ElementsAre("bh1", "bh2"));
  EXPECT_THAT(Lab::judge(matcher, 1).segments.at(0).entries, IsEmpty());
}

TEST(Stages, TheFewPacketsThatPassTwoProbesOfAStageCountOnce) {
  Lab lab({"ah", "ah2", "bh"});
  lab.add_background();
  pass(lab, 3s, {1}, {"ah", "ah2", "bh"});
  pass(lab, 4s, {2}, {"ah", "ah2"});
  EXPECT_EQ(lab.flow().counts, (Counts{.delivered = 1, .lost = 1, .duplicates = 2}));
}

TEST(Stages, ABlindEntryGetsARowThatSaysSo) {
  Lab lab;
  lab.see("bh", 1500ms, {1});
  lab.blind("ah", 1s, 2s);
  const Sum sum = lab.sum(Segment::wan, {}, 1, 2);
  EXPECT_EQ(sum.counts, Counts{});
  EXPECT_THAT(sum.causes, ElementsAre(Cause{Reason::capture_drops, "ah"}));
}

TEST(Stages, AnEntryThatIsBlindUndeclaredIsShownUpByTheFarStage) {
  Lab lab;
  lab.see("bh", 1500ms, {1});
  EXPECT_THAT(lab.sum().causes, IsEmpty());
  for (uint64_t n = 2; n < 10; ++n) lab.see("bh", 800ms + n * 100ms, {n});
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::tap_missed_packets, "ah"}));
}

TEST(Stages, AnEntryThatMissesOnePacketSaysSoInThatSecond) {
  Lab lab;
  lab.add_background();
  lab.see("bh", 4010ms, {.id = 1, .src_port = 9});
  EXPECT_THAT(lab.sum(Segment::wan, {}, 3, 4).causes, ElementsAre(Cause{Reason::tap_missed_packets, "ah"}));
  EXPECT_THAT(lab.sum(Segment::wan, {}, 4, 9).causes, IsEmpty());
}

TEST(Stages, AnEntryThatMergesSegmentsIsBlamedForThat) {
  Lab lab;
  lab.add_background();
  lab.see("bh", 4010ms, {.id = 1, .src_port = 9});
  lab.tamper(
      "ah", [](batch::Batch& batch) { edit_slices(batch, [](batch::Slice& slice) { slice.largest_segment = 2920; }); });
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::offload, "ah"}));
}

TEST(Stages, ASlowPacketFromBeforeTheCaptureIsNoMiss) {
  Lab lab;
  lab.add_background();
  lab.blind("ah", -30s, 0s, Reason::not_capturing);
  lab.see("bh", 1500ms, {.id = 1, .src_port = 9});
  EXPECT_THAT(lab.sum(Segment::wan, {}, 0, 8).causes, IsEmpty());
}

TEST(Stages, AnEmptySliceKeepsABlindPathsRowsComing) {
  Lab lab;
  for (const char* probe : {"ah", "bh"}) lab.blind(probe, 0s, 20s);
  lab.tamper("ah", [](batch::Batch& batch) {
    batch.slices.push_back({config::id_of("b"), batch::Direction::outbound, batch::encode_slice({})});
  });
  EXPECT_THAT(lab.sum(Segment::wan, {}, 10, 11).causes, ElementsAre(Cause{Reason::capture_drops, "ah"}));
}

TEST(Stages, AnIdlePathHasNoRowsEvenIfATapIsBlind) {
  Lab lab;
  lab.blind("ah", 0s, 5s);
  Matcher matcher = lab.matcher();
  EXPECT_THAT(Lab::judge(matcher, 1).segments.at(0).entries, IsEmpty());
}

TEST(Stages, WatchedPacketsStayOutOfPathRows) {
  Lab lab({"ah", "bh"}, 16);
  lab.cross(0s, 5ms, {.id = 1, .dst_port = Lab::watched_port});
  lab.cross(0s, 9ms, {.id = 2, .dst_port = Lab::watched_port, .watch_only = true});
  lab.see("ah", 0s, {.id = 3, .dst_port = Lab::watched_port, .watch_only = true});
  Matcher matcher = lab.matcher();
  const Entry entry = Lab::judge(matcher, 0).segments.at(0).entries.at(0);
  EXPECT_EQ(entry.path.counts, (Counts{1}));
  EXPECT_EQ(entry.circumstances.at(entry.path.circumstances).one_in, 16);
  EXPECT_EQ(entry.flows.at(0).counts, (Counts{2, 1}));
  EXPECT_EQ(entry.circumstances.at(entry.flows[0].circumstances).one_in, 1);
  EXPECT_EQ(lab.sum().delays_us.size(), 1);
  EXPECT_EQ(lab.flow().delays_us.size(), 2);
}

TEST(Waiting, AMissingProbeHoldsUpOnlyWhatDependsOnIt) {
  Lab lab({"ae", "ah", "bh", "be"});
  pass(lab, 0s, {1}, {"ae", "ah", "bh", "be"});
  pass(lab, 5s, {2}, {"ae", "ah"});
  Matcher matcher = matcher_without(lab, "be");
  EXPECT_TRUE(Lab::judge(matcher, 0, Segment::egress).segments.at(0).settled);
  EXPECT_TRUE(Lab::judge(matcher, 0, Segment::wan).segments.at(0).settled);
  EXPECT_FALSE(Lab::judge(matcher, 0, Segment::ingress).segments.at(0).settled);

  // The missing edge may have seen the packet that the hand-off did not.
  const SegmentVerdict waiting = Lab::judge(matcher, 5).segments.at(0);
  EXPECT_FALSE(waiting.settled);
  EXPECT_THAT(waiting.waiting_for, ElementsAre("be"));
  EXPECT_EQ(waiting.entries.at(0).path.counts, (Counts{.pending = 1}));

  matcher.add(batch::Gap{.probe = config::id_of("be"), .slots = slots, .reason = Reason::retired});
  EXPECT_EQ(Lab::judge(matcher, 5).segments.at(0).entries.at(0).path.counts, (Counts{.lost = 1}));
  const Entry ingress = Lab::judge(matcher, 0, Segment::ingress).segments.at(0).entries.at(0);
  EXPECT_EQ(ingress.path.counts, (Counts{.unknown = 1}));
  EXPECT_THAT(ingress.circumstances.at(0).unknown_because, ElementsAre(Cause{Reason::retired, "be"}));
}

/// How many slots past the end of second 3 must be held before it settles.
Slot slots_to_settle(const Lab& lab) {
  Matcher matcher(lab.network);
  for (const batch::Batch& batch : lab.batches()) {
    matcher.add(batch);
    const SegmentSet wan = segment_bit(Lab::direction(), Segment::wan);
    const Judgement judgement = matcher.judge(Lab::lane(), start + 3, wan, Unsettled::nothing);
    if (judgement.settled == wan) return batch.header.slot + 1 - first_slot_of(start + 4);
    EXPECT_THAT(judgement.verdicts.at(Lab::direction()).segments.at(0).entries, IsEmpty());
  }
  return latest_slot;
}

TEST(Waiting, ASecondSettlesAsSoonAsNothingInItIsOpen) {
  Lab lab;
  EXPECT_EQ(slots_to_settle(lab), 1);
  lab.add_background();
  lab.cross(3100ms, 20ms, {1});
  lab.cross(3300ms, 20ms, {1});
  EXPECT_EQ(slots_to_settle(lab), 1);
  lab.cross(3900ms, 400ms, {2});
  EXPECT_EQ(slots_to_settle(lab), 2);
  lab.see("ah", 3100ms, {3});
  EXPECT_EQ(slots_to_settle(lab), 5);
  lab.see("ah", 3999ms, {4});
  EXPECT_EQ(slots_to_settle(lab), 8);
  lab.see("ah", 3999990us, {5});
  EXPECT_EQ(slots_to_settle(lab), 9);
}

TEST(Waiting, OneLateCopyMakesTheSecondWaitForOthers) {
  Lab lab;
  lab.cross(3100ms, 20ms, {1});
  lab.see("bh", 3200ms, {1});
  lab.cross(3900ms, 20ms, {2});
  lab.see("bh", 4900ms, {2});
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 2, .duplicates = 2}));
}

TEST(Waiting, AnEntryWhoseRecordsAreLateHasARowThatNamesIt) {
  Lab lab;
  lab.add_background();
  Matcher matcher = matcher_without(lab, "ah");
  const Judgement judgement = matcher.judge(Lab::lane(), start + 3);
  const SegmentVerdict& wan = judgement.verdicts.at(Lab::direction()).segments.at(0);
  EXPECT_THAT(wan.waiting_for, ElementsAre("ah"));
  EXPECT_EQ(wan.entries.at(0).from, "ah");
  EXPECT_THAT(wan.entries.at(0).circumstances.at(0).unknown_because, testing::IsEmpty());
  ASSERT_EQ(judgement.awaited.size(), 1);
  EXPECT_EQ(judgement.awaited[0].first, config::id_of("ah"));
}

TEST(Waiting, ASiteWhoseInputHasEndedGetsBlindRowsWhileItsPeerSeesTraffic) {
  Lab lab({"ae", "ah", "bh", "be"});
  lab.see("bh", 8500ms, {1});
  lab.see("bh", 8500ms, {.id = 2, .backwards = true});
  Matcher matcher(lab.network);
  for (const char* probe : {"ae", "ah"})
    matcher.add(batch::Gap{.probe = config::id_of(probe), .slots = slots, .reason = Reason::retired});
  EXPECT_FALSE(Lab::judge(matcher, 8, Segment::egress).segments.at(0).settled);

  for (const batch::Batch& batch : lab.batches()) {
    if (batch.header.site == config::id_of("b")) matcher.add(batch);
  }
  const auto expect_blind = [&](int direction, Segment segment, const std::string& probe) {
    const Judgement judgement = matcher.judge(Lab::lane(), start + 8, segment_bit(direction, segment));
    EXPECT_EQ(judgement.settled, segment_bit(direction, segment));
    const Entry& entry = judgement.verdicts.at(direction).segments.at(0).entries.at(0);
    EXPECT_EQ(entry.path.counts, Counts{});
    EXPECT_THAT(entry.circumstances.at(0).unknown_because, ElementsAre(Cause{Reason::retired, probe}));
  };
  expect_blind(Lab::direction(), Segment::egress, "ae");
  expect_blind(1 - Lab::direction(), Segment::ingress, "ah");
  EXPECT_THAT(Lab::judge(matcher, 15, Segment::egress).segments.at(0).entries, IsEmpty());
}

TEST(Waiting, ABatchBeatsAGapAndAnEmptyGapRetractsOne) {
  Lab lab;
  lab.see("ah", 0s, {1});
  const batch::Gap gap{.probe = config::id_of("bh"), .slots = slots};
  Matcher whole = lab.matcher();
  whole.add(gap);
  EXPECT_EQ(Lab::judge(whole, 0).segments.at(0).entries.at(0).path.counts, (Counts{.lost = 1}));

  Matcher partial = matcher_without(lab, "bh");
  partial.add(gap);
  EXPECT_TRUE(Lab::judge(partial, 0).segments.at(0).settled);
  partial.add(batch::Gap{.probe = gap.probe, .slots = {slots.begin, slots.begin}});
  EXPECT_FALSE(Lab::judge(partial, 0).segments.at(0).settled);
}

TEST(Strangers, UnknownProbesSitesAndLanesAreIgnored) {
  Lab lab;
  lab.cross(0s, 5ms, {1});
  Matcher matcher(lab.network);
  for (batch::Batch batch : lab.batches()) {
    batch::Batch foreign = batch;
    foreign.header.probe = 7;
    matcher.add(foreign);
    for (const config::SiteId peer : {config::SiteId{7}, batch.header.site}) {
      if (!batch.slices.empty()) batch.slices.push_back({peer, batch.slices[0].direction, batch.slices[0].bytes});
    }
    matcher.add(batch);
  }
  matcher.add(batch::Gap{.probe = 7, .slots = slots});
  EXPECT_EQ(Lab::judge(matcher, 0).segments.at(0).entries.at(0).path.counts, (Counts{1}));
  EXPECT_EQ(matcher.judge({7, config::id_of("a")}, start).settled, all_segments);
}

}  // namespace
}  // namespace sojourn::match::lab
