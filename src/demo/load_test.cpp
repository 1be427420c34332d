#include "demo/load.h"

#include <gtest/gtest.h>

namespace sojourn::demo {
namespace {

emulator::Scenario on_cores(const Load& load, size_t cores) {
  return or_throw(fit_to_machine(load, cores).and_then(make_scenario));
}

TEST(Load, SmallMachinesRunAStatedShare) {
  EXPECT_EQ(on_cores({.scenario = "reference"}, 32).name, "reference");
  EXPECT_EQ(on_cores({.scenario = "reference"}, 8).sites.count, 10);
  EXPECT_EQ(on_cores({.scenario = "reference", .sites = 40}, 2).name, "reference");

  const emulator::Scenario small = on_cores({.scenario = "reference"}, 2);
  EXPECT_EQ(small.name, "6.25% of reference");
  EXPECT_EQ(small.sites.count * small.traffic.packets_per_second, 1'000'000);
}

TEST(Load, HubsAndSpokesShrinkTogether) {
  for (const uint32_t sites : {2, 3, 7, 40, 399, 1250})
    EXPECT_EQ(on_cores({.scenario = "backbone", .sites = sites}, 32).site_count(), sites);
  const emulator::Scenario half = on_cores({.scenario = "backbone"}, 160);
  EXPECT_EQ(half.name, "50% of backbone");
  EXPECT_EQ(half.sites.count, 4);
  EXPECT_EQ(on_cores({.scenario = "backbone", .fraction = 0.01}, 32).site_count(), 400);
}

TEST(Load, AZoneIsEveryThirdCollector) {
  std::vector<uint32_t> killed;
  for (const emulator::KillRule& rule : on_cores({.scenario = "backbone", .kill_zone_at_s = 5}, 32).kill)
    killed.push_back(rule.collector);
  EXPECT_EQ(killed, (std::vector<uint32_t>{1, 4, 7, 10}));
  EXPECT_FALSE(make_scenario({.scenario = "reference", .kill_zone_at_s = 5}));
}

TEST(Load, ACutNamesWholeSitesAndEndsInsideTheRun) {
  const emulator::Scenario scenario = or_throw(make_scenario({.scenario = "reference", .seconds = 60, .cut_sites = 2}));
  EXPECT_TRUE(emulator::name_matches(scenario.cut.at(0).probe, "ops-h2"));
  EXPECT_FALSE(emulator::name_matches(scenario.cut.at(0).probe, "south-e1"));
  EXPECT_FALSE(make_scenario({.scenario = "reference", .cut_sites = 2}));
}

}  // namespace
}  // namespace sojourn::demo
