#include <gmock/gmock.h>

#include <functional>

#include "clock/lab_test.h"

namespace sojourn::clock {
namespace {

using config::ClockSource;
using config::Position;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

constexpr int seeds = 20;
constexpr Lab::Tap free_running{};
constexpr Lab::Tap disciplined{.source = ClockSource::chrony, .axis_error = 1000};

Lab::Tap declared(double error, double lie = 0) {
  return {.source = ClockSource::declared, .claimed_error = error, .lie = lie};
}

/// Checks that the truth is within the bounds for every seed, and returns the score with the median error.
Lab::Score typical(Node from, Node to, const std::function<void(Lab&)>& build, double least_timed = 1) {
  std::vector<Lab::Score> scores;
  for (int seed = 0; seed < seeds; ++seed) {
    Lab lab(seed);
    build(lab);
    const Lab::Score& score = scores.emplace_back(lab.score(from, to));
    EXPECT_EQ(score.outside_bound, 0) << "seed " << seed << ": missed by " << score.worst_miss << ", bound "
                                      << score.error;
    EXPECT_TRUE(score.variation_holds) << "seed " << seed;
    EXPECT_GE(score.timed, least_timed * score.packets) << "seed " << seed;
    EXPECT_EQ(score.bound.blame.empty(), score.error <= 200) << "seed " << seed;
  }
  std::ranges::sort(scores, {}, &Lab::Score::error);
  return scores[seeds / 2];
}

/// Each site has an anchored hand-off, an edge one hop from it, and a second hand-off one hop from the edge.
struct TwoSites {
  enum Taps : Node { anchor_a, edge_a, far_a, anchor_b, edge_b, far_b };

  double hop = 50;
  double hops_per_second = 1000;
  double round_trip = 20'000;
  double declared_hop = 0;
  bool all_anchored = false;
  bool software_stamps = false;
  bool as_hop_samples = false;
  bool one_way = false;
  Slot slots_before = 8;
  Slot slots_after = 9;

  void operator()(Lab& lab) const {
    for (const config::SiteId site : {1, 2}) {
      const auto add = [&](Lab::Tap tap, Position position) {
        tap.site = site;
        tap.position = position;
        tap.software_stamps = software_stamps;
        return lab.add(tap);
      };
      const Node anchor = add(disciplined, Position::handoff);
      const Node edge = add(all_anchored ? disciplined : free_running, Position::edge);
      const Node far = add(all_anchored ? disciplined : free_running, Position::handoff);
      for (const Node handoff : {anchor, far}) {
        const Lab::Link inward{handoff, edge, hop, hops_per_second, 20, 0.5, as_hop_samples};
        const Lab::Link outward{edge, handoff, hop, hops_per_second, 20, 0.5, as_hop_samples};
        if (!one_way || site == 1) lab.link(outward);
        if (!one_way || site == 2) lab.link(inward);
        lab.declare_min_delay(edge, handoff, declared_hop);
        lab.declare_min_delay(handoff, edge, declared_hop);
      }
    }
    for (const auto& [a, b] : {std::pair(anchor_a, anchor_b), std::pair(edge_a, edge_b), std::pair(far_a, far_b)}) {
      const Lab::Link wan{a, b, round_trip / 2, 200};
      one_way ? lab.link(wan) : lab.both_ways(wan);
    }
    lab.run(slots_before, slots_after);
  }

  [[nodiscard]] Lab::Score edges() const { return typical(edge_a, edge_b, *this); }
  [[nodiscard]] Lab::Score two_hops() const { return typical(far_a, far_b, *this); }
};

/// Two probes, 0 and 1, and a WAN between them.
struct OnePath {
  Lab::Tap a = free_running;
  Lab::Tap b = free_running;
  double forward = 10'000;
  double back = 10'000;  ///< 0 for no traffic.
  double per_second = 1000;
  double declared_under = 0;  ///< If not 0, both minimum delays are declared this far below the truth.

  void operator()(Lab& lab) const {
    Lab::Tap far = b;
    far.site = 1;
    lab.add(a);
    lab.add(far);
    lab.link({0, 1, forward, per_second});
    if (back > 0) lab.link({1, 0, back, per_second});
    if (declared_under != 0) {
      lab.declare_min_delay(0, 1, forward - declared_under);
      lab.declare_min_delay(1, 0, back - declared_under);
    }
    lab.run();
  }

  [[nodiscard]] Lab::Score score(double least_timed = 1) const { return typical(0, 1, *this, least_timed); }
};

TEST(AnchoredSites, TwoAnchorsGiveTheSumOfTheirErrors) {
  const Lab::Score score = typical(TwoSites::anchor_a, TwoSites::anchor_b, TwoSites{});
  EXPECT_DOUBLE_EQ(score.error, 11.5);
  EXPECT_EQ(score.bound.basis, Basis::anchor);
}

TEST(AnchoredSites, EachHopAddsItsDelayAtAnyRate) {
  for (const double rate : {100, 1000}) {
    const TwoSites sites{.hops_per_second = rate};
    EXPECT_NEAR(sites.edges().error, 118, 5) << rate;
    EXPECT_NEAR(sites.two_hops().error, 222, 8) << rate;
  }
  // A thin one adds the slew that its gaps can hide: see Slews.OneThatPassesForDriftHidesInNoGapOfAThinHop.
  EXPECT_NEAR(TwoSites{.hops_per_second = 10}.edges().error, 154, 5);
  EXPECT_NEAR(TwoSites{.hops_per_second = 10}.two_hops().error, 294, 8);
}

TEST(AnchoredSites, AFloodOfEvidenceDoesNotBeatTheHop) {
  Lab lab(1);
  TwoSites{.hops_per_second = 25'000}(lab);
  const Lab::Score score = lab.score(TwoSites::edge_a, TwoSites::edge_b);
  EXPECT_EQ(score.outside_bound, 0);
  EXPECT_NEAR(score.error, 116, 4);
  EXPECT_NEAR(lab.score(TwoSites::far_a, TwoSites::far_b).error, 218, 6);
}

TEST(AnchoredSites, ALongerWindowHelpsOnlyASparseHop) {
  const auto error = [](double rate, Slot slots) {
    return TwoSites{.hops_per_second = rate, .slots_before = slots, .slots_after = slots}.edges().error;
  };
  for (const auto& [slots, expected] : {std::pair(2, 160), {6, 172}, {18, 157}})
    EXPECT_NEAR(error(10, slots), expected, 6) << slots;
  EXPECT_GT(error(1, 2), error(1, 6));
  EXPECT_GT(error(1, 6), error(1, 18));
  EXPECT_LT(error(1, 18), 570);
}

TEST(FreeSite, AThinHopAddsLittleToTheBoundOfALongPath) {
  for (const double slew : {0.0, 500e-6, -500e-6}) {
    const auto build = [&](Lab& lab) {
      lab.add({.position = Position::edge, .step_at = 2e5, .slew = slew, .slew_for = 4e5});
      lab.add(free_running);
      lab.add({.site = 1, .source = ClockSource::declared});
      lab.both_ways({.from = 0, .to = 1, .delay = 50, .per_second = 15, .mean_queue = 5});
      lab.both_ways({.from = 1, .to = 2, .delay = 40'000, .per_second = 100, .mean_queue = 30});
      lab.link({.from = 0, .to = 2, .delay = 40'050, .per_second = 100, .mean_queue = 30});
      lab.run();
    };
    // A slew may leave so thin a hop no limits, and then nothing is timed.
    EXPECT_LT(typical(0, 2, build, slew == 0 ? 1 : 0).error, 41'000) << slew;
  }
}

/// The whole site's clock steps and comes back between the ends of the second. Nearly all of the WAN's round trip is
/// one way, which leaves the bound no room.
Lab::Score out_and_back_beside_a_thin_hop(int seed) {
  Lab lab(seed);
  Lab::Tap tap{.axis_error = 0, .step_at = 3e5, .step = seed % 2 == 0 ? 1500.0 : -1500.0, .step_for = 4e5};
  lab.add(tap);
  tap.position = Position::edge;
  lab.add(tap);
  lab.add({.site = 1, .source = ClockSource::declared});
  lab.both_ways({0, 1, 50, 15, 5});
  lab.link({0, 2, 100, 10, 500});
  lab.link({2, 0, 80'000, 10, 500});
  lab.run();
  return lab.score(0, 2);
}

TEST(FreeSite, ALongPathsBoundHeedsPacketsBetweenTheEndsOfTheSecond) {
  int escapes = 0;
  for (int seed = 0; seed < 200; ++seed) escapes += out_and_back_beside_a_thin_hop(seed).outside_bound > 0 ? 1 : 0;
  // By the two ends alone, 22 escape.
  EXPECT_EQ(escapes, 0);
}

TEST(AnchoredSites, HopsOf90PassAndHopsOf100DoNot) {
  for (const double hop : {5, 90, 100}) EXPECT_NEAR(TwoSites{.hop = hop}.edges().error, 2 * hop + 16, 3.5) << hop;
}

TEST(AnchoredSites, LongHopsAreBlamed) {
  EXPECT_NEAR(TwoSites{.hop = 200}.edges().error, 430, 20);
  EXPECT_THAT(TwoSites{.hop = 200}.edges().bound.blame, AllOf(HasSubstr("p1 has no clock source, and its hops to p0"),
                                                              HasSubstr("p4"), HasSubstr("minimum delays")));
}

TEST(AnchoredSites, ALooseLenderIsBlamedAndNotTheShortHopToIt) {
  Lab lab(1);
  const Node near = lab.add({.site = 1, .source = config::ClockSource::chrony});
  const Node lender = lab.add({.site = 2, .source = config::ClockSource::chrony, .claimed_error = 300});
  const Node edge = lab.add({.site = 2, .position = Position::edge});
  lab.both_ways({lender, edge, 50, 1000, 20, 0.5});
  lab.both_ways({near, edge, 10'000, 200});
  lab.run();
  EXPECT_THAT(lab.score(near, edge).bound.blame, AllOf(HasSubstr("source of p1"), Not(HasSubstr("p2"))));
}

TEST(AnchoredSites, DeclaredHopDelaysOrMoreAnchorsMendLongHops) {
  const Lab::Score score = TwoSites{.hop = 200, .declared_hop = 150}.edges();
  EXPECT_NEAR(score.error, 116, 4);
  EXPECT_EQ(score.bound.basis, Basis::declared);
  EXPECT_DOUBLE_EQ((TwoSites{.hop = 200, .all_anchored = true}.edges().error), 11.5);
}

TEST(AnchoredSites, TheRoundTripDoesNotMatter) { EXPECT_NEAR(TwoSites{.round_trip = 600'000}.edges().error, 117, 4); }

TEST(AnchoredSites, HopSamplesServeAQuietLane) {
  EXPECT_NEAR((TwoSites{.hops_per_second = 16, .as_hop_samples = true}.edges().error), 142, 5);
}

TEST(AnchoredSites, AWindowThatEndsEarlyCostsLittle) {
  EXPECT_LT(
      (TwoSites{.hops_per_second = 16, .as_hop_samples = true, .slots_before = 1, .slots_after = 1}.edges().error),
      155);
}

TEST(AnchoredSites, OnePacketASecondStillGivesABound) { EXPECT_LT(TwoSites{.hops_per_second = 1}.edges().error, 750); }

TEST(AnchoredSites, StalledSoftwareStampsAreOutvoted) {
  for (const double rate : {30, 100, 1000}) {
    const TwoSites sites{.hops_per_second = rate, .software_stamps = true};
    EXPECT_LT(sites.edges().error, 230) << rate;
    EXPECT_DOUBLE_EQ(typical(TwoSites::anchor_a, TwoSites::anchor_b, sites).error, 31.5);
  }
}

TEST(AnchoredSites, SparseStalledStampsAreDegradedButTrue) {
  const Lab::Score score = TwoSites{.hops_per_second = 10, .software_stamps = true}.edges();
  EXPECT_GT(score.error, 200);
  EXPECT_LT(score.error, 400);
}

TEST(NoAnchors, TheBoundIsHalfTheRoundTrip) {
  for (const double way : {1000, 10'000, 300'000}) {
    const Lab::Score score = OnePath{.forward = way, .back = way}.score();
    EXPECT_GE(score.error, way);
    EXPECT_LT(score.error, way * 1.0005 + 120);
    EXPECT_LT(score.bound.variation_error, 310us);
    EXPECT_EQ(score.bound.basis, Basis::traffic);
    EXPECT_THAT(score.bound.blame, AllOf(HasSubstr("p0 has no clock source"), HasSubstr("p1 has no clock source")));
  }
}

TEST(NoAnchors, SymmetryIsNotAssumed) {
  const Lab::Score score = OnePath{.forward = 11'500, .back = 8500}.score();
  EXPECT_NEAR(score.worst_miss, 1500, 120);
  EXPECT_NEAR(score.error, 10'050, 60);
}

TEST(NoAnchors, DeclaredMinimumDelaysNeedNoSource) {
  const Lab::Score score = OnePath{.forward = 11'500, .back = 8500, .declared_under = 100}.score();
  EXPECT_LT(score.error, 200);
  EXPECT_EQ(score.bound.basis, Basis::declared);
}

TEST(NoAnchors, AHopWithinASiteIsTightThoughTrueTimeIsUnknown) {
  EXPECT_LT((OnePath{.forward = 50, .back = 50}.score().error), 75);
}

TEST(NoAnchors, AHandfulOfPacketsGivesAFiniteBound) { EXPECT_LT(OnePath{.per_second = 1.5}.score().error, 11'000); }

TEST(NoAnchors, AFalseMinimumDelayIsDroppedAndNamed) {
  const Lab::Score score = OnePath{.declared_under = -500}.score();
  EXPECT_GT(score.error, 10'000);
  EXPECT_THAT(score.bound.blame, HasSubstr("minimum delays declared"));
}

TEST(OneWayTraffic, AnchorsNeedNoTraffic) {
  EXPECT_DOUBLE_EQ((OnePath{.a = disciplined, .b = disciplined, .back = 0}.score().error), 11.5);
}

TEST(OneWayTraffic, AnUnanchoredEndLeavesOnlyVariation) {
  for (const OnePath& path :
       {OnePath{.a = disciplined, .back = 0}, OnePath{.b = disciplined, .back = 0}, OnePath{.back = 0}}) {
    const Lab::Score score = path.score();
    EXPECT_FALSE(score.bound.delay_error);
    EXPECT_GT(score.timed, 800);
    EXPECT_LT(score.bound.variation_error, 310us);
  }
  EXPECT_THAT(TwoSites{.one_way = true}.edges().bound.blame,
              HasSubstr("too little traffic runs both ways between it and p0"));
}

TEST(DeclaredClocks, ErrorsThatSumTo180AreNeverDegraded) {
  for (const double way : {1, 50, 300'000, 1'900'000}) {
    EXPECT_DOUBLE_EQ((OnePath{.a = declared(170), .b = declared(10), .forward = way, .back = way}.score().error),
                     181.5);
  }
}

TEST(DeclaredClocks, OnlyTheLooseOneIsBlamed) {
  EXPECT_THAT((OnePath{.a = declared(25), .b = declared(500)}.score().bound.blame),
              AllOf(HasSubstr("p1 declares an error of 500 µs"), Not(HasSubstr("p0"))));
}

TEST(LooseSources, TrafficTightensThem) {
  const Lab::Tap over_the_wan{.source = ClockSource::chrony, .claimed_error = 8000, .lie = 3000};
  EXPECT_LT((OnePath{.a = disciplined, .b = over_the_wan, .forward = 50, .back = 50}.score().error), 80);
  const Lab::Score far = OnePath{.a = disciplined, .b = over_the_wan, .forward = 50'000, .back = 50'000}.score();
  EXPECT_LT(far.error, 8120);
  EXPECT_LT(far.bound.variation_error, 200us);
  EXPECT_THAT(far.bound.blame, HasSubstr("the clock source of p1 is good to only"));
}

TEST(FalseSources, NegativeDelaysDisproveThem) {
  for (const Lab::Tap& honest : {disciplined, declared(0)}) {
    Lab::Tap liar = honest;
    liar.lie = 2000;
    const Lab::Score score = OnePath{.a = liar, .b = honest, .forward = 1000, .back = 1000}.score();
    EXPECT_NEAR(score.error, 1040, 40);
    EXPECT_THAT(score.bound.blame, HasSubstr("the clock source or max_error_us of p0, p1"));
  }
}

TEST(FalseSources, OneWayTrafficDisprovesThemToo) {
  EXPECT_FALSE((OnePath{.a = declared(25, 15'000), .b = declared(25), .back = 0}.score().bound.delay_error));
}

// The stated limit of the method: nothing in the traffic can show an error that is less than the delay.
TEST(FalseSources, AnErrorBelowTheDelayGoesUnseen) {
  Lab lab(1);
  OnePath{.a = declared(5, 2000), .b = declared(5)}(lab);
  EXPECT_EQ(lab.score(0, 1).outside_bound, lab.score(0, 1).packets);
}

TEST(FalseSources, MinimumDelaysExposeThem) {
  EXPECT_GT((OnePath{.a = declared(0, 2000), .b = declared(0), .declared_under = 500}.score().error), 10'000);
}

TEST(FalseSources, ASecondSourceAtTheSiteExposesThem) {
  const auto build = [](Lab& lab) {
    OnePath path{.a = declared(0, 2000), .b = declared(0)};
    Lab::Tap edge = declared(0);
    edge.position = Position::edge;
    path.b.site = 1;
    for (const Lab::Tap& tap : {path.a, path.b, edge}) lab.add(tap);
    lab.both_ways({0, 1, 10'000});
    lab.both_ways({0, 2, 50, 32, 20, 0.5, true});
    lab.run();
  };
  const Lab::Score score = typical(0, 1, build);
  EXPECT_GT(score.error, 10'000);
  EXPECT_THAT(score.bound.blame, HasSubstr("of p0, p2"));
}

TEST(FalseSources, TwoThatAgreeOutvoteOne) {
  const auto build = [](Lab& lab) {
    for (const double lie : {2000, 0, 0}) lab.add(declared(0, lie));
    for (const Node honest : {1, 2}) lab.both_ways({0, honest, 50, 1000, 20, 0.5});
    lab.both_ways({1, 2, 10'000});
    lab.run();
  };
  EXPECT_DOUBLE_EQ(typical(1, 2, build).error, 1.5);
  EXPECT_LT(typical(0, 1, build).error, 60);
}

TEST(WrongPairing, OneDoesNotMoveTheBound) {
  for (const Lab::Tap& tap : {declared(25), free_running}) {
    const OnePath path{.a = tap, .b = tap, .forward = 200'000, .back = 200'000};
    const auto mispaired = [&](Lab& lab) {
      path(lab);
      lab.mispair(1);
      lab.solve();
    };
    EXPECT_NEAR(typical(0, 1, mispaired).error, path.score().error, tap.source == ClockSource::none ? 100 : 0);
  }
}

TEST(Steps, NoDelayIsTakenAcrossOneThatTheProbeNoticed) {
  for (const double at : {-1.2e6, 0.3e6, 1.6e6}) {
    const Lab::Tap stepping{.step_at = at, .step = 15'000, .step_noticed = true};
    EXPECT_LT((OnePath{.a = stepping}.score(0.2).error), 10'300) << at;
    EXPECT_LT((OnePath{.b = stepping}.score(0.2).error), 10'300) << at;
  }
}

TEST(Steps, OneThatOnlyTheTrafficShowsWidensItsOwnSecond) {
  for (const double step : {-60'000, -15'000, 2000, 15'000, 60'000}) {
    for (const double at : {-1.2e6, 0.5e6, 2e6}) {
      SCOPED_TRACE(testing::Message() << "step " << step << " at " << at);
      const Lab::Tap stepping{.step_at = at, .step = step};
      const double widening = at == 0.5e6 ? std::abs(step) / 2 : 0;
      for (const OnePath& path :
           {OnePath{.a = stepping}, OnePath{.b = stepping}, OnePath{.a = disciplined, .b = stepping}}) {
        EXPECT_NEAR(path.score().error, 10'200 + widening, 200);
      }
    }
  }
}

TEST(Steps, TheTruthIsWithinTheBoundWhereverOneFalls) {
  for (int seed = 0; seed < 400; ++seed) {
    Lab lab(seed);
    const Lab::Tap stepping{.step_at = lab.uniform(-2.3e6, 3.5e6), .step = lab.uniform(-60'000, 60'000)};
    const Lab::Tap other = seed % 4 < 2 ? disciplined : free_running;
    OnePath{.a = seed % 2 == 0 ? stepping : other, .b = seed % 2 == 0 ? other : stepping, .per_second = 300}(lab);
    const Lab::Score score = lab.score(0, 1);
    EXPECT_EQ(score.outside_bound, 0) << "seed " << seed << " at " << stepping.step_at << " by " << stepping.step;
    EXPECT_TRUE(score.variation_holds) << "seed " << seed << " at " << stepping.step_at << " by " << stepping.step;
  }
}

TEST(Steps, OneDirectionAloneShowsALargeOne) {
  for (int seed = 0; seed < 400; ++seed) {
    Lab lab(seed);
    const double size = std::exp(lab.uniform(std::log(5000), std::log(300'000)));
    const Lab::Tap stepping{.step_at = lab.uniform(-1e6, 2e6), .step = seed % 8 < 4 ? size : -size};
    const Lab::Tap other = seed % 4 < 2 ? disciplined : free_running;
    lab.add(seed % 2 == 0 ? stepping : other);
    lab.add(seed % 2 == 0 ? other : stepping);
    lab.link({0, 1, 50, 200});
    lab.link({1, 0, 50, lab.uniform(0.01, 3)});
    lab.run();
    const Lab::Score score = lab.score(0, 1);
    EXPECT_EQ(score.outside_bound, 0) << "seed " << seed << " at " << stepping.step_at << " by " << stepping.step;
    EXPECT_TRUE(score.variation_holds) << "seed " << seed << " at " << stepping.step_at << " by " << stepping.step;
  }
}

TEST(Steps, AWholeSitesShowsInAPacketThatWasUnderWay) {
  int straddled = 0;
  for (int seed = 0; seed < 200; ++seed) {
    Lab lab(seed);
    const Lab::Tap stepping{.axis_error = 0, .step_at = lab.uniform(1e5, 9e5), .step = seed % 2 == 0 ? 2000.0 : -2000};
    lab.add(stepping);
    lab.add(stepping);
    lab.both_ways({0, 1, 50, 2000, 20, 0.5});
    lab.run(2, 2);
    const Lab::Score score = lab.score(0, 1);
    straddled += score.worst_miss > 1000 ? 1 : 0;
    EXPECT_EQ(score.outside_bound, 0) << seed;
    EXPECT_TRUE(score.variation_holds) << seed;
  }
  EXPECT_GT(straddled, 10);
}

TEST(Slews, TheTruthIsWithinTheBoundWhereverOneBeginsAndEnds) {
  int bounded = 0;
  for (int seed = 0; seed < 400; ++seed) {
    Lab lab(seed);
    const Lab::Tap slewing{.step_at = lab.uniform(-4e6, 3.5e6),
                           .slew = (seed % 8 < 4 ? 1 : -1) * (seed % 3 == 0 ? 0.01 : 1.0 / 12),
                           .slew_for = std::exp(lab.uniform(std::log(1e5), std::log(1e7)))};
    const Lab::Tap other = seed % 4 < 2 ? disciplined : free_running;
    lab.add(seed % 2 == 0 ? slewing : other);
    lab.add(seed % 2 == 0 ? other : slewing);
    lab.link({0, 1, 12'000, 200});
    lab.link({1, 0, 12'000, seed % 5 == 0 ? 3.0 : 200.0});
    lab.run();
    const Lab::Score score = lab.score(0, 1);
    EXPECT_EQ(score.outside_bound, 0) << "seed " << seed << " at " << slewing.step_at << " for " << slewing.slew_for;
    bounded += score.bound.delay_error ? 1 : 0;
  }
  EXPECT_GT(bounded, 300);
}

TEST(Slews, AFasterRouteAfterwardsHidesNone) {
  for (int seed = 0; seed < 20; ++seed) {
    Lab lab(seed);
    lab.add(disciplined);
    lab.add({.step_at = -1e5, .slew = 1.0 / 12, .slew_for = 5e5});
    lab.link({.from = 0, .to = 1, .delay = 212'000, .per_second = 200, .later_by = -200'000, .changes_at = 1.5e6});
    lab.link({1, 0, 12'000, 200});
    lab.run();
    EXPECT_EQ(lab.score(1, 0).outside_bound, 0) << seed;
    EXPECT_TRUE(lab.score(1, 0).variation_holds) << seed;
  }
}

TEST(Slews, OneThatPassesForDriftShowsOnAHop) {
  for (int seed = 0; seed < 200; ++seed) {
    Lab lab(seed);
    const Lab::Tap slewing{
        .step_at = lab.uniform(-2e6, 2e6), .slew = seed % 2 == 0 ? 500e-6 : -500e-6, .slew_for = 0.6e6};
    lab.add(disciplined);
    lab.add(slewing);
    lab.both_ways({0, 1, 30, 200, 20});
    lab.run();
    const Lab::Score score = lab.score(0, 1);
    EXPECT_EQ(score.outside_bound, 0) << "seed " << seed << " at " << slewing.step_at;
    EXPECT_TRUE(score.variation_holds) << "seed " << seed << " at " << slewing.step_at;
  }
}

struct Hop {
  double per_second;
  Slot slots;
  bool as_samples = false;
};

/// The WAN's packets are timed through one thin hop, between whose packets the slew begins or ends. The hop's round
/// trip is that of AnchoredSites, but divides unevenly, which no packet can show.
Lab::Score slewed_over(Hop hop, int seed) {
  Lab lab(seed);
  const Lab::Tap exact{.source = ClockSource::chrony, .claimed_error = 1, .axis_error = 1000};
  lab.add(exact);
  lab.add({.position = Position::edge,
           .step_at = lab.uniform(-1e6, 1e6),
           .slew = seed % 2 == 0 ? 500e-6 : -500e-6,
           .slew_for = lab.uniform(1e5, 2e6)});
  lab.add({.site = 1, .source = exact.source, .claimed_error = 1, .axis_error = 1000});
  lab.link({0, 1, seed % 4 < 2 ? 20.0 : 80.0, hop.per_second, 20, 0.5, hop.as_samples});
  lab.link({1, 0, seed % 4 < 2 ? 80.0 : 20.0, hop.per_second, 20, 0.5, hop.as_samples});
  lab.link({1, 2, 10'000, 30});
  lab.run(hop.slots, hop.slots);
  return lab.score(1, 2);
}

TEST(Slews, OneThatPassesForDriftHidesInNoGapOfAThinHop) {
  for (const Hop hop : {Hop{1, 8}, {1, 18}, {10, 2}, {10, 6}, {10, 8}, {10, 18}, {16, 8, true}, {16, 1, true}}) {
    int escapes = 0;
    int bounded = 0;
    double furthest = 0;
    for (int seed = 0; seed < 1000; ++seed) {
      const Lab::Score score = slewed_over(hop, seed);
      escapes += score.outside_bound > 0 || !score.variation_holds ? 1 : 0;
      bounded += score.bound.delay_error ? 1 : 0;
      furthest = std::max(furthest, score.worst_miss - score.error);
    }
    EXPECT_EQ(escapes, 0) << hop.per_second << " a second, " << hop.slots << " slots: by up to " << furthest << " us";
    // A slew that shows may leave no bound at all.
    EXPECT_GT(bounded, 400) << hop.per_second << " a second, " << hop.slots << " slots";
  }
}

TEST(Slews, OneThatIsTakenForLateStampsWidensTheVariation) {
  for (const int seed : {1197, 2514, 4634, 7757, 18043})
    EXPECT_TRUE(slewed_over({1, 18}, seed).variation_holds) << seed;
}

TEST(Slews, ABendLateInTheSecondIsWithinTheBound) {
  for (const int seed : {10489, 11822}) EXPECT_EQ(slewed_over({16, 1, true}, seed).outside_bound, 0) << seed;
}

TEST(Slews, ABendThatAHopOf20MicrosecondsHidesIsWithinTheBound) {
  EXPECT_EQ(slewed_over({16, 1, true}, 11821).outside_bound, 0);
}

TEST(Slews, NoLimitOfAThinHopIsCarriedAcrossOne) {
  for (int seed = 0; seed < 100; ++seed) {
    Lab lab(seed);
    lab.add(disciplined);
    lab.add({.step_at = lab.uniform(0, 1e6), .slew = seed % 2 == 0 ? 0.02 : -0.02, .slew_for = 1e6});
    lab.link({0, 1, 30, 10, 20});
    lab.link({1, 0, 30, 0.7, 20});
    lab.run(8, 1);
    EXPECT_EQ(lab.score(0, 1).outside_bound, 0) << seed;
  }
}

TEST(Slews, OneThatCatchesOnlyAHopsFirstOrLastPacketsIsAllowedFor) {
  // A slew that moves them by less passes for a queue.
  constexpr double unseen = 160;
  int bounded = 0;
  for (int seed = 0; seed < 1200; ++seed) {
    Lab lab(seed);
    const bool begins = seed % 2 == 0;
    const double end = lab.uniform(2e5, 8e5);
    const double caught = lab.uniform(0, 12'000);
    Lab::Tap blinded = disciplined;
    blinded.sees = begins ? Span{end, unbounded} : Span{-unbounded, end};
    lab.add(blinded);
    lab.add({.step_at = begins ? end + caught - 1e6 : end - caught,
             .slew = (seed % 4 < 2 ? 1.0 : -1.0) / 12,
             .slew_for = 1e6});
    lab.both_ways({0, 1, 50, seed % 3 == 0 ? 1000.0 : 250.0, 10});
    lab.run(2, 2);
    for (const Lab::Score& score : {lab.score(0, 1), lab.score(1, 0)}) {
      EXPECT_LE(score.worst_miss, score.error + unseen) << "seed " << seed;
      bounded += score.bound.delay_error ? 1 : 0;
    }
  }
  EXPECT_GT(bounded, 1800);
}

TEST(Slews, AWholeSitesStretchesALongHop) {
  Lab lab(1);
  for (int tap = 0; tap < 2; ++tap) lab.add({.axis_error = 0, .step_at = -1e7, .slew = 0.02, .slew_for = 2e7});
  lab.both_ways({0, 1, 30, 200, 30'000, 0.1});
  lab.run();
  const Lab::Score score = lab.score(0, 1);
  EXPECT_GT(score.worst_miss, 500);
  EXPECT_EQ(score.outside_bound, 0);
  EXPECT_TRUE(score.variation_holds);
}

TEST(Slews, JitterBesideANoticedStepCostsNoBound) {
  for (int seed = 0; seed < 600; ++seed) {
    Lab lab(seed);
    lab.add(free_running);
    lab.add({.site = 1, .step_at = lab.uniform(-5e5, 1.5e6), .step = 1000, .step_noticed = true});
    lab.link({0, 1, 20'000, 200});
    lab.link({1, 0, 20'000, 40});
    lab.run();
    const Lab::Score score = lab.score(0, 1);
    EXPECT_EQ(score.outside_bound, 0) << seed;
    EXPECT_TRUE(score.timed == 0 || score.bound.delay_error) << seed;
  }
}

TEST(Slews, OneThatNoTrafficTheOtherWayRefutesWidensTheVariation) {
  for (int seed = 0; seed < 100; ++seed) {
    Lab lab(seed);
    lab.add(disciplined);
    lab.add({.site = 1, .step_at = lab.uniform(-1e6, 1e6), .slew = seed % 2 == 0 ? 0.02 : -0.003, .slew_for = 1e6});
    lab.link({0, 1, 12'000, 200, 20});
    lab.run();
    EXPECT_TRUE(lab.score(0, 1).variation_holds) << seed;
  }
}

TEST(Slews, AQueueOrANewRouteTheOtherWayRefutesNone) {
  for (int seed = 0; seed < 60; ++seed) {
    Lab lab(seed);
    lab.add(disciplined);
    lab.add({.site = 1, .step_at = lab.uniform(-5e5, 9e5), .slew = seed % 2 == 0 ? 0.02 : -0.02, .slew_for = 1e6});
    lab.link({0, 1, 120'000, 100});
    lab.link(seed % 4 < 2
                 ? Lab::Link{1, 0, 120'000, 20, 300'000}
                 : Lab::Link{.from = 1, .delay = 120'000, .per_second = 100, .later_by = 2e5, .changes_at = -5e5});
    lab.run();
    EXPECT_TRUE(lab.score(0, 1).variation_holds) << seed;
    EXPECT_TRUE(lab.score(1, 0).variation_holds) << seed;
  }
}

TEST(Slews, AFewWanPacketsRefuteNone) {
  int solved = 0;
  for (int seed = 0; seed < 1000; ++seed) {
    Lab lab(seed);
    lab.add(disciplined);
    lab.add({.site = 1, .step_at = lab.uniform(-1e6, 1e6), .slew = seed % 2 == 0 ? 0.02 : -0.02, .slew_for = 1e6});
    lab.both_ways({0, 1, 12'000, 0.3});
    lab.run();
    if (lab.stamps().size() != 2) continue;
    const Lab::Score score = lab.score(0, 1);
    solved += score.timed;
    EXPECT_EQ(score.outside_bound, 0) << seed;
  }
  EXPECT_GT(solved, 10);
}

/// A limit that docs/clocks.md lists: two truths, 150 us apart, with the same stamps.
TEST(Slews, OnOneWayTrafficASmallOneIsAPathThatGrowsLonger) {
  const auto stamps = [](double slew, double later_by) {
    Lab lab(1);
    lab.add(disciplined);
    lab.add({.site = 1, .step_at = 3e5, .slew = slew, .slew_for = 3e5});
    lab.link({.from = 0,
              .to = 1,
              .delay = 12'000,
              .per_second = 20,
              .queued_share = 0,
              .later_by = later_by,
              .changes_at = 3e5 - 12'000,
              .changes_over = 3e5});
    lab.run();
    return lab.stamps();
  };
  EXPECT_EQ(stamps(500e-6, 0), stamps(0, 150));
  EXPECT_NE(stamps(500e-6, 0), stamps(0, 0));
}

TEST(Steps, AChangeOfRouteIsNoStepWhenOtherTrafficShowsNone) {
  const auto build = [](Lab& lab) {
    for (const Lab::Tap& tap : {free_running, disciplined, disciplined}) lab.add(tap);
    lab.both_ways({0, 1, 50, 100, 20, 0.5});
    lab.link({.from = 0, .to = 2, .delay = 10'000, .later_by = 30'000});
    lab.run();
  };
  EXPECT_LT(typical(0, 2, build).error, 70);
}

/// Any mix of sources, delays, rates and directions.
void build_random_lane(Lab& lab, Node probes) {
  const auto chance = [&](double share) { return lab.uniform(0, 1) < share; };
  const auto spread = [&](double low, double high) { return std::exp(lab.uniform(std::log(low), std::log(high))); };
  for (Node node = 0; node < probes; ++node) {
    Lab::Tap tap{.site = node % 2U, .claimed_error = spread(1, 5000), .axis_error = spread(100, 400'000)};
    if (chance(0.5)) tap.source = chance(0.5) ? ClockSource::declared : ClockSource::chrony;
    if (tap.source == ClockSource::chrony) tap.lie = lab.uniform(-0.99, 0.99) * tap.claimed_error;
    lab.add(tap);
  }
  for (Node from = 0; from < probes; ++from) {
    for (Node to = 0; to < probes; ++to) {
      if (from == to || chance(0.3)) continue;
      const double delay = spread(1, 600'000);
      lab.link({from, to, delay, spread(0.5, 300), spread(1, 100'000), lab.uniform(0, 1)});
      if (chance(0.2)) lab.declare_min_delay(from, to, delay * lab.uniform(0.5, 1));
    }
  }
  lab.run(static_cast<Slot>(lab.uniform(0, 9)), static_cast<Slot>(lab.uniform(1, 10)));
}

TEST(AnyLane, TheTruthIsWithinTheBoundAndOrderMakesNoDifference) {
  int packets = 0;
  int timed = 0;
  for (int seed = 0; seed < 600; ++seed) {
    const auto probes = static_cast<Node>(2 + seed % 4);
    Lab lab(seed);
    build_random_lane(lab, probes);
    const Lab::Score before = lab.score(0, 1);
    lab.shuffle();
    lab.solve();
    ASSERT_EQ(lab.score(0, 1).error, before.error) << "seed " << seed;
    for (Node from = 0; from < probes; ++from) {
      for (Node to = 0; to < probes; ++to) {
        const Lab::Score score = lab.score(from, to);
        ASSERT_EQ(score.outside_bound, 0) << "seed " << seed << ": " << score.worst_miss << " > " << score.error;
        ASSERT_TRUE(score.variation_holds) << "seed " << seed;
        ASSERT_THAT(score.bound.blame, Not(HasSubstr("sooner than"))) << "seed " << seed;
        packets += score.packets;
        timed += score.timed;
      }
    }
  }
  EXPECT_GT(packets, 100'000);
  EXPECT_EQ(timed, packets);
}

}  // namespace
}  // namespace sojourn::clock
