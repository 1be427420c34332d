// Waiting costs nothing, and being late adds no work.
#include "cluster/judging/lane_plan.h"

#include <gtest/gtest.h>

namespace sojourn::cluster {
namespace {

constexpr config::ProbeId far_probe = 7;

/// The lane has traffic from second 100 on. Its far probe has reported `covered`, and its others are on time.
class APlan : public testing::Test {
 protected:
  APlan() { outlook.commits = true; }

  /// Lets seconds fall overdue, one for each sweep, and returns those that were judged meanwhile.
  RangeSet pass(Second seconds, bool is_served = true) {
    RangeSet judged;
    for (; seconds > 0; --seconds) {
      ++outlook.overdue_before;
      look(true, {});
      if (is_served) judged |= serve(Work::live) | serve(Work::backlog);
    }
    return judged;
  }

  void receive(SlotRange seconds) {
    covered.add({first_slot_of(seconds.begin), first_slot_of(seconds.end)});
    look(false, seconds);
  }

  void look(bool sweeping, const RangeSet& changed) {
    const Second overdue = outlook.overdue_before;
    outlook.live_from = overdue - 4;
    outlook.present = outlook.shown_before = overdue + 3;
    const RangeSet open = RangeSet(SlotRange{100, overdue + 3}) - final;
    const RangeSet ready = seconds_with(covered) & seconds_before(overdue);
    const RangeSet holed = RangeSet(ready.hull()) - ready;
    plan.review({open, ready, holed, overdue + 2, overdue, overdue, changed, changed, changed}, sweeping);
    wake();
  }

  void wake() {
    plan.wake([&](config::ProbeId) { return covered; }, [&](config::ProbeId) { return reviewed; });
  }

  /// Answers as a judge would, and returns the seconds that it judged.
  RangeSet serve(Work work) {
    RangeSet judged;
    while (plan.next(work)) {
      const LanePlan::Share share = plan.take(work, all_time);
      Findings findings;
      for (const SlotRange range : share.seconds) {
        for (Second second = range.begin; second < range.end; ++second) answer(share, second, findings, judged);
      }
      plan.note(work, share, findings);
      wake();
    }
    return judged;
  }

  void answer(const LanePlan::Share& share, Second second, Findings& findings, RangeSet& judged) {
    Finding& finding = findings.findings.emplace_back(
        Finding{.question = {.second = second, .needs_rows = share.with_rows.contains(second)}});
    Waits& waits = findings.waits.emplace_back();
    if (!share.judged.contains(second)) return;
    finding.question.wanted = match::all_segments;
    finding.reads_gaps = reads_gaps;
    const SlotRange under_review{second - review_reach, second + 1};
    if (!covered.contains(first_slot_of(second))) {
      waits.verdict = {{far_probe, first_slot_of(second)}};
    } else if (out_of_touch.contains(second) &&
               !reviewed.contains({first_slot_of(under_review.begin), first_slot_of(under_review.end)})) {
      finding.unreviewed = {far_probe};
      finding.review_seconds = under_review;
      finding.is_deferred = share.deferrable.contains(second);
    } else {
      finding.settled = match::all_segments;
      if (outlook.commits) final.add(second);
    }
    if (finding.is_deferred) return;
    judged.add(second);
    ++tries[second];
  }

  Outlook outlook{.overdue_before = 100};
  LanePlan plan{outlook};
  RangeSet covered;
  RangeSet reviewed;  // In slots.
  RangeSet out_of_touch;
  RangeSet final;
  Second review_reach = 0;
  bool reads_gaps = false;
  std::map<Second, int> tries;
};

TEST_F(APlan, TriesASecondOnceWhileItsInputIsAwayAndKeepsNoJoinsForIt) {
  EXPECT_EQ(pass(600), RangeSet(SlotRange{100, 700}));
  for (const auto& [second, count] : tries) ASSERT_EQ(count, 1) << second;
  EXPECT_TRUE(plan.shown().contains({100, 700}));
  EXPECT_EQ(plan.kept_from(earliest_slot), 700);
  EXPECT_FALSE(plan.postpones());
}

TEST_F(APlan, JudgesABacklogOnceAndOnlyWhenItsReviewHasClosed) {
  pass(30);
  tries.clear();
  out_of_touch = SlotRange{100, 130};
  receive({100, 1000});
  EXPECT_TRUE(plan.unscouted().contains({100, 120}));
  EXPECT_EQ(pass(20), RangeSet(SlotRange{130, 150}));
  EXPECT_TRUE(plan.unscouted().empty());
  reviewed = all_time;
  EXPECT_EQ(pass(1) & seconds_before(130), out_of_touch);
  for (const auto& [second, count] : tries) ASSERT_EQ(count, 1) << second;
}

TEST_F(APlan, GathersABacklogThatTricklesInIntoRuns) {
  pass(60);
  for (Second second = 100; second < 109; ++second) {
    receive({second, second + 1});
    pass(1, false);
    serve(Work::live);
    ASSERT_FALSE(plan.next(Work::backlog)) << second;
  }
  receive({109, 110});
  EXPECT_EQ(plan.take(Work::backlog, all_time).seconds, RangeSet(SlotRange{100, 110}));
}

TEST_F(APlan, JudgesAShortRunOnceItHasStoppedGrowing) {
  pass(60);
  receive({100, 103});
  EXPECT_TRUE(pass(2).contains({100, 103}));
}

TEST_F(APlan, WaitsForEverySecondOfAReviewThatLegsRestOn) {
  receive({100, 1000});
  out_of_touch = SlotRange{100, 101};
  review_reach = 2;
  pass(1);
  reviewed = SlotRange{first_slot_of(99), latest_slot};
  EXPECT_FALSE(pass(1).contains(100));
  EXPECT_TRUE(plan.awaits_a_review_of(100));
  EXPECT_EQ(plan.kept_from(earliest_slot), 100);
  reviewed = all_time;
  EXPECT_TRUE(pass(1).contains(100));
}

TEST_F(APlan, AsksAgainForAReviewThatHasGoneBack) {
  receive({100, 1000});
  out_of_touch = SlotRange{100, 101};
  pass(1);
  plan.note_reopened(SlotRange{0, 100});
  wake();
  EXPECT_FALSE(plan.next(Work::live));
  plan.note_reopened(SlotRange{100, 101});
  wake();
  EXPECT_EQ(plan.next(Work::live), 100);
}

TEST_F(APlan, JudgesWhatHasSettledAgainOnlyIfABatchMayHaveReplacedAGap) {
  outlook.commits = false;
  receive({100, 1000});
  pass(1);
  reads_gaps = true;
  pass(1);
  plan.review({.open = SlotRange{100, 105}, .ready = SlotRange{100, 102}, .changed = SlotRange{100, 102}}, false);
  wake();
  EXPECT_EQ(serve(Work::live), RangeSet(SlotRange{101, 102}));
}

TEST_F(APlan, LosesNoInputThatComesWhileASecondIsInHand) {
  pass(1, false);
  const LanePlan::Share share = plan.take(Work::live, all_time);
  Findings findings;
  RangeSet judged;
  answer(share, 100, findings, judged);
  receive({100, 101});
  EXPECT_FALSE(plan.next(Work::live)) << "a later try must not come back first";
  plan.note(Work::live, share, findings);
  wake();
  EXPECT_TRUE(serve(Work::live).contains(100));
}

TEST_F(APlan, LeavesSecondsThatHaveMissedTheirPromiseToTheBacklog) {
  receive({100, 1000});
  pass(8, false);
  EXPECT_EQ(plan.next(Work::live), 100);
  pass(2, false);
  EXPECT_EQ(plan.next(Work::live), 109);
  EXPECT_EQ(plan.next(Work::backlog), 100);
}

}  // namespace
}  // namespace sojourn::cluster
