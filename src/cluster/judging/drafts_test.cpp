// What the tray and the board do with several findings on one second.
#include <gtest/gtest.h>

#include "cluster/judging/board.h"
#include "cluster/judging/tray.h"

namespace sojourn::cluster {
namespace {

using match::Segment;
using match::segment_bit;

constexpr SlotRange second_10{10, 11};

/// Only the first direction has a verdict.
Finding draft_with(match::SegmentVerdict wan) {
  return {.question = {.second = 10, .wanted = match::all_segments},
          .verdicts = {std::make_shared<const match::Verdict>(match::Verdict{.segments = {std::move(wan)}})}};
}

TEST(Tray, CommitsLegsAfterTheirWan) {
  Tray tray;
  for (uint64_t job = 0; const Segment segment : {Segment::wan, Segment::leg}) {
    const match::SegmentSet one = segment_bit(0, segment);
    tray.add({.question = {.second = 10, .wanted = one}, .settled = one}, ++job);
  }
  store::FinalRanges final;
  for (const Segment segment : {Segment::wan, Segment::leg}) {
    const std::vector<Finding> block = tray.next_block(0);
    ASSERT_EQ(block.size(), 1);
    EXPECT_EQ(block[0].settled, segment_bit(0, segment));
    final.add(config::Lane(), 10, block[0].settled);
    tray.remove_final(final);
  }
  EXPECT_TRUE(tray.empty());
}

TEST(Board, KeepsADraftWhoseEmptySegmentsHaveSettled) {
  for (const bool has_settled : {false, true}) {
    Finding draft = draft_with({.segment = Segment::wan, .entries = {{.from = "near"}}});
    draft.settled = has_settled ? match::all_segments : 0;
    Board board;
    board.post(draft, 1);
    EXPECT_EQ(board.drop_silent(0, second_10).empty(), has_settled);
  }
}

TEST(Board, TellsWhichDraftsLackTheirSendersFlows) {
  for (const std::string late : {"near", "far"}) {
    Board board;
    board.post(draft_with({.segment = Segment::wan, .waiting_for = {late}, .entries = {{.from = "near"}}}), 1);
    EXPECT_EQ(board.made_without_sender(0, 0, Segment::wan, second_10).contains(10), late == "near");
    EXPECT_TRUE(board.made_without_sender(0, 1, Segment::wan, second_10).empty());
    EXPECT_TRUE(board.made_without_sender(0, 0, Segment::egress, second_10).empty());
  }
}

}  // namespace
}  // namespace sojourn::cluster
