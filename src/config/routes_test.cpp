#include "config/routes.h"

#include <gmock/gmock.h>

namespace sojourn::config {
namespace {

using namespace testing;

/// Each site and probe takes one line, and `more` begins on line 13.
Result<NetworkPtr> parse(std::string_view via, std::string_view more = "", std::string_view green = "green") {
  return parse_network(fmt::format(R"(site = [
  {{name = "north", prefixes = "10.1.0.0/16", via = {}}},
  {{name = "hub", prefixes = "10.2.0.0/16"}},
  {{name = "ops", prefixes = "10.3.0.0/16"}}, {{name = "east", prefixes = "10.4.0.0/16"}}]
probe = [
  {{name = "north-red", site = "north", position = "handoff", circuit = "red"}},
  {{name = "hub-red", site = "hub", position = "handoff", circuit = "red"}},
  {{name = "hub-blue", site = "hub", position = "handoff", circuit = "blue"}},
  {{name = "hub-edge", site = "hub", position = "edge"}},
  {{name = "ops-blue", site = "ops", position = "handoff", circuit = "blue"}},
  {{name = "ops-green", site = "ops", position = "handoff", circuit = "green"}},
  {{name = "east-green", site = "east", position = "handoff", circuit = "{}"}}]
{})",
                                   via, green, more),
                       "net.toml");
}

Lane lane(std::string_view one, std::string_view other) { return Lane::between(id_of(one), id_of(other)); }

TEST(Routes, ALanePassesWhatEitherEndLists) {
  const auto network = or_throw(parse(R"(["hub"])"));
  EXPECT_THAT(sites_on_the_way(*network, lane("ops", "north")), ElementsAre(id_of("hub")));
  EXPECT_THAT(sites_on_the_way(*network, lane("hub", "north")), IsEmpty());
  EXPECT_TRUE(has_legs(*network, lane("hub", "north")));
  EXPECT_FALSE(has_legs(*network, lane("hub", "ops")));
}

TEST(Routes, ALaneUsesOnlyTheCircuitsBetweenItsSites) {
  const auto network = or_throw(parse(R"("hub")"));
  EXPECT_THAT(probes_of(*network, lane("north", "ops"), id_of("ops")), ElementsAre(id_of("ops-blue")));
  EXPECT_THAT(probes_of(*network, lane("north", "ops"), id_of("hub")),
              ElementsAre(id_of("hub-blue"), id_of("hub-red")));
  EXPECT_THAT(probes_of(*network, lane("hub", "ops"), id_of("hub")), ElementsAre(id_of("hub-blue"), id_of("hub-edge")));
  EXPECT_THAT(probes_of(*network, lane("hub", "east"), id_of("hub")), SizeIs(3));
}

Result<NetworkPtr> parse_fed_by(std::string_view feeds) {
  return parse("'hub'",
               fmt::format("[[multicast]]\ngroups = '239.1.1.1'\nreceivers = ['ops', 'hub']\nfed_by = {}", feeds));
}

TEST(Routes, AReceiverMaySayWhoFeedsIt) {
  const auto network = or_throw(parse_fed_by("{ ops = ['source', 'hub'] }"));
  EXPECT_THAT(network->multicast.at(0).fed_by, ElementsAre(FieldsAre(id_of("ops"), true, ElementsAre(id_of("hub")))));
  EXPECT_EQ(network->needed_level, 3);
}

TEST(Routes, ASitesWordOnOutsideTunnelsBeatsTheNetworks) {
  EXPECT_EQ(or_throw(parse("[]"))->site(id_of("ops"))->outside_tunnels, OutsideTunnels::unknown);
  const auto network = or_throw(parse("[], outside_tunnels = 'unknown'", "[matching]\noutside_tunnels = 'unrelated'"));
  EXPECT_EQ(network->site(id_of("north"))->outside_tunnels, OutsideTunnels::unknown);
  EXPECT_EQ(network->site(id_of("ops"))->outside_tunnels, OutsideTunnels::unrelated);
}

TEST(Routes, EachMistakeIsRefusedWithItsLineAndRemedy) {
  const auto multicast = [](std::string_view groups, std::string_view receivers) {
    return parse("[]", fmt::format("[[multicast]]\ngroups = {}\nreceivers = {}", groups, receivers));
  };
  EXPECT_THAT(or_throw(multicast("['239.1.0.0/16', 'ff3e::/32']", "['ops', 'hub']"))->multicast.at(0).receivers,
              UnorderedElementsAre(id_of("ops"), id_of("hub")));
  const std::vector<std::tuple<Result<NetworkPtr>, int, std::string_view>> cases{
      {parse("['hbu']"), 2, R"(did you mean "hub"?)"},
      {parse("['hub',\n'north']"), 3, "cannot pass through itself"},
      {parse("['hub', 'hub']"), 2, "list it only once"},
      {parse("[7]"), 2, "names in quotes"},
      {parse("[]", "", "gren"), 11, R"(no other site has a hand-off on circuit "green"; did you mean "gren"?)"},
      {parse("[]", "", ""), 12, "circuit must have 1 to 63 bytes"},
      {parse("[]", "[[multicast]]\nreceivers = ['ops']"), 13, "lacks groups"},
      {parse("[]", "[[multicast]]\ngroups = '239.1.1.1'"), 13, "lacks receivers"},
      {multicast("'239.1.1.1'", "[]"), 15, "list at least one site"},
      {multicast("'239.1.1.1'", "['opz']"), 15, R"(did you mean "ops"?)"},
      {multicast("'10.0.0.0/8'", "'ops'"), 14, "224.0.0.0/4 or ff00::/8"},
      {multicast("'ff02::1'", "'ops'"), 14, "never leaves its link"},
      {multicast("['239.1.1.1', '239.1.1.1']", "'ops'"), 14, "already listed on line 14"},
      {parse_fed_by("{ opz = 'hub' }"), 16, R"(did you mean "ops"?)"},
      {parse_fed_by("{ hub = 'hub' }"), 16, "cannot feed itself"},
      {parse_fed_by("{ ops = 'east' }"), 16, "is in no site's via"},
      {parse_fed_by("{ ops = [] }"), 16, "names nothing"},
      {parse_fed_by("['hub']"), 16, "must be a table"},
      {parse("[], outside_tunnels = 'none'"), 2, "unrelated"},
  };
  for (const auto& [network, line, remedy] : cases) {
    ASSERT_FALSE(network) << remedy;
    EXPECT_THAT(network.error().message, AllOf(StartsWith(fmt::format("net.toml:{}: ", line)), HasSubstr(remedy)));
  }
}

}  // namespace
}  // namespace sojourn::config
