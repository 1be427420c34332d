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

TEST(Load, ACutNamesWholeSitesAndEndsInsideTheRun) {
  const emulator::Scenario scenario = or_throw(make_scenario({.scenario = "reference", .seconds = 60, .cut_sites = 2}));
  EXPECT_TRUE(emulator::name_matches(scenario.cut.at(0).probe, "ops-h2"));
  EXPECT_FALSE(emulator::name_matches(scenario.cut.at(0).probe, "south-e1"));
  EXPECT_FALSE(make_scenario({.scenario = "reference", .cut_sites = 2}));
}

}  // namespace
}  // namespace sojourn::demo
