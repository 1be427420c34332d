#include <gmock/gmock.h>

#include "batch/shedding.h"
#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

TEST(Shortfall, UnderAFixedRateARowSaysWhenSheddingLeftOutMoreThanItsShare) {
  constexpr uint64_t one_in = 4;
  constexpr uint64_t samples_per_slot = 500;
  for (const uint64_t unsampled : {0, 2000}) {
    Lab lab({"ah", "bh"}, one_in);
    for (uint64_t n = 0; n < 8 * samples_per_slot; ++n) lab.cross(n * 500us, 0ms, {.id = n});
    lab.tamper("ah", [=](batch::Batch& batch) {
      edit_slices(batch, [=](batch::Slice& slice) {
        batch::shed_to(slice, 1, 1);
        slice.evidence.traffic = {samples_per_slot * one_in + unsampled, 1'000'000};
      });
    });
    EXPECT_EQ(lab.sum().causes, std::vector(unsampled > 0 ? 1 : 0, Cause{Reason::over_budget, "ah"}));
  }
}

}  // namespace
}  // namespace sojourn::match::lab
