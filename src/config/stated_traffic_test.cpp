#include "config/stated_traffic.h"

#include <gmock/gmock.h>

namespace sojourn::config {
namespace {

Result<NetworkPtr> star_with(std::string_view at_hub, std::string_view at_branch) {
  return parse_network(fmt::format(R"(site = [
  {{name = "hub", prefixes = "10.1.0.0/16"{}}},
  {{name = "spare-hub", prefixes = "10.2.0.0/16"}},
  {{name = "branch", prefixes = "10.3.0.0/16"{}}},
  {{name = "shop", prefixes = "10.4.0.0/16", talks_to = "hub"}}]
probe = [{{name = "tap", site = "hub", position = "edge"}}])",
                                   at_hub, at_branch),
                       "net.toml");
}

std::vector<size_t> peer_counts(const Result<NetworkPtr>& network) {
  const auto traffic = stated_traffic_of(*or_throw(network));
  std::vector<size_t> counts;
  for (const char* site : {"hub", "spare-hub", "branch", "shop"}) counts.push_back(traffic.at(id_of(site)).peers);
  return counts;
}

TEST(StatedTraffic, SitesTalkIfEitherListsTheOtherOrNeitherHasAList) {
  using testing::ElementsAre;
  EXPECT_THAT(peer_counts(star_with("", "")), ElementsAre(3, 2, 2, 1));
  EXPECT_THAT(peer_counts(star_with("", R"(, talks_to = ["hub", "shop"])")), ElementsAre(3, 1, 2, 2));
  EXPECT_THAT(peer_counts(star_with(R"(, talks_to = "shop")", "")), ElementsAre(1, 1, 1, 1));
}

TEST(StatedTraffic, GivesARateOnlyWhereItIsStatedAndNeedsLevel3) {
  const NetworkPtr network = or_throw(star_with(", packets_per_second = 2e6", ""));
  EXPECT_EQ(stated_traffic_of(*network).at(id_of("hub")).packets_per_second, 2e6);
  EXPECT_EQ(stated_traffic_of(*network).at(id_of("shop")).packets_per_second, std::nullopt);
  EXPECT_EQ(network->needed_level, 3);
}

TEST(StatedTraffic, RefusesMistakesAtTheirLines) {
  using testing::HasSubstr;
  EXPECT_THAT(star_with("", R"(, talks_to = "hubb")").error().message, HasSubstr("net.toml:4:"));
  EXPECT_THAT(star_with("", R"(, talks_to = "branch")").error().message, HasSubstr("remove it from talks_to"));
  EXPECT_THAT(star_with(", packets_per_second = -1", "").error().message, HasSubstr("net.toml:2:"));
  EXPECT_FALSE(star_with(", packets_per_second = nan", ""));
}

}  // namespace
}  // namespace sojourn::config
