#include "config/history.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace sojourn::config {
namespace {

NetworkPtr named(const std::string& first, const std::string& second) {
  return or_throw(parse_network(fmt::format(R"(
site = [{{name = "{0}", prefixes = "10.1.0.0/16"}}, {{name = "{1}", prefixes = "10.2.0.0/16"}}]
probe = [{{name = "p1", site = "{0}", position = "handoff"}}, {{name = "p2", site = "{1}", position = "handoff"}}]
)",
                                            first, second),
                                "test"));
}

TEST(History, ANameFollowsItsNewestBearer) {
  History history{{0, named("dc", "fresh")}, {100, named("old", "fresh")}};
  EXPECT_THAT(other_names(history, "dc", 50, 150), testing::ElementsAre("old"));
  history.push_back({200, named("old", "dc")});
  EXPECT_THAT(other_names(history, "dc", 250, 300), testing::IsEmpty());
  EXPECT_THAT(other_names(history, "dc", 150, 300), testing::ElementsAre("fresh"));
}

}  // namespace
}  // namespace sojourn::config
