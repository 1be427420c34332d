#include "reports/coverage/assessor.h"

#include <gmock/gmock.h>

#include "reports/sample_rows_test.h"

namespace sojourn::reports {
namespace {

using results::Fullness;
using results::Segment;

/// A minute of one path and one of its flows, in which nothing was lost.
struct Assessing : testing::Test {
  Assessing() {
    for (const auto& [segment, from] : {std::pair(Segment::egress, "north-e1"), {Segment::wan, "north-h1"}}) {
      results::Row& row = paths.rows.emplace_back(path_row(900, from));
      row.segment = segment;
      row.seconds = 60;
      row.delivered = 10'000;
      flows.rows.emplace_back(row).flow.emplace();
      row.active_seconds = 60;
    }
  }

  [[nodiscard]] results::Coverage of_wan() const {
    return Assessor(overview, query, paths, paths).of_row(paths.rows[1]);
  }
  [[nodiscard]] Assessor of_flows() const { return {overview, query, flows, paths}; }
  [[nodiscard]] results::Coverage of_total() const { return Assessor(overview, query, paths, paths).of_total({}, {}); }
  void kill(const std::string& probe, Second time) {
    overview.status.probes.push_back({.name = probe, .site = "north", .reported_through = time * slots_per_second});
    overview.status.holdups.push_back({"north", "ops", time, {probe}});
  }

  Overview overview{.status = {.now = 1000s}, .network = test_network()};
  results::Query query{.start = 900, .end = 960, .step = 0};
  results::Answer paths;
  results::Answer flows;
};

TEST_F(Assessing, AHealthyMinuteIsWhole) {
  EXPECT_EQ(of_wan(), results::Coverage());
  EXPECT_EQ(of_total(), results::Coverage());
  EXPECT_THAT(of_flows().of_whole_ways(), testing::Each(results::Coverage()));
  EXPECT_TRUE(of_flows().gaps().empty());
}

TEST_F(Assessing, UndrawnPacketsAreNotCovered) {
  results::Row& wan = paths.rows[1];
  wan.extras.undrawn.value = wan.estimates().sent() / 1000;
  EXPECT_EQ(of_wan().fullness, Fullness::whole);
  wan.extras.undrawn.value = wan.estimates().sent();
  EXPECT_EQ(of_wan(),
            (results::Coverage{Fullness::not_known, 1, 0.5, false, {"a flow of identical packets needs a watch"}}));
}

TEST_F(Assessing, ADeadEntryProbeLeavesItsTimeUncounted) {
  kill("north-h1", 945);
  for (results::Answer* answer : {&paths, &flows}) answer->rows[1].state = results::State::provisional;
  paths.rows[1].waiting_for = {"north-h1"};
  const results::Coverage expected{Fullness::not_yet, 0.75, 1, true, {"waiting for north-h1"}};
  EXPECT_EQ(of_wan(), expected);
  EXPECT_EQ(of_flows().of_row(flows.rows[1]), expected);
  EXPECT_EQ(of_flows().of_row(flows.rows[0]), results::Coverage());
  EXPECT_EQ(of_flows().of_whole_ways()[0], expected);
}

TEST_F(Assessing, TheTimeAfterAllStreamsHaveEndedIsNotTakenForNoTraffic) {
  kill("north-h1", 945);
  overview.status.holdups.clear();
  paths.rows[1].state = results::State::provisional;
  EXPECT_EQ(of_wan(), (results::Coverage{Fullness::not_yet, 0.75, 1, true, {"waiting for north-h1"}}));
  EXPECT_EQ(of_flows().gaps().at(0).seconds, SlotRange(945, 960));
}

TEST_F(Assessing, ARankedRowThatIsCutAtAFaultCoversOnlyItsPart) {
  kill("north-e2", 930);
  query.order = results::Order::loss;
  flows.rows[0].seconds = 30;
  EXPECT_EQ(of_flows().of_row(flows.rows[0]),
            (results::Coverage{Fullness::not_yet, 0.5, 1, true, {"waiting for north-e2"}}));
}

TEST_F(Assessing, AFlowGoesByItsPathsBlindSeconds) {
  paths.rows[0].blind_seconds = 15;
  paths.rows[0].unknown_because = {{Reason::capture_drops, "north-e1"}, {Reason::identical_packets, "north-e1"}};
  const results::Coverage expected{Fullness::not_known, 0.75, 1, true, {"capture drops at north-e1"}};
  EXPECT_EQ(of_flows().of_row(flows.rows[0]), expected);
  flows.rows.erase(flows.rows.begin());
  EXPECT_EQ(of_flows().of_whole_ways()[0], expected) << "though the flow has no row there";
  EXPECT_EQ(of_flows().gaps().at(0).from, "north-e1");
}

TEST_F(Assessing, IdenticalPacketsDoNotMakeAProbeBlind) {
  query.step = 1;
  paths.rows[1].seconds = 1;
  paths.rows[1].active_seconds = 0;
  paths.rows[1].unknown_because = {{Reason::identical_packets, "north-h1"}};
  EXPECT_EQ(of_wan(), results::Coverage());
  paths.rows[1].unknown_because = {{Reason::capture_drops, "north-h1"}};
  EXPECT_EQ(of_wan().time, 0);
}

TEST_F(Assessing, PacketsThatCouldHideABurstAreNamed) {
  results::Row& wan = paths.rows[1];
  wan.lost = 4;
  wan.pending = 20;
  EXPECT_EQ(of_wan().fullness, Fullness::whole);
  wan.pending = 2000;
  EXPECT_EQ(of_wan().fullness, Fullness::not_yet);
  wan.pending = 0;
  paths.unseen[{"north", "ops"}] = 0.25;
  EXPECT_EQ(of_wan(), (results::Coverage{
                          Fullness::not_known, 1, 0.75, false, {"some packets pass no hand-off, as in a tunnel"}}));
}

TEST_F(Assessing, AnOmissionTouchesOnlyItsOwnLanesAndTimes) {
  const auto lose = [&](const std::string& far_site, Second start) {
    paths.unavailable = {{"", results::Omission::Kind::lost, SlotRange{start, start + 15}, {{{"north", far_site}}}}};
  };
  lose("ops", 900);
  EXPECT_EQ(of_wan().time, 0.75);
  lose("west", 900);
  EXPECT_EQ(of_wan(), results::Coverage());
  EXPECT_TRUE(of_total().is_uncounted);
  lose("ops", 880);
  EXPECT_EQ(of_wan(), results::Coverage());
  EXPECT_EQ(of_total(), results::Coverage());
}

}  // namespace
}  // namespace sojourn::reports
