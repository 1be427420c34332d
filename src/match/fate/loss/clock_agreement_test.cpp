// Two probes with clock sources, of which one or both are far from the collectors' time.
#include <gmock/gmock.h>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

void dispute(batch::Batch& batch) {
  batch.header.clock.axis_assumed = true;
  batch.header.clock.concord = batch::Concord::differs;
}
void confirm(batch::Batch& batch) { batch.header.clock.concord = batch::Concord::agrees; }

TEST(Sources, OneThatAloneDisputesTheCollectorsMakesNoLoss) {
  for (const bool both_dispute : {false, true}) {
    Lab lab;
    lab.tamper("ah", both_dispute ? dispute : confirm);
    lab.tamper("bh", dispute);
    lab.see("ah", 3s, {1});
    EXPECT_EQ(lab.flow().counts, (both_dispute ? Counts{.lost = 1} : Counts{.unknown = 1}));
  }
}

TEST(Sources, AtOddsGiveNoDelayButTimelyTrafficStillShowsLoss) {
  for (const bool both_dispute : {false, true}) {
    Lab lab;
    lab.add_background();
    lab.tamper("ah", both_dispute ? dispute : confirm);
    lab.tamper("bh", dispute);
    lab.see("ah", 3s, {1});
    EXPECT_EQ(lab.flow().counts, Counts{.lost = 1});
    Matcher matcher = lab.matcher();
    const Entry entry = Lab::judge(matcher, 3).segments.at(0).entries.at(0);
    EXPECT_EQ(entry.circumstances.at(entry.path.circumstances).delay_error.has_value(), both_dispute);
  }
}

TEST(Sources, OneThatIsSecondsOffMakesNoLossFromItsFirstSecondOn) {
  for (const Nanos off : {3s, 4s, 5s, 7s, -3s, -5s, -7s}) {
    Lab lab;
    for (uint64_t n = 0; n < 240; ++n) {
      lab.see("ah", n * 50ms, {n});
      lab.see("bh", n * 50ms + 20ms + off, {n});
      lab.see("bh", n * 50ms + off, {.id = 1000 + n, .backwards = true});
      lab.see("ah", n * 50ms + 20ms, {.id = 1000 + n, .backwards = true});
    }
    lab.blind("ah", -30s, 0s, Reason::not_capturing);
    lab.blind("bh", -30s, off, Reason::not_capturing);
    for (Second second = 0; second < 8; ++second) {
      const Sum sum = lab.sum(Segment::wan, {}, second, second + 1);
      EXPECT_EQ(sum.counts, Counts{.unknown = 20}) << off / 1s << " at " << second;
      EXPECT_THAT(sum.causes, testing::Not(testing::Contains(testing::Field(&Cause::reason, Reason::address_moved))));
    }
  }
}

TEST(Sources, AreNotDoubtedWherePacketsAreSecondsLateBothWays) {
  Lab lab;
  for (uint64_t n = 0; n < 240; ++n) {
    for (const bool backwards : {false, true})
      lab.cross(n * 50ms, 3s, {.id = 2 * n + backwards, .backwards = backwards});
  }
  EXPECT_EQ(lab.sum().counts, Counts{.lost = 240});
}

TEST(NoSource, AWriterThatIsSecondsLateMakesNoLossButAnOutageStands) {
  for (const std::optional<Nanos> late :
       {std::optional(3s), std::optional(7s), std::optional<std::chrono::seconds>()}) {
    Lab lab;
    lab.tamper("bh", [](batch::Batch& batch) { batch.header.clock.anchor.reset(); });
    for (uint64_t n = 0; n < 400; ++n) {
      lab.see("ah", n * 50ms, {n});
      if (late) lab.see("bh", n * 50ms + 20ms + *late, {n});
    }
    EXPECT_EQ(lab.sum(Segment::wan, {}, 7, 9).counts, (late ? Counts{.unknown = 40} : Counts{.lost = 40}));
  }
}

}  // namespace
}  // namespace sojourn::match::lab
