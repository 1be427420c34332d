#include "probe/seal/notice_pad.h"

#include <gtest/gtest.h>

#include "batch/tunnel_user.h"
#include "batch/uncleared.h"

namespace sojourn::probe {
namespace {

batch::Header sealed(NoticePad& pad, Slot slot, size_t budget_bytes = SIZE_MAX) {
  batch::Header header{.slot = slot};
  pad.write(header, budget_bytes, start_of(slot));
  return header;
}

/// The end of the latest doubt that the batches of `slots` carry.
Slot doubted_until(NoticePad& pad, SlotRange slots) {
  Slot until = 0;
  for (Slot slot = slots.begin; slot < slots.end; ++slot) {
    for (const batch::Notice& notice : sealed(pad, slot).notices) until = std::max(until, notice.slots.end);
  }
  return until;
}

TEST(NoticePad, DoubtsItsSourceUntilItIsInTouchAndTheNoticeHasEnded) {
  NoticePad pad;
  pad.add({{92, 108}}, 100);
  sealed(pad, 100);
  EXPECT_FALSE(pad.doubts_source());
  pad.add({{92, 108}, batch::Notice::Kind::wrong_source}, 101);
  doubted_until(pad, {101, 200});
  EXPECT_TRUE(pad.doubts_source());
  pad.observe({start_of(200), start_of(200), start_of(200)});
  sealed(pad, 200);
  EXPECT_FALSE(pad.doubts_source());
}

TEST(NoticePad, KeepsAProbationUntilItIsCleared) {
  NoticePad pad;
  pad.add({{96, 104}, batch::Notice::Kind::seems_to_miss, batch::uncleared_trait}, 100);
  const Slot doubted = doubted_until(pad, {100, 10'000});
  EXPECT_GE(doubted, 10'000);
  pad.add({{9990, 9994}, batch::Notice::Kind::host_elsewhere, 0, batch::clearance_mark}, 10'000);
  const std::vector<batch::Notice> notices = sealed(pad, 10'000).notices;
  ASSERT_EQ(notices.size(), 1);
  EXPECT_TRUE(batch::is_a_clearance(notices[0]));
  EXPECT_GE(notices[0].slots.end, doubted);
  EXPECT_EQ(doubted_until(pad, {10'001, 11'000}), notices[0].slots.end);
}

TEST(NoticePad, TunnelsThatAreClearedCrowdOutNoDoubt) {
  NoticePad pad;
  const batch::Notice doubt{{92, 200}, batch::Notice::Kind::lacks_flows, 7};
  pad.add(doubt, 100);
  for (uint32_t ends = 1; ends <= 1000; ++ends)
    pad.add(batch::TunnelUser{batch::TunnelUser::name_of(ends, 1), 40}.notice({100, 340}), 101);
  for (Slot slot = 101; slot < 200; slot += slots_per_second) EXPECT_EQ(sealed(pad, slot, 0).notices.at(0), doubt);
}

TEST(NoticePad, WritesANoticeAtOnceAndThenOnceASecondUntilItEnds) {
  NoticePad pad;
  const batch::Notice notice{{92, 108}};
  pad.add(notice, 100);
  std::vector<Slot> written_in;
  for (Slot slot = 100; slot < 120; ++slot) {
    if (sealed(pad, slot).notices == std::vector{notice}) written_in.push_back(slot);
  }
  EXPECT_EQ(written_in, (std::vector<Slot>{100, 104}));
}

TEST(NoticePad, DoubtsALastingFaultForAsLongAgainUpToAMinute) {
  for (const Slot lasted : {80, 1000}) {
    NoticePad pad;
    for (Slot slot = 0; slot <= lasted; slot += slots_per_second) {
      pad.add({{slot - 8, slot + 4}}, slot);
      EXPECT_EQ(sealed(pad, slot).notices.size(), 1U);
    }
    EXPECT_EQ(doubted_until(pad, {lasted + 1, lasted + 500}), lasted + std::min<Slot>(lasted, 240));
  }
}

TEST(NoticePad, ASmallBatchTakesTheWidestNoticeFirstAndTheOthersInTurn) {
  NoticePad pad;
  for (const uint32_t trait : {7, 8, 9, 0}) pad.add({{0, 20}, batch::Notice::Kind::lacks_flows, trait}, 10);
  std::vector<uint32_t> traits;
  for (const Slot slot : {10, 11}) {
    for (const batch::Notice& notice : sealed(pad, slot, 100).notices) traits.push_back(notice.trait);
  }
  EXPECT_EQ(traits, (std::vector<uint32_t>{0, 7, 8, 9}));
}

TEST(NoticePad, ABatchIsOutOfTouchUnlessACollectorHasJustBeenHeardInItsTime) {
  NoticePad pad;
  EXPECT_TRUE(sealed(pad, 100).out_of_touch);
  pad.observe({start_of(100), start_of(100), start_of(100)});
  EXPECT_FALSE(sealed(pad, 104).out_of_touch);
  EXPECT_TRUE(sealed(pad, 108).out_of_touch);
  pad.observe({start_of(108), start_of(108) + 1h, start_of(108)});
  EXPECT_TRUE(sealed(pad, 109).out_of_touch);
}

TEST(NoticePad, AProbeThatCatchesUpOnSecondsOfTrafficIsOutOfTouchUntilItHas) {
  for (const bool has_frames : {false, true}) {
    NoticePad pad;
    for (Slot slot = 100; slot < 140; ++slot) {
      const Nanos now = start_of(slot >= 110 && slot < 122 ? 122 : slot + 1);
      pad.observe({now, now, now});
      batch::Header header{.slot = slot};
      header.frames = has_frames ? 1 : 0;
      pad.write(header, 1000, now);
      EXPECT_EQ(header.out_of_touch, has_frames && slot >= 115 && slot < 122) << slot;
    }
  }
}

}  // namespace
}  // namespace sojourn::probe
