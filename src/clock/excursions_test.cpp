#include <gtest/gtest.h>

#include "clock/random_lane_test.h"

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

TEST(Excursions, ADipCountsThoughSomeOfItsPacketsMetAQueue) {
  for (int seed = 0; seed < 200; ++seed) {
    Lab lab(seed);
    lab.add({.step_at = 3e5, .step = 8000, .step_for = 3e5});
    lab.add({.site = 1, .source = config::ClockSource::chrony});
    lab.link({0, 1, 80'000, 100, 1200});
    lab.link({1, 0, 100, 2, 1200});
    lab.run();
    const Lab::Score score = lab.score(0, 1);
    EXPECT_EQ(score.outside_bound, 0) << seed;
    EXPECT_TRUE(score.variation_holds) << seed;
  }
}

void expect_bounds_hold(std::initializer_list<int> seeds) {
  for (const int seed : seeds) {
    for (const Lab::Score& score : score_random_lane(seed)) {
      EXPECT_GT(score.timed, 0) << seed;
      EXPECT_EQ(score.outside_bound, 0) << seed;
    }
  }
}

TEST(Excursions, ABriefRunBothWaysCountsThoughTheHopToASourceHasNoPacketInIt) { expect_bounds_hold({19399, 6919}); }

TEST(Excursions, OnePacketOfAnotherLegThatMovedAsFarBearsARunOut) { expect_bounds_hold({26459, 24024, 23434, 914}); }

TEST(Excursions, OneThatShowsOnlyAsAContradictionWidensTheBoundByAllOfIt) { expect_bounds_hold({31899, 27089}); }

void expect_only_second_truths_to_escape(int seed) {
  for (const Lab::Score& score : score_random_lane(seed))
    EXPECT_TRUE((score.outside_bound == 0 && score.variation_holds) || score.has_second_truth) << seed;
}

TEST(Excursions, AContradictionWidensTheVariationsBoundToo) {
  for (const int seed : {1002994, 1003279, 1016763}) expect_only_second_truths_to_escape(seed);
}

TEST(Excursions, AStepAndBackThatOnePacketProvesWidensTheBounds) {
  for (const int seed : {1000324, 1004209, 1011024, 1023209, 1032599, 1034394, 1035594, 1038429})
    expect_only_second_truths_to_escape(seed);
}

TEST(SecondTruths, ExplainEachEscapeOfTheseRandomLanes) {
  for (int seed = 1'009'000; seed < 1'010'200; ++seed) expect_only_second_truths_to_escape(seed);
  const Lab::Score far_out = score_random_lane(1009094)[0];
  EXPECT_TRUE(far_out.outside_bound > 0 && far_out.has_second_truth);
}

TEST(SecondTruths, OneFastPacketFromASiteWithNoSourceIsAShorterRouteUnderAnotherOffset) {
  for (const int seed : {2002169, 2006744}) expect_only_second_truths_to_escape(seed);
}

// The limits that docs/clocks.md lists. In each, a clock that moves and a steady one give the same stamps, and the
// bound is right for the steady one.

/// `there` leads from a tap that has a source, and sees only within `sees`, to `free`.
void run_with(Lab& lab, Span sees, const Lab::Tap& free, const Lab::Link& there, const Lab::Link& back) {
  lab.add({.source = config::ClockSource::chrony, .axis_error = 0, .sees = sees});
  lab.add(free);
  lab.link(there);
  lab.link(back);
  lab.run();
}

/// In how many seeds the two have the same stamps, and the clock that moved puts a delay outside its bound.
int count_second_truths(int seeds, const auto& moving, const auto& steady) {
  int found = 0;
  for (int seed = 0; seed < seeds; ++seed) {
    Lab moved(seed);
    Lab waited(seed);
    moving(moved);
    steady(waited);
    if (moved.stamps() != waited.stamps()) continue;
    EXPECT_EQ(waited.score(0, 1).outside_bound, 0) << seed;
    found += moved.score(0, 1).outside_bound > 0 ? 1 : 0;
  }
  return found;
}

constexpr Span always{-unbounded, unbounded};

TEST(SecondTruths, AStepAndBackAroundASlowPacketOrTwoIsAQueue) {
  const auto with = [](double step, double wait) {
    return [=](Lab& lab) {
      run_with(lab, always, {.step_at = 4e5, .step = step, .step_for = 1e5},
               {.to = 1,
                .delay = 50,
                .per_second = 10,
                .mean_queue = 5,
                .later_by = wait,
                .changes_at = 4e5,
                .changed_for = 1e5},
               {1, 0, 50, 10, 5});
    };
  };
  EXPECT_GT(count_second_truths(40, with(2000, 0), with(0, 2000)), 0);
}

TEST(SecondTruths, AStepAndBackAroundOneFastPacketIsAShorterRoute) {
  const auto with = [](double step, double detour) {
    return [=](Lab& lab) {
      run_with(lab, always, {.site = 1, .step_at = 4.1e5, .step = step, .step_for = 1e5},
               {.to = 1, .delay = 10'000, .per_second = 10, .later_by = detour, .changes_at = 4e5, .changed_for = 1e5},
               {1, 0, 100, 10});
    };
  };
  EXPECT_GT(count_second_truths(40, with(-3000, 0), with(0, -3000)), 0);
}

TEST(SecondTruths, ABriefStepAndBackThatOnlyOneDirectionOfTheWanShowsIsAnotherCarrier) {
  const auto with = [](double step, double detour) {
    return [=](Lab& lab) {
      lab.add({.source = config::ClockSource::chrony, .axis_error = 0});
      lab.add({.site = 1, .position = config::Position::edge, .step_at = 4.1e5, .step = step, .step_for = 6e4});
      lab.add({.site = 1, .source = config::ClockSource::chrony});
      lab.link(
          {.to = 1, .delay = 10'000, .per_second = 200, .later_by = detour, .changes_at = 4e5, .changed_for = 6e4});
      lab.both_ways({1, 2, 50, 10, 5});
      lab.run();
    };
  };
  for (const double size : {-5000, 5000}) EXPECT_GT(count_second_truths(40, with(size, 0), with(0, size)), 0) << size;
}

TEST(SecondTruths, AStepAndBackWithinTheJitterIsAQueueThatChangesSides) {
  const auto with = [](double step, double wait) {
    return [=](Lab& lab) {
      run_with(lab, always, {.site = 1, .step_at = 4e5, .step = step, .step_for = 2e5},
               {.to = 1, .delay = 20, .per_second = 50, .later_by = wait, .changes_at = 4e5, .changed_for = 2e5},
               {.from = 1,
                .delay = 40'000,
                .per_second = 50,
                .later_by = -wait,
                .changes_at = 4e5,
                .changed_for = 2e5,
                .keeps_arrivals = true});
    };
  };
  EXPECT_GT(count_second_truths(40, with(250, 0), with(0, 250)), 0);
}

TEST(SecondTruths, ALastingStepWithinTheJitterIsAChangeOfBothRoutes) {
  const auto with = [](double step, double longer) {
    return [=](Lab& lab) {
      run_with(lab, always, {.site = 1, .step_at = 8e5, .step = step},
               {.to = 1, .delay = 20, .per_second = 50, .later_by = longer, .changes_at = 8e5},
               {.from = 1,
                .delay = 40'000,
                .per_second = 50,
                .later_by = -longer,
                .changes_at = 8e5,
                .keeps_arrivals = true});
    };
  };
  EXPECT_GT(count_second_truths(200, with(300, 0), with(0, 300)), 0);
}

TEST(SecondTruths, ASmallSlewAsAHopsTrafficEndsIsAQueue) {
  constexpr double end = 5e5;
  constexpr double caught = 1800;
  const auto with = [](double slewed, double wait) {
    return [=](Lab& lab) {
      run_with(lab, {-unbounded, end}, {.step_at = end - caught + 50, .slew = slewed / caught, .slew_for = caught},
               {.to = 1,
                .delay = 50,
                .per_second = 500,
                .queued_share = 0,
                .later_by = wait,
                .changes_at = end - caught,
                .changes_over = caught},
               {1, 0, 50, 100, 10});
    };
  };
  EXPECT_GT(count_second_truths(40, with(150, 0), with(0, 150)), 0);
}

}  // namespace
}  // namespace sojourn::clock
