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

}  // namespace
}  // namespace sojourn::match::lab
