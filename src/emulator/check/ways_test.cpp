#include "emulator/check/ways.h"

#include <gmock/gmock.h>

#include "emulator/check/expectation.h"

namespace sojourn::emulator {
namespace {

using testing::ElementsAre;

/// A segment's passages, those with several ways, those that are owed a fate, those never joined, and its spare frames.
using WayCounts = std::array<int, 5>;

/// East sends 80 packets to a group. The path that is counted ends at ops.
std::map<Segment, WayCounts> way_counts_under(const std::string& receivers, const std::string& rules,
                                              const std::string& stream_keys = "") {
  const std::string text = fmt::format(R"(one_in = 1
      sites = {{ count = 4 }}
      traffic = {{ packets_per_second = 0, loss_share = 0 }}
      stream = [{{ src = "east", dst = "{}", group = 1, per_second = 10{} }}]
      {})",
                                       receivers, stream_keys, rules);
  const EmulationPtr emulation = or_throw(Emulation::create(or_throw(parse_scenario(text, "ways")), 1));
  const Route& route = *std::ranges::find_if(emulation->routes(), [](const Route& one) {
    return site_name(one.src) == "east" && site_name(one.dst) == "ops";
  });
  RouteTruth truth(*emulation, route);
  std::map<Segment, WayCounts> counts;
  for (Second second = seconds_of(*emulation).begin; second < seconds_of(*emulation).end; ++second) {
    const Passages passages = truth.take(second);
    for (const SegmentEnds& ends : segments_of(route)) {
      for (const Passage& one : passages[static_cast<size_t>(ends.segment)]) {
        const std::array holds{!one.is_spare, !one.is_spare && one.has_several_ways, one.measurable, one.is_unjoined,
                               one.is_spare};
        for (size_t at = 0; at < holds.size(); ++at) counts[ends.segment][at] += holds[at] ? 1 : 0;
      }
    }
  }
  return counts;
}

std::string through_north(const std::string& to, const std::string& keys = "") {
  return fmt::format("via = [{{ src = 'east', dst = '{}', hubs = ['north']{} }}]\n", to, keys);
}

TEST(RouteWays, AHubThatTurnsAnotherReceiversCopyRoundIsASecondWay) {
  auto counts = way_counts_under("@(ops|south)", through_north("south", ", turn_round = true"));
  EXPECT_THAT(counts[Segment::leg], ElementsAre(80, 80, 80, 0, 80));
  EXPECT_THAT(counts[Segment::transit], ElementsAre(0, 0, 0, 0, 80));
  EXPECT_THAT(counts[Segment::wan], ElementsAre(80, 0, 80, 0, 0));
}

TEST(RouteWays, AHubThatChangesTheCarrierOrServesOneReceiverLeavesOneWay) {
  EXPECT_THAT(way_counts_under("@(ops|south)", through_north("south"))[Segment::leg], ElementsAre(80, 0, 80, 0, 0));
  EXPECT_THAT(way_counts_under("@(ops|south)", through_north("ops"))[Segment::leg], ElementsAre(160, 0, 160, 0, 0));
  EXPECT_THAT(way_counts_under("ops", through_north("ops", ", turn_round = true"))[Segment::leg],
              ElementsAre(160, 0, 160, 0, 0));
}

TEST(RouteWays, AStreamsFedBySendsAllItsFlowsOneWayAndDeclaresIt) {
  const std::string hub = through_north("@(ops|south)", ", turn_round = true, flow_share = 0.5");
  EXPECT_THAT(way_counts_under("@(ops|south)", hub, ", flows = 8, fed_by = 'hub'")[Segment::leg],
              ElementsAre(160, 0, 160, 0, 0));
  EXPECT_THAT(way_counts_under("@(ops|south)", hub, ", flows = 8, fed_by = 'source'")[Segment::leg],
              ElementsAre(80, 0, 80, 0, 0));
}

TEST(RouteWays, FedByLeavesOneWay) {
  const std::string hub = through_north("south", ", turn_round = true");
  EXPECT_THAT(way_counts_under("@(ops|south)", hub + "network = \"fed_by = { ops = ['source'] }\"")[Segment::leg],
              ElementsAre(80, 0, 80, 0, 0));
}

TEST(RouteWays, AHubsDropIsOwedOnlyIfTheGroupCouldNotHaveGoneDirect) {
  const std::string drops = "path = [{ hop = 'transit', loss_share = 1, from_s = 4 }]";
  EXPECT_THAT(way_counts_under("@(ops|south)", through_north("ops") + drops)[Segment::transit],
              ElementsAre(80, testing::Ge(40), 80, 0, 0));
  EXPECT_THAT(way_counts_under("@(ops|south)", through_north("ops", ", turn_round = true") + drops)[Segment::transit],
              ElementsAre(80, 80, 0, 0, 0));
}

TEST(RouteWays, ALoneFrameMayBeOfEitherSideOnlyAtATroubledHub) {
  const std::string blind = "tap = [{ probe = 'north-h1', missed_share = 1, declared = true }]";
  auto counts = way_counts_under("ops", through_north("ops") + blind);
  EXPECT_EQ(counts[Segment::leg].back() + counts[Segment::transit].back(), 80);
  counts = way_counts_under("ops", through_north("ops") + "path = [{ hop = 'transit', loss_share = 1, from_s = 4 }]");
  EXPECT_EQ(counts[Segment::leg].back() + counts[Segment::transit].back(), 0);
}

TEST(RouteWays, LossIsOwedOnceTheReceiverHasHadTheGroup) {
  EXPECT_THAT(way_counts_under("ops", "path = [{ loss_share = 1 }]")[Segment::wan], ElementsAre(80, 0, 0, 80, 0));
  EXPECT_THAT(way_counts_under("ops", "path = [{ loss_share = 1, from_s = 2 }]")[Segment::wan],
              ElementsAre(80, 0, 80, 0, 0));
}

TEST(RouteWays, ASpareFrameMayBeARepeatAndNothingElse) {
  Expectation truth;
  truth.add({.delivered = true}, true);
  truth.add({.is_spare = true}, true);
  EXPECT_EQ(truth.judge_counts({.delivered = 1}, false), std::nullopt);
  EXPECT_EQ(truth.judge_counts({.delivered = 1, .repeats = 1}, false), std::nullopt);
  EXPECT_EQ(truth.judge_counts({.delivered = 1, .repeats = 2}, false), Fault::double_count);
  EXPECT_EQ(truth.judge_counts({.delivered = 1, .undecided = 1}, false), Fault::double_count);
  EXPECT_EQ(truth.judge_counts({.delivered = 2}, false), Fault::double_count);
  EXPECT_EQ(truth.judge_counts({.delivered = 1, .lost = 1}, false), Fault::false_loss);
}

}  // namespace
}  // namespace sojourn::emulator
