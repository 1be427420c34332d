#include <gtest/gtest.h>

#include "clock/lab_test.h"

namespace sojourn::clock {
namespace {

TEST(Excursions, TheTruthIsWithinTheBoundWhereAStepIsSoonTakenBack) {
  for (int seed = 0; seed < 480; ++seed) {
    Lab lab(seed);
    const auto spread = [&](double low, double high) { return std::exp(lab.uniform(std::log(low), std::log(high))); };
    const bool is_hop = seed / 4 % 2 == 0;
    const double size = spread(is_hop ? 200 : 2000, 100'000);
    const Lab::Tap stepping{
        .step_at = lab.uniform(-2e6, 2e6), .step = seed / 8 % 2 == 0 ? size : -size, .step_for = spread(1e5, 2e6)};
    const Lab::Tap other{.source = seed % 4 < 2 ? config::ClockSource::chrony : config::ClockSource::none};
    Lab::Tap far = seed % 2 == 0 ? other : stepping;
    far.site = is_hop ? 0 : 1;
    lab.add(seed % 2 == 0 ? stepping : other);
    lab.add(far);
    const double delay = is_hop ? 50 : spread(1000, 100'000);
    lab.link({0, 1, delay, 200, is_hop ? 15.0 : 200});
    lab.link({1, 0, delay, seed % 3 == 0 && size > 1000 ? 3.0 : 200, is_hop ? 15.0 : 200});
    lab.run();
    const Lab::Score score = lab.score(0, 1);
    EXPECT_EQ(score.outside_bound, 0) << seed;
    EXPECT_TRUE(score.variation_holds) << seed;
  }
}

TEST(Excursions, ABriefDetourIsNoneIfThePacketsComingBackAreLevel) {
  for (int seed = 0; seed < 20; ++seed) {
    Lab lab(seed);
    lab.add({.source = config::ClockSource::chrony});
    lab.add({.site = 1});
    lab.link({.from = 0, .to = 1, .delay = 10'000, .later_by = 30'000, .changes_at = 2e5, .changed_for = 4e5});
    lab.link({1, 0, 10'000});
    lab.run();
    EXPECT_LT(lab.score(0, 1).error, 10'400) << seed;
  }
}

}  // namespace
}  // namespace sojourn::clock
