// Collectors that are far apart.
#include <gtest/gtest.h>

#include "cluster/rig_test.h"
#include "cluster/sizing.h"

namespace sojourn::cluster {
namespace {

TEST(LongLinks, TwoCollectorsKeepTimeThoughNoOneConnectionCanCarryTheirInput) {
  Rig rig(1, 3, 6);
  rig.all_go_live();
  rig.world.run_for(3s);
  rig.crash("c1", false);
  rig.world.run_for(3s);
  uint64_t sent = 0;
  rig.world.watch_wire([&](const std::string& from, const std::string& to, size_t bytes) {
    sent += (from == "c2" || to == "c2") && (from == "c3" || to == "c3") ? bytes : 0;
  });
  rig.world.run_for(4s);
  const uint64_t each_way = sent / 4 / 2;

  rig.world.link("c2", "c3") = rig.world.link("c3", "c2") = {.delay = 35ms, .connection_rate = each_way / 2};
  const Second begin = rig.now();
  rig.world.run_for(40s);
  EXPECT_EQ(rig.fault_in("c2", begin, rig.now() - 5), "");
}

TEST(Sizing, GivesEachOfTwoSurvivorsEveryRecordAndHalfOfTheWork) {
  const config::NetworkPtr network = or_throw(config::parse_network(network_text(40), "test"));
  const Sizing three = size_collectors(*network, 4e6, 3);
  EXPECT_NEAR(three.cores, 4, 0.1);
  EXPECT_EQ(three.input_bytes, 4e6 * 17 * 30);
  EXPECT_EQ(three.bytes_to_peers, 2 * 2e6 * (17 + 4));
  EXPECT_EQ(size_collectors(*network, 4e6, 1).bytes_to_peers, 0);
  EXPECT_EQ(size_collectors(*network, 4e6, 7).input_bytes, three.input_bytes / 2);
}

TEST(Sizing, GivesTheSurvivorOfAZoneOfTwoAWholeCopy) {
  config::Network network = *or_throw(config::parse_network(network_text(40), "test"));
  const Sizing whole = size_collectors(network, 4e6, 3);
  for (const char* zone : {"a", "a", "b", "b", "c", "c"}) network.collectors.push_back({.zone = zone});
  EXPECT_EQ(size_collectors(network, 4e6, 6).second_bytes, whole.second_bytes);
  EXPECT_EQ(size_collectors(network, 4e6, 9).input_bytes, whole.input_bytes / 2);
}

}  // namespace
}  // namespace sojourn::cluster
