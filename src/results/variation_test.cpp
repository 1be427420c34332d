#include "results/variation.h"

#include <gmock/gmock.h>

#include "results/row_text.h"

namespace sojourn::results {
namespace {

/// Its samples never differ within a second.
Row sum_of(uint64_t samples, uint32_t one_in, double slowest_us) {
  Row row{.seconds = 2000, .one_in = one_in, .delivered = samples, .active_seconds = 1000};
  row.delay = {.count = samples, .min = 20'000, .error_bound = 50, .p99_range = Bounds{0, slowest_us + 50}};
  row.variation = {.p99_range = Bounds{0, 20}};
  return row;
}

double highest_ms(Row row) {
  widen_variation(row);
  return row.variation.value().p99_range.value().high / 1000;
}

TEST(Variation, LoneSamplesDoNotShowThatItIsLow) {
  EXPECT_GE(highest_ms(sum_of(1100, 16, 50'000)), 30);
  EXPECT_LT(highest_ms(sum_of(1100, 16, 21'000)), 2) << "a steady path";
  EXPECT_LT(highest_ms(sum_of(1100, 1, 50'000)), 1) << "no packet was missed";
  EXPECT_LT(highest_ms(sum_of(100'000, 16, 50'000)), 1) << "a busy path whose route changed";
}

TEST(Variation, NorDoesABusySpellShowItForTheThinTime) {
  Row row = sum_of(14'000, 16, 50'000);
  row.active_seconds = 560;
  row.availability = {.available = 1520};
  EXPECT_GE(highest_ms(row), 30);
}

TEST(Variation, TheTableGivesThatOfFewSamplesAsALowerBound) {
  for (const uint64_t samples : {1100, 100'000}) {
    std::string text;
    append_line(text, sum_of(samples, 16, 50'000), TextFormat::table);
    EXPECT_THAT(text, testing::HasSubstr(samples == 1100 ? " >=0.000 " : "  0.000  over"));
  }
}

}  // namespace
}  // namespace sojourn::results
