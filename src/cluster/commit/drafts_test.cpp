// What the queue of settled rows and the board do with several findings on one second.
#include <gtest/gtest.h>

#include "cluster/commit/board.h"
#include "fakes/fake_disk.h"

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

constexpr match::SegmentSet wan_bit = segment_bit(0, Segment::wan);
constexpr match::SegmentSet leg_bit = segment_bit(0, Segment::leg);

/// Its rows take about `delays` bytes.
Finding settled_in(Second second, match::SegmentSet segments, uint32_t delays = 1) {
  const match::Entry entry{.from = "near",
                           .path = {.counts = {.delivered = delays}, .timed = delays},
                           .circumstances = {{}},
                           .delays_us = std::vector<int32_t>(delays, 1)};
  const match::Verdict verdict{second, "a", "b", 0, {}, {{Segment::wan, true, {}, {entry}}}};
  Finding finding{{.second = second, .wanted = segments}, segments, {std::make_shared<const match::Verdict>(verdict)}};
  encode_settled(finding, {}, first_level);
  return finding;
}

void spill_all(SettledQueue& queue, store::SpillFiles& files) {
  for (const store::SettledRowsPtr& rows : queue.in_memory()) queue.replace({{rows, or_throw(files.spill(*rows))}});
}

TEST(SettledQueue, CommitsLegsAfterTheirWan) {
  SettledQueue queue;
  queue.add(settled_in(10, wan_bit), 1, 0);
  queue.add(settled_in(10, leg_bit), 2, 0);
  store::FinalRanges final;
  for (const match::SegmentSet segment : {wan_bit, leg_bit}) {
    const std::vector<Settlement> block = queue.next_block(0);
    ASSERT_EQ(block.size(), 1);
    EXPECT_EQ(block[0].segments, segment);
    final.add(config::Lane(), 10, block[0].segments);
    queue.remove_final(final);
  }
  EXPECT_TRUE(queue.empty());
  EXPECT_TRUE(queue.dropped().empty());
}

TEST(SettledQueue, ALaterJobThatFindsASegmentOpenTakesItBack) {
  SettledQueue queue;
  queue.add(settled_in(10, wan_bit), 1, 0);
  queue.add({.question = {.second = 10, .wanted = match::all_segments}}, 2, 0);
  EXPECT_TRUE(queue.empty());
  EXPECT_TRUE(queue.dropped().empty());
}

TEST(SettledQueue, WhatAnotherBlockMadeHalfFinalIsJudgedAgain) {
  SettledQueue queue;
  queue.add(settled_in(10, wan_bit | leg_bit), 1, 0);
  queue.add(settled_in(11, wan_bit), 1, 0);
  store::FinalRanges final;
  final.add(config::Lane(), 10, wan_bit);
  queue.remove_final(final);
  EXPECT_EQ(queue.next_block(0).size(), 1);
  EXPECT_EQ(queue.take_dropped(), (SecondsByLaneIndex{{0, second_10}}));
}

TEST(SettledQueue, RowsInFilesTakeNoRoomFromOthersAndLiveOnesGoFirst) {
  fakes::FakeDisk disk;
  store::SpillFiles files(disk);
  SettledQueue queue;
  for (Second second = 0; second < 30; ++second) {
    queue.add(settled_in(second, wan_bit, 1 << 20), 1, 0);
    spill_all(queue, files);
    queue.trim(second);
  }
  EXPECT_TRUE(queue.dropped().empty());
  EXPECT_FALSE(queue.is_full());
  const std::vector<Settlement> block = queue.next_block(28);
  EXPECT_LT(block.size(), 10);
  EXPECT_EQ(block.at(0).question.second, 29);
  EXPECT_EQ(or_throw(block[0].rows[0]->counted()).segments.at(0).entries.at(0).delays_us.size(), 1 << 20);

  queue.drop_spilled();
  EXPECT_EQ(queue.take_dropped(), (SecondsByLaneIndex{{0, SlotRange{0, 30}}}));
  EXPECT_EQ(queue.spilled_bytes(), 0);
}

TEST(SettledQueue, WithNoFileItGivesUpTheOldest) {
  SettledQueue queue;
  for (Second second = 0; second < 10; ++second) queue.add(settled_in(second, wan_bit, 1 << 20), 1, 0);
  queue.trim(9);
  EXPECT_EQ(queue.take_dropped(), (SecondsByLaneIndex{{0, SlotRange{0, 7}}}));
}

TEST(Board, KeepsADraftWhoseEmptySegmentsHaveSettled) {
  for (const bool has_settled : {false, true}) {
    Finding draft = draft_with({.segment = Segment::wan, .entries = {{.from = "near"}}});
    draft.settled = has_settled ? match::all_segments & ~wan_bit : 0;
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
