#include <gmock/gmock.h>

#include "clock/lab_test.h"

namespace sojourn::clock {
namespace {

using batch::Concord;
using testing::HasSubstr;
constexpr auto sourced = config::ClockSource::file;
constexpr auto edge = config::Position::edge;

TEST(Suspects, ASourceFarFromTheCollectorsIsDroppedThoughTheFarProbeOnlyBorrowsItsTime) {
  Lab lab(1);
  lab.add({.site = 1, .source = sourced, .lie = -400'000, .concord = Concord::differs});
  lab.add({.site = 2});
  lab.add({.site = 2, .position = edge, .source = sourced, .concord = Concord::agrees});
  lab.link({.from = 0, .to = 1, .delay = 10'000});
  lab.both_ways({.from = 1, .to = 2, .delay = 45, .mean_queue = 5});
  lab.run();
  EXPECT_FALSE(lab.score(0, 1).bound.delay_error);
  EXPECT_THAT(lab.score(0, 1).bound.blame, HasSubstr("source of p0 is far from the collectors"));
  EXPECT_LT(lab.score(1, 2).error, 200);
}

TEST(Suspects, AHubsSourceFarFromTheCollectorsIsDroppedOnBothLegs) {
  Lab lab(1);
  lab.add({.site = 1, .source = sourced, .concord = Concord::agrees});
  for (int i = 0; i < 2; ++i) lab.add({.site = 2, .source = sourced, .lie = 400'000, .concord = Concord::differs});
  lab.add({.site = 3, .source = sourced, .concord = Concord::agrees});
  for (Node from = 0; from < 3; ++from) lab.link({.from = from, .to = static_cast<Node>(from + 1), .delay = 10'000});
  lab.run();
  for (const Lab::Score& leg : {lab.score(0, 1), lab.score(2, 3)}) {
    EXPECT_EQ(leg.outside_bound, 0);
    EXPECT_THAT(leg.bound.blame, HasSubstr("source of p1, p2 is far"));
  }
}

TEST(Suspects, CollectorsThatNoSourceConfirmsOutvoteNone) {
  for (const Concord other : {Concord::differs, Concord::unknown, Concord::agrees}) {
    Lab lab(1);
    lab.add({.site = 1, .source = sourced, .concord = Concord::differs});
    lab.add({.site = 2, .source = sourced, .concord = other});
    lab.link({.from = 0, .to = 1, .delay = 10'000});
    lab.run();
    EXPECT_EQ(lab.score(0, 1).error < 200, other != Concord::agrees);
  }
}

TEST(Suspects, ASitesSourcesAreOneSuspect) {
  Lab lab(1);
  lab.add({.site = 1, .source = sourced});
  for (int i = 0; i < 2; ++i) lab.add({.site = 2, .source = sourced, .lie = 15'000});
  lab.add({.site = 3, .source = sourced});
  lab.both_ways({.from = 0, .to = 1, .delay = 10'000});
  lab.both_ways({.from = 1, .to = 2, .delay = 50});
  lab.both_ways({.from = 2, .to = 3, .delay = 30'000});
  lab.run();
  EXPECT_THAT(lab.score(0, 1).bound.blame, HasSubstr("p0, p1, p2"));
  EXPECT_GT(lab.score(2, 3).timed, 0);
  EXPECT_EQ(lab.score(2, 3).outside_bound, 0);
}

/// The `wan` from a hand-off that has a NAT between it and its edge.
Lab::Score beyond_a_nat(config::ClockSource source, double lie) {
  Lab lab(1);
  lab.add({.site = 1, .position = edge, .source = sourced});
  lab.add({.site = 1, .source = source, .lie = lie, .is_beyond_nat = true});
  lab.add({.site = 2, .source = sourced});
  lab.both_ways({.from = 0, .to = 1, .delay = 45, .per_second = 60, .mean_queue = 5, .as_hop_samples = true});
  lab.both_ways({.from = 1, .to = 2, .delay = 10'000});
  lab.run();
  return lab.score(1, 2);
}

TEST(Suspects, AnEdgeContradictsItsHandoffAcrossANat) {
  const Lab::Score wan = beyond_a_nat(sourced, 2000);
  EXPECT_EQ(wan.outside_bound, 0);
  EXPECT_THAT(wan.bound.blame, HasSubstr("p0, p1"));
}

TEST(HopSamples, LendASourceAcrossANat) {
  const Lab::Score wan = beyond_a_nat(config::ClockSource::none, 0);
  EXPECT_EQ(wan.outside_bound, 0);
  EXPECT_LT(wan.error, 200);
}

}  // namespace
}  // namespace sojourn::clock
