#include <gtest/gtest.h>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

TEST(ProvisionalLegs, EachSecondOfIdenticalPacketsHasARowWhileLaterOnesAreAwaited) {
  for (const bool by_the_hub : {false, true}) {
    Lab lab({"ah", "hh", "bh"});
    for (int tick = 0; tick < 80; ++tick) {
      const Nanos time = tick * 100ms + tick * tick % 37 * 1ms;
      lab.see("ah", time, {});
      if (by_the_hub) lab.see("hh", time + 5ms, {});
      if (by_the_hub) lab.see("hh", time + 6ms, {.hop_limit = 63});
      lab.see("bh", time + 10ms, {.hop_limit = 63});
    }
    Matcher matcher(lab.network);
    for (const batch::Batch& batch : lab.batches()) {
      if (batch.header.slot < first_slot_of(start + 7)) matcher.add(batch);
    }
    for (Second second = 0; second < 6; ++second) {
      const Verdict verdict = Lab::judge(matcher, second, Segment::leg);
      const std::vector<Entry>& entries = verdict.segments.at(0).entries;
      EXPECT_EQ(std::ranges::count(entries, "ah", &Entry::from), 1) << by_the_hub << " " << second;
    }
  }
}

}  // namespace
}  // namespace sojourn::match::lab
