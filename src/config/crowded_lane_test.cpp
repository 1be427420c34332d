#include "config/crowded_lane.h"

#include <gmock/gmock.h>

#include <ctime>

namespace sojourn::config {
namespace {

/// Two hubs, each with a hand-off for every one of 128 spokes.
Result<NetworkPtr> two_full_hubs(bool names_circuits) {
  std::string text;
  for (int site = 0; site < 130; ++site) {
    text += fmt::format("[[site]]\nname = 's{0}'\nprefixes = '10.{0}.0.0/16'\n", site);
    if (site < 2) continue;
    text += "via = ['s0', 's1']\n";
    for (const int hub : {0, 1}) {
      for (const int end : {hub, site}) {
        text += fmt::format("[[probe]]\nname = 'p{}-{}-{}'\nsite = 's{}'\nposition = 'handoff'\n", hub, site, end, end);
        if (names_circuits) text += fmt::format("circuit = '{}-{}'\n", hub, site);
      }
    }
  }
  return parse_network(text, "net.toml");
}

TEST(CrowdedLane, IsRefusedUntilCircuitsNarrowIt) {
  EXPECT_THAT(two_full_hubs(false).error().message,
              testing::ContainsRegex("^net.toml:[0-9]+: .*over 256 probes.*circuit"));
  EXPECT_TRUE(two_full_hubs(true));
}

/// Four hubs with 120 spokes each, on a circuit of their own. In processor time.
std::clock_t time_to_parse_four_hubs(bool spokes_list_all) {
  std::string text;
  for (int site = 0; site < 484; ++site) {
    text += fmt::format("[[site]]\nname = 's{}'\nprefixes = '10.{}.{}.0/24'\n", site, site / 256, site % 256);
    if (site < 4) continue;
    text += spokes_list_all ? "via = ['s0', 's1', 's2', 's3']\n" : fmt::format("via = ['s{}']\n", site % 4);
    for (const int end : {site % 4, site})
      text += fmt::format("[[probe]]\nname = 'p{0}-{1}'\nsite = 's{1}'\nposition = 'handoff'\ncircuit = '{0}'\n", site,
                          end);
  }
  const std::clock_t began = std::clock();
  EXPECT_TRUE(parse_network(text, "net.toml"));
  return std::clock() - began;
}

TEST(CrowdedLane, IsSoonRuledOutWithManyHubsInEachVia) {
  EXPECT_LT(time_to_parse_four_hubs(true), 100 * time_to_parse_four_hubs(false));
}

}  // namespace
}  // namespace sojourn::config
