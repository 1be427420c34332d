#include "config/crowded_lane.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace sojourn::config
