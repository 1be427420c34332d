#include "cluster/judging/judge.h"

#include <gtest/gtest.h>

#include "cluster/commit/proposer.h"
#include "fakes/fake_disk.h"
#include "match/lab_test.h"

namespace sojourn::cluster {
namespace {

/// It has judged its seconds in order, so it no longer holds the first one's slices.
class JudgeTest : public testing::Test {
 protected:
  JudgeTest() {
    lab.add_background();
    for (const batch::Batch& batch : lab.batches())
      or_throw(store->append(std::array{store::pack_parcel(batch, all_shards)}));
    const std::array revisions{config::Revision{1, second_of(earliest_slot), lab.network->text}};
    timeline = or_throw(NetworkTimeline::draw(revisions, nullptr));
    docket.era = timeline->eras().back();
    for (const config::Probe& probe : lab.network->probes)
      docket.input[probe.site] =
          std::make_shared<SiteInput>(SiteInput{{{probe.id, {.runs = {{0, match::lab::slots}}}}}});
    docket.kept_from = latest_slot;
    first = hear(0).findings.at(0);
    for (Second second = 1; second < 7; ++second) hear(second);
  }

  Findings hear(Second second) {
    docket.questions = {{.second = match::lab::start + second, .lane = lane, .wanted = match::all_segments}};
    return judge.work(docket, [] { return false; });
  }

  match::lab::Lab lab;
  config::Lane lane = config::Lane::between(config::id_of("a"), config::id_of("b"));
  fakes::FakeDisk disk;
  std::unique_ptr<store::InputStore> store = or_throw(store::InputStore::open(disk)).store;
  Judge judge{*store, store::shard_of(lane)};
  NetworkTimelinePtr timeline;
  Docket docket;
  Finding first;
};

TEST_F(JudgeTest, GoesBackPastAFailedReadToTheSameVerdict) {
  ASSERT_EQ(first.settled, match::all_segments);
  disk.fail_read_after(0, 2);
  const Finding again = hear(0).findings.at(0);
  EXPECT_EQ(again.settled, match::all_segments);
  const int direction = first.verdicts[0] ? 0 : 1;
  EXPECT_TRUE(*again.verdicts[direction] == *first.verdicts[direction]);
}

TEST_F(JudgeTest, SaysWhenWhatIsSettledReadsAGap) {
  EXPECT_FALSE(first.reads_gaps);

  const config::Probe& probe = lab.network->probes.front();
  SiteInput input = *docket.input.at(probe.site);
  input.probes.front().second.gaps = {{probe.id, {earliest_slot, first_slot_of(match::lab::start - 10)}}};
  docket.input[probe.site] = std::make_shared<SiteInput>(std::move(input));
  const Finding again = hear(0).findings.at(0);
  EXPECT_EQ(again.settled, match::all_segments);
  EXPECT_TRUE(again.reads_gaps);
}

TEST_F(JudgeTest, EncodingAtOnceGivesTheBlockThatTheVerdictsWould) {
  const match::Verdict& verdict = *first.verdicts[first.verdicts[0] ? 0 : 1];
  Finding encoded = first;
  encode_settled(encoded, *lab.network, levels_of_this_release().newest);
  EXPECT_FALSE(encoded.verdicts[0] || encoded.verdicts[1]);
  const std::array settlements{Settlement{first.question, first.settled, false, 1, encoded.settled_rows}};
  const std::array revisions{config::Revision{1, second_of(earliest_slot), lab.network->text}};
  const Proposal proposal =
      build_block(*or_throw(NetworkTimeline::draw(revisions, nullptr)), store::shard_of(lane), {}, settlements, {});
  EXPECT_EQ(proposal.block.body, SharedBytes(results::encode_body(std::span(&verdict, 1))));
}

TEST_F(JudgeTest, AnswersNothingThatNeedsMoreInputThanItMayRead) {
  const auto hear_afresh = [&] { return Judge(*store, store::shard_of(lane)).hear(docket, 1); };
  const size_t needed = docket.most_read_bytes = hear_afresh().bytes_read;
  EXPECT_EQ(hear_afresh().findings.size(), 1);
  docket.most_read_bytes = needed / 4;
  EXPECT_TRUE(hear_afresh().findings.empty());
  EXPECT_LT(hear_afresh().bytes_read, needed / 2);
}

TEST_F(JudgeTest, ReadsAWindowInPiecesToTheSameVerdict) {
  docket.questions = {first.question};
  docket.kept_from.reset();
  Judge slow(*store, store::shard_of(lane));
  Findings findings;
  int jobs = 0;
  for (; findings.findings.empty() && jobs < 1000; ++jobs) findings = slow.work(docket, [] { return true; });
  EXPECT_GT(jobs, 10);
  const int direction = first.verdicts[0] ? 0 : 1;
  EXPECT_TRUE(*findings.findings.at(0).verdicts[direction] == *first.verdicts[direction]);
}

TEST_F(JudgeTest, OnlyScoutsWhatWasOutOfTouchUntilItsReviewsClose) {
  fakes::FakeDisk other_disk;
  const auto backlog = or_throw(store::InputStore::open(other_disk)).store;
  for (batch::Batch batch : lab.batches()) {
    batch.header.out_of_touch = true;
    or_throw(backlog->append(std::array{store::pack_parcel(batch, all_shards)}));
  }
  const auto hear_afresh = [&] { return Judge(*backlog, store::shard_of(lane)).hear(docket, 1).findings.at(0); };
  docket.questions = {first.question};
  docket.deferrable = all_time;
  docket.reviews = std::make_shared<match::Reviews>();
  const Finding deferred = hear_afresh();
  EXPECT_TRUE(deferred.is_deferred);
  EXPECT_EQ(deferred.settled, 0);

  match::Reviews closed;
  for (const config::ProbeId probe : deferred.unreviewed) closed[probe].close(deferred.review_seconds, {});
  docket.reviews = std::make_shared<match::Reviews>(closed);
  EXPECT_EQ(hear_afresh().settled, match::all_segments);
}

TEST_F(JudgeTest, TwoJudgesOfALaneReadEachBatchOnce) {
  const auto shelf = std::make_shared<Shelf>();
  docket.questions = {first.question};
  docket.input.begin()->second = std::make_shared<SiteInput>(SiteInput{docket.input.begin()->second->probes, timeline});
  const auto bytes_read_by_a_judge = [&](bool leaves_slices) {
    const Findings findings =
        Judge(*store, store::shard_of(lane), {{lane, shelf, leaves_slices}}).work(docket, [] { return false; });
    EXPECT_EQ(findings.findings.at(0).settled, match::all_segments);
    return findings.bytes_read;
  };
  const size_t bytes = bytes_read_by_a_judge(true);
  EXPECT_GT(bytes, 0);
  EXPECT_EQ(bytes_read_by_a_judge(false), 0);
  EXPECT_EQ(bytes_read_by_a_judge(false), bytes) << "what was taken is freed";
}

TEST_F(JudgeTest, SettlesNothingOnSlicesThatItCannotReadAgain) {
  disk.fail_read_after(0, 1'000'000);
  const Findings findings = hear(0);
  EXPECT_TRUE(findings.damaged);
  EXPECT_FALSE(findings.missing.empty());
  for (const int direction : {0, 1})
    EXPECT_EQ(findings.findings.at(0).settled & match::segment_bit(direction, match::Segment::wan), 0);
}

}  // namespace
}  // namespace sojourn::cluster
