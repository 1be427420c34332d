#include "simulation/simulation.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <boost/describe/enum_to_string.hpp>
#include <thread>

namespace sojourn::simulation {
namespace {

#ifdef SOJOURN_SANITIZED
constexpr uint64_t seeds = 12;
#else
constexpr uint64_t seeds = 200;
#endif

class Simulation : public testing::Test {
 protected:
  Simulation() { spdlog::set_level(spdlog::level::off); }

  void expect_promises_kept(uint64_t count, const std::vector<Trouble>& faults, Mode mode = Mode::mixed) {
    std::string option = fmt::format(" --mode {}", boost::describe::enum_to_string(mode, ""));
    for (const Trouble fault : faults)
      option += fmt::format(" --faults {}", boost::describe::enum_to_string(fault, ""));
    simulate_all(1, count, {.faults = faults, .mode = mode}, std::thread::hardware_concurrency(),
                 [&](uint64_t seed, const Outcome& outcome) {
                   EXPECT_EQ(describe(seed, outcome), "") << "replay it with: simulate -v --seeds " << seed << option;
                   for (const auto& [name, times] : outcome.counts) totals[name] += times;
                   return true;
                 });
  }

  std::map<std::string, uint64_t> totals;
};

TEST_F(Simulation, KeepsEveryPromise) { expect_promises_kept(seeds, {}); }

// A second collector joins a lone one, whose disk must not be lost before the shards have been copied.
TEST_F(Simulation, SparesTheOnlyReplicaOfAClusterThatHasJustGrown) {
  simulate_all(211, 211, {}, 1, [](uint64_t seed, const Outcome& outcome) {
    EXPECT_EQ(describe(seed, outcome), "");
    return true;
  });
}

// These mixes reach states that are rare when the seed chooses the faults.
TEST_F(Simulation, KeepsEveryPromiseWhileShardsMove) {
  expect_promises_kept(seeds / 4, {Trouble::member_change, Trouble::probe_cut});
}

TEST_F(Simulation, KeepsEveryPromiseWhileDisksAreLost) {
  expect_promises_kept(seeds / 4,
                       {Trouble::member_destroyed, Trouble::old_disk, Trouble::empty_disk, Trouble::blackout});
}

TEST_F(Simulation, KeepsEveryPromiseWhileEtcdIsLost) {
  expect_promises_kept(seeds / 8, {Trouble::etcd_lost, Trouble::blackout, Trouble::late_swaps});
}

TEST_F(Simulation, KeepsEveryPromiseWhileSettledRowsWaitForEtcd) {
  expect_promises_kept(seeds / 12, {}, Mode::no_etcd);
}

TEST_F(Simulation, JudgesAgainTheWaitingRowsThatWereDamaged) {
  expect_promises_kept(seeds / 50 + 1, {Trouble::etcd_stays_away, Trouble::waiting_rows_damaged}, Mode::no_etcd);
  EXPECT_GT(totals["waiting rows damaged"], 0);
}

TEST_F(Simulation, KeepsEveryPromiseThroughSecondFailures) { expect_promises_kept(seeds / 20 + 1, {}, Mode::sick); }

TEST_F(Simulation, IsNeverLateWhileOneDiskIsSlow) {
  expect_promises_kept(seeds / 40 + 1, {Trouble::slow_disk}, Mode::single);
}

TEST_F(Simulation, IsNeverLateUnderOneFault) { expect_promises_kept(seeds / 4, {}, Mode::single); }

TEST_F(Simulation, IsNeverLateWhileOneZoneSuffers) { expect_promises_kept(seeds / 12, {}, Mode::zones); }

// By their hashes alone, a probe on a thin link prefers two collectors of the zone that fails.
TEST_F(Simulation, KeepsAProbesStandbyInAnotherZone) {
  EXPECT_EQ(describe(31, simulate(31, {.mode = Mode::zones})), "");
}

// One probe's input ends in the second in which the other's begins, so they have flows in common and no packet.
TEST_F(Simulation, TakesCapturesThatOnlyTouchForNoClocksError) {
  EXPECT_EQ(describe(880000569, simulate(880000569, {})), "");
}

TEST_F(Simulation, KeepsEveryPromiseInUnevenZones) { expect_promises_kept(seeds / 6, {}, Mode::uneven); }

TEST_F(Simulation, KeepsEveryPromiseThroughHubsAndToReceivers) {
  expect_promises_kept(seeds / 20 + 1, {}, Mode::routes);
}

// Packets leave while a probe restarts, and arrive later than most of their lane's.
TEST_F(Simulation, DoubtsNoTapForWhatLeftAsItRestarted) {
  for (const uint64_t seed : {976100049, 976100291})
    EXPECT_EQ(describe(seed, simulate(seed, {.mode = Mode::routes})), "");
}

// While its source is off, a group's packet passes two hubs so far apart in time that it may be two.
TEST_F(Simulation, CallsAGroupsSlowPacketNoTwin) {
  EXPECT_EQ(describe(976100144, simulate(976100144, {.mode = Mode::routes})), "");
}

// In the first second, a hub with no clock source moves on the axis by 25 ms.
TEST_F(Simulation, KeepsAGroupsLegsAtAHubWhoseAxisMoves) {
  EXPECT_EQ(describe(184, simulate(184, {.mode = Mode::routes})), "");
}

TEST_F(Simulation, KeepsAHubsInputWhileBothEndsAreAway) {
  expect_promises_kept(seeds / 100 + 1, {Trouble::ends_away, Trouble::empty_disk}, Mode::waiting);
}

TEST_F(Simulation, CountsNoPacketInTheWrongLegWhileAHubFollowsANewerFileThanBothEnds) {
  EXPECT_EQ(describe(2, simulate(2, {.mode = Mode::waiting})), "");
}

TEST_F(Simulation, KeepsEveryPromiseAsSitesAreAdded) { expect_promises_kept(seeds / 20 + 2, {}, Mode::growing); }

TEST_F(Simulation, KeepsEveryPromiseAcrossManySites) { expect_promises_kept(seeds / 50 + 1, {}, Mode::wide); }

TEST_F(Simulation, KeepsEveryPromiseThroughAnUpgrade) {
  expect_promises_kept(seeds / 10 + 1, {}, Mode::upgrade);
  EXPECT_GT(totals["upgrades taken back"], 0);
}

TEST_F(Simulation, CatchesUpWithLittleHeadroom) { expect_promises_kept(seeds / 25 + 1, {}, Mode::overload); }

TEST_F(Simulation, KeepsEveryPromiseWhileCollectorsClocksAreWrong) {
  expect_promises_kept(seeds / 4, {}, Mode::skewed);
}

// Hand-offs that follow the collectors are 3 s from their edges, and some packets are identical.
TEST_F(Simulation, SuspectsNoTapOfLeakingWhereAxesDiffer) {
  EXPECT_EQ(describe(62004018, simulate(62004018, {.mode = Mode::skewed})), "");
}

// A hand-off is off, so `egress` asks the far site, whose packets seem to arrive before they leave.
TEST_F(Simulation, SuspectsNoTapOfLeakingWhereALaterStagesAxisDiffers) {
  EXPECT_EQ(describe(71000234, simulate(71000234, {.mode = Mode::skewed})), "");
}

TEST_F(Simulation, KeepsEveryPromiseWhileSitesTakeDifferentTimesFromTwoCollectors) {
  expect_promises_kept(seeds / 10, {}, Mode::split);
}

TEST_F(Simulation, GoesOnAfterEveryDiskIsLost) { expect_promises_kept(seeds / 10, {}, Mode::disaster); }

TEST_F(Simulation, GoesOnAfterEtcdIsLostWithEveryDisk) {
  expect_promises_kept(seeds / 10, {}, Mode::restore);
  EXPECT_GE(totals["etcd lost with every disk"], seeds / 10 / 2) << "too many runs had no witness, and kept etcd";
}

TEST_F(Simulation, KeepsEveryPromiseThroughUpkeep) { expect_promises_kept(seeds / 8, {}, Mode::upkeep); }

TEST_F(Simulation, ExpiresNothingForAShortage) { expect_promises_kept(seeds / 50 + 1, {}, Mode::aged); }

TEST_F(Simulation, MinutesOutliveTheirSeconds) {
  expect_promises_kept(seeds / 50 + 1, {}, Mode::expiring);
  EXPECT_GT(totals["runs in which seconds expired"], 0);
}

TEST_F(Simulation, ASeedReplaysARunAndItsFailure) {
  for (const Bug bug : {Bug::none, Bug::count_a_resend}) {
    const Options options{bug, {Trouble::blackout, Trouble::isolation, Trouble::probe_crash, Trouble::late_swaps}};
    std::map<uint64_t, Outcome> outcomes;
    simulate_all(1, 2, options, 2,
                 [&](uint64_t seed, const Outcome& outcome) { return outcomes.emplace(seed, outcome).second; });
    EXPECT_TRUE(simulate(2, options) == outcomes.at(2));
    EXPECT_TRUE(simulate(1, options) == outcomes.at(1));
    EXPECT_NE(outcomes.at(1).trace, outcomes.at(2).trace);
    EXPECT_EQ(outcomes.at(1).broken.empty() && outcomes.at(2).broken.empty(), bug == Bug::none);
  }
}

struct Planted {
  Bug bug;
  std::vector<Trouble> faults;
  Promise broken;
  Mode mode = Mode::mixed;
};

class PlantedBug : public Simulation, public testing::WithParamInterface<Planted> {};

TEST_P(PlantedBug, IsCaughtByItsChecker) {
  const auto& [bug, faults, broken, mode] = GetParam();
  bool caught = false;
  simulate_all(1, 50, {bug, faults, mode, Squeeze::none, broken}, 1,
               [&, broken = broken](uint64_t /*seed*/, const Outcome& outcome) {
                 caught = outcome.broken.contains(broken);
                 return !caught;
               });
  EXPECT_TRUE(caught);
}

INSTANTIATE_TEST_SUITE_P(
    Each, PlantedBug,
    testing::Values(
        Planted{Bug::acknowledge_before_sync, {Trouble::blackout}, Promise::saved_survives},
        Planted{Bug::acknowledge_on_arrival, {Trouble::isolation}, Promise::saved_survives},
        Planted{Bug::spool_without_sync, {Trouble::probe_cut, Trouble::probe_crash}, Promise::saved_survives},
        Planted{Bug::serve_before_commit, {Trouble::collector_crash}, Promise::final_stays},
        Planted{Bug::assume_swaps_win, {Trouble::late_swaps}, Promise::progress},
        Planted{Bug::dawdle_over_swaps, {Trouble::slow_links}, Promise::final_in_time},
        Planted{Bug::overrate_links, {Trouble::probe_cut}, Promise::within_budget},
        Planted{Bug::ignore_health, {Trouble::probe_crash}, Promise::no_false_loss},
        Planted{Bug::count_a_resend, {Trouble::probe_cut}, Promise::counts_once},
        Planted{Bug::trust_clocks, {Trouble::wrong_clock}, Promise::bounds_hold},
        Planted{Bug::misread_as_damage, {Trouble::probe_failing_reads}, Promise::saved_survives, Mode::upkeep},
        Planted{Bug::endings_close_all, {Trouble::stream_returns}, Promise::saved_survives, Mode::upkeep},
        Planted{Bug::ignore_zones, {Trouble::zone_crash}, Promise::final_in_time, Mode::zones},
        Planted{Bug::speak_too_soon, {}, Promise::progress, Mode::upgrade},
        Planted{Bug::give_no_milestones, {Trouble::slow_links}, Promise::final_stays, Mode::restore}),
    [](const auto& one) { return boost::describe::enum_to_string(one.param.bug, ""); });

// These runs are slow, so only the bugs that many lanes, links of several speeds, or nine collectors could hide.
const std::vector<Planted> wide_bugs = {
    {Bug::serve_before_commit, {Trouble::etcd_outage}, Promise::final_stays, Mode::wide},
    {Bug::overrate_links, {Trouble::probe_cut}, Promise::within_budget, Mode::wide},
#ifndef SOJOURN_SANITIZED
    // This one shows only at the end of a whole run.
    {Bug::acknowledge_before_sync, {Trouble::blackout}, Promise::saved_survives, Mode::wide},
#endif
};
INSTANTIATE_TEST_SUITE_P(Wide, PlantedBug, testing::ValuesIn(wide_bugs),
                         [](const auto& one) { return boost::describe::enum_to_string(one.param.bug, ""); });

}  // namespace
}  // namespace sojourn::simulation
