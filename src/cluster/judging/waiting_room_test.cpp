#include "cluster/judging/waiting_room.h"

#include <gtest/gtest.h>

namespace sojourn::cluster {
namespace {

/// Holds a finding on second 10 that presumed on a probe's review of seconds 9 and 10.
class AFindingOnLegs : public testing::Test {
 protected:
  static constexpr config::ProbeId probe = 7;

  AFindingOnLegs() {
    const Finding finding{
        .question = {.second = 10, .wanted = match::all_segments}, .unreviewed = {probe}, .review_seconds = {9, 11}};
    room.note(finding);
    room.keep({finding, 1, std::make_shared<const match::Reviews>()});
  }

  WaitingRoom::Released close(Second second) {
    reviews[probe].closed.add(second);
    return room.release(std::make_shared<const match::Reviews>(reviews));
  }

  WaitingRoom room;
  match::Reviews reviews;
};

TEST_F(AFindingOnLegs, WaitsForEverySecondThatItRestsOn) {
  const WaitingRoom::Released early = close(10);
  EXPECT_TRUE(early.standing.empty());
  EXPECT_TRUE(early.to_judge.empty());
  EXPECT_EQ(close(9).standing.size(), 1);
  EXPECT_TRUE(room.empty());
}

TEST_F(AFindingOnLegs, IsJudgedAgainIfAnyOfThemHasANewDoubt) {
  reviews[probe].add({batch::Notice::Kind::seems_to_miss}, SlotRange{9, 10});
  EXPECT_TRUE(close(9).to_judge.empty());
  const WaitingRoom::Released released = close(10);
  EXPECT_TRUE(released.standing.empty());
  EXPECT_TRUE(released.to_judge.at(0) == RangeSet(SlotRange{10, 11}));
}

TEST(WaitingRoom, ASlowFindingThatLackedInputDoesNotTakeThePlaceOfALaterTry) {
  for (const match::SegmentSet settled : {match::segments_in_direction(0), match::all_segments}) {
    const Finding later{
        .question = {.second = 10, .wanted = match::all_segments}, .unreviewed = {7}, .review_seconds = {10, 11}};
    Finding slow = later;
    slow.settled = settled;
    WaitingRoom room;
    room.note(later);
    room.note(slow);
    room.keep({slow, 1, std::make_shared<const match::Reviews>(), true});
    match::Reviews reviews;
    reviews[7].closed.add(10);
    const WaitingRoom::Released released = room.release(std::make_shared<const match::Reviews>(reviews));
    EXPECT_EQ(released.standing.size(), 1);
    EXPECT_EQ(released.to_judge.empty(), settled == match::all_segments);
  }
}

TEST(WaitingRoom, ABacklogLeavesRoomForLiveFindings) {
  WaitingRoom room;
  for (Second second = 0; room.has_room(true); ++second)
    room.keep({.finding = {.question = {.second = second}, .bytes = 100'000}, .is_backlog = true});
  EXPECT_TRUE(room.has_room(false));
}

TEST(WaitingRoom, OnlyAFindingThatNoInputCanChangeSparesAnotherTry) {
  const auto spares = [](match::SegmentSet settled, bool reads_gaps) {
    const Question question{.second = 10, .wanted = match::all_segments};
    WaitingRoom room;
    room.keep({.finding = {.question = question, .settled = settled, .reads_gaps = reads_gaps}});
    return room.has_whole_answer_to(question);
  };
  EXPECT_TRUE(spares(match::all_segments, false));
  EXPECT_FALSE(spares(match::all_segments, true));
  EXPECT_FALSE(spares(match::segments_in_direction(0), false));
}

}  // namespace
}  // namespace sojourn::cluster
