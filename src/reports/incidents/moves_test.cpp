#include "reports/incidents/moves.h"

#include <gmock/gmock.h>

#include <random>

#include "reports/incidents/settling.h"
#include "results/episodes/find.h"

namespace sojourn::reports {
namespace {

using Uses = std::function<bool(Second)>;

config::History two_circuits() {
  std::string text;
  for (int number = 0; const char* site : {"north", "ops"}) {
    text += fmt::format("[[site]]\nname = '{}'\nprefixes = ['10.{}.0.0/16']\n", site, ++number);
    for (const char* carrier : {"Red", "Green"}) {
      text += fmt::format("[[probe]]\nname = '{0}-{1}'\nsite = '{0}'\nposition = 'handoff'\ncarrier = '{2}'\n", site,
                          carrier[0] == 'R' ? "red" : "green", carrier);
    }
  }
  return {{0, config::parse_network(text, "network.toml").value()}};
}

/// Ten minutes of one flow each way. Each function says in which seconds its carrier has it.
std::vector<Incident> moves_of(const Uses& red, const Uses& green) {
  std::vector<results::Row> rows;
  for (const auto& [carrier, uses] : {std::pair("Red", red), std::pair("Green", green)}) {
    results::Timeline timeline;
    uint32_t active_seconds = 0;
    for (Second time = 1; time < 600; ++time) {
      const uint64_t sent = uses(time) ? 1 : 0;
      active_seconds += sent;
      const Uses& other = carrier == std::string_view("Red") ? green : red;
      timeline.add(time, {.sent = sent,
                          .delivered = sent,
                          .deserted = !uses(time) && uses(time - 1) && other(time),
                          .relieves = uses(time) && (!uses(time - 1) || (other(time - 1) && !other(time)))});
    }
    timeline.settle();
    for (const auto& [src, dst] : {std::pair("north", "ops"), std::pair("ops", "north")}) {
      rows.push_back({.src_site = src,
                      .dst_site = dst,
                      .from = fmt::format("{}-{}", src, carrier[0] == 'R' ? "red" : "green"),
                      .active_seconds = active_seconds,
                      .carrier = carrier});
      rows.back().episodes = results::find_episodes({}, timeline);
    }
  }
  return group_moves(rows, two_circuits(), [](const std::string&) { return 700; });
}

std::vector<Incident> moves_of(const Uses& green) { return moves_of(std::not_fn(green), green); }

TEST(Moves, AFailoverAndItsWayBackAreOneIncident) {
  const std::vector<Incident> moves = moves_of([](Second time) { return time >= 100 && time < 330; });
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(summary_of(moves[0]), "Traffic both ways between north and ops moved from Red to Green");
  EXPECT_EQ(moves[0].start, 100);
  EXPECT_EQ(moves[0].end, 330);
}

TEST(Moves, AFailoverOfSomeFlowsIsNotListedAsItsWayBack) {
  const std::vector<Incident> moves =
      moves_of([](Second) { return true; }, [](Second time) { return time >= 100 && time < 120; });
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(summary_of(moves[0]), "Some traffic both ways between north and ops moved from Red to Green");
  EXPECT_EQ(std::pair(moves[0].start, moves[0].end), std::pair(Second{100}, Second{120}));
}

TEST(Moves, AFailoverOfSomeFlowsIsListedWhileItLasts) {
  const std::vector<Incident> moves = moves_of([](Second) { return true; }, [](Second time) { return time >= 100; });
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(summary_of(moves[0]), "Some traffic both ways between north and ops moved from Red to Green");
  EXPECT_EQ(std::pair(moves[0].start, moves[0].end), std::pair(Second{100}, Second{600}));
  EXPECT_GT(settled_by(moves[0]), 86'400) << "its return would change it";
}

TEST(Moves, AFlowThatIsSpreadOverTwoCarriersFromItsStartHasNone) {
  EXPECT_THAT(moves_of([](Second time) { return time >= 99; }, [](Second time) { return time >= 100; }),
              testing::IsEmpty());
}

TEST(Moves, AStrayPacketOnAStandbyIsNone) {
  EXPECT_THAT(moves_of([](Second) { return true; }, [](Second time) { return time == 100; }), testing::IsEmpty());
}

TEST(Moves, AHubsOwnTrafficAndWhatPassesThroughAreOneIncident) {
  std::vector<results::Row> rows(2, {.src_site = "hub",
                                     .dst_site = "ops",
                                     .from = "hub-red",
                                     .carrier = "Red",
                                     .episodes = {{Trouble::moved, 100, 200, 103}}});
  rows[1].src_site = "north";
  rows[1].segment = results::Segment::leg;
  const std::vector<Incident> moves = group_moves(rows, two_circuits(), [](const std::string&) { return 700; });
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(moves[0].paths.size(), 2);
}

TEST(Moves, OneThatHasNotComeBackLastsAsFarAsIsKnown) {
  EXPECT_EQ(moves_of([](Second time) { return time >= 100; }).at(0).end, 600);
  const Incident shared = moves_of([](Second time) { return time < 100; }, [](Second) { return true; }).at(0);
  EXPECT_EQ(shared.end, 700);
  EXPECT_THAT(summary_of(shared), testing::EndsWith("moved from Red to another circuit"));
}

TEST(Moves, ABusyFlowOnTwoCarriersThatEndsOrPausesHasNone) {
  for (const Second end : {100, 118, 119, 120}) {
    for (const Second pause : {3, 20, 600}) {
      const auto until = [&](Second last) { return [=](Second time) { return time < last || time >= end + pause; }; };
      EXPECT_THAT(moves_of(until(end), until(end + 1)), testing::IsEmpty()) << end << " " << pause;
    }
  }
}

TEST(Moves, AThinFlowThatIsSprayedOverTwoCarriersHasNone) {
  for (uint64_t seed = 0; seed < 20; ++seed)
    EXPECT_THAT(moves_of([=](Second time) { return std::mt19937_64(seed * 1000 + time)() % 2 == 0; }),
                testing::IsEmpty());
}

}  // namespace
}  // namespace sojourn::reports
