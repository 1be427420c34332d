#include <gmock/gmock.h>

#include "config/network.h"

namespace sojourn::config {
namespace {

using namespace testing;

/// `tunnels` begins on line 6.
Result<NetworkPtr> parse_with_tunnels(std::string_view tunnels, std::string_view circuit = ", circuit = 'violet-1'") {
  return parse_network(fmt::format(R"(site = [
  {{name = "west", prefixes = "10.1.0.0/16"}},
  {{name = "ops", prefixes = ["10.2.0.0/16", "192.0.2.0/24"]}},
  {{name = "east", prefixes = ["10.3.0.0/16", "0.0.0.0/0"]}}]
probe = [{{name = "west-h1", site = "west", position = "handoff"{}}}]
{})",
                                   circuit, tunnels),
                       "net.toml");
}

std::string tunnel_table(std::string_view sites, std::string_view outer, std::string_view more = "") {
  return fmt::format("[[tunnel]]\nsites = [{}]\nouter = [{}]\n{}\n", sites, outer, more);
}

std::vector<std::string> prefixes_as_text(const Network& network, std::string_view site) {
  std::vector<std::string> texts;
  std::ranges::transform(network.site(id_of(site))->prefixes, std::back_inserter(texts), format_prefix);
  return texts;
}

TEST(Tunnels, OuterAddressesBecomeTheirSitesPrefixesOnceEach) {
  const auto network = or_throw(
      parse_with_tunnels(tunnel_table("'west', 'ops'", "'198.51.100.6/31', '203.0.113.0/29'", "circuit = 'violet-1'") +
                         tunnel_table("'ops', 'east'", "'203.0.113.0/29', '198.51.100.8/31'") +
                         tunnel_table("'ops', 'west'", "'2001:db8:2::/64', '2001:db8:1::/64'") +
                         tunnel_table("'ops', 'west'", "'192.0.2.0/24', '10.1.0.0/16'")));
  EXPECT_THAT(prefixes_as_text(*network, "west"), ElementsAre("10.1.0.0/16", "198.51.100.6/31", "2001:db8:1::/64"));
  EXPECT_THAT(prefixes_as_text(*network, "ops"),
              ElementsAre("10.2.0.0/16", "192.0.2.0/24", "203.0.113.0/29", "2001:db8:2::/64"));
  EXPECT_THAT(prefixes_as_text(*network, "east"), ElementsAre("10.3.0.0/16", "0.0.0.0/0", "198.51.100.8/31"));
}

TEST(Tunnels, OnlyAFileWithOneNeedsLevelThree) {
  EXPECT_EQ(or_throw(parse_with_tunnels(""))->needed_level, first_level);
  const auto network = or_throw(parse_with_tunnels(tunnel_table("'west', 'ops'", "'198.51.100.7', '203.0.113.1'")));
  EXPECT_EQ(network->needed_level, 3);
  EXPECT_EQ(network->newest_key, "tunnel");
}

TEST(Tunnels, AnEndMayLieInThePeersSubnetOrDefaultRoute) {
  EXPECT_TRUE(parse_with_tunnels(tunnel_table("'west', 'ops'", "'192.0.2.7', '192.0.2.1'")));
  EXPECT_TRUE(parse_with_tunnels(tunnel_table("'west', 'east'", "'198.51.100.7', '10.2.0.1'")));
}

TEST(Tunnels, EachMistakeIsRefusedWithItsLineAndRemedy) {
  const std::string_view sites = "'west', 'ops'";
  const std::string_view outer = "'198.51.100.7', '203.0.113.1'";
  const auto expect_refused = [](const Result<NetworkPtr>& network, int line, std::string_view remedy) {
    ASSERT_FALSE(network) << remedy;
    EXPECT_THAT(network.error().message, AllOf(StartsWith(fmt::format("net.toml:{}: ", line)), HasSubstr(remedy)));
  };
  const std::vector<std::tuple<std::string, int, std::string_view>> cases{
      {"[tunnel]", 6, "in double brackets"},
      {"[[tunnel]]", 6, "lacks sites"},
      {"[[tunnel]]\nsites = ['west', 'ops']", 6, "lacks outer"},
      {tunnel_table("'west'", outer), 7, "two ends"},
      {tunnel_table("'west', 'ops', 'east'", outer), 7, "one [[tunnel]] for each pair of sites"},
      {tunnel_table("'west', 'west'", outer), 7, "list it only once"},
      {tunnel_table("'west', 'opz'", outer), 7, R"(did you mean "ops"?)"},
      {tunnel_table(sites, ""), 8, R"(that of "west" and then that of "ops")"},
      {tunnel_table(sites, "'198.51.100.7'"), 8, "two addresses or prefixes"},
      {tunnel_table(sites, "'198.51.100.7',\n'203.0.113.1/29'"), 9, "write 203.0.113.0/29"},
      {tunnel_table(sites, "'198.51.100.7', '2001:db8::1'"), 8, "mixes IPv4 and IPv6"},
      {tunnel_table(sites, "'198.51.100.7', '239.1.1.1'"), 8, "is multicast"},
      {tunnel_table(sites, "'0.0.0.0/0', '203.0.113.1'"), 8, "much of the internet"},
      {tunnel_table(sites, "'198.51.100.7', '198.51.100.7'"), 8, R"(already belongs to site "west" (line 8))"},
      {tunnel_table(sites, "'10.3.0.0/16', '203.0.113.1'"), 8, R"(already belongs to site "east" (line 4))"},
      {tunnel_table(sites, "'192.0.2.1', '198.51.100.7'"), 8, R"(prefixes of "ops", but outer gives it to "west")"},
      {tunnel_table(sites, "'203.0.113.1',\n'10.1.0.1'"), 9, R"(prefixes of "west", but outer gives it to "ops")"},
      {tunnel_table(sites, outer) + tunnel_table("'ops', 'west'", outer), 12, "put outer in the order of sites"},
      {tunnel_table(sites, outer, "circuit = 'violet1'"), 9, R"(did you mean "violet-1"?)"},
      {tunnel_table(sites, outer, "circuit = ''"), 9, "use one of: violet-1"},
      {tunnel_table(sites, outer, "circut = 'violet-1'"), 9, R"(did you mean "circuit"?)"},
  };
  for (const auto& [text, line, remedy] : cases) expect_refused(parse_with_tunnels(text), line, remedy);
  expect_refused(parse_with_tunnels(tunnel_table(sites, outer, "circuit = 'violet-1'"), ""), 9,
                 "add that to the hand-offs that the tunnel passes");
}

}  // namespace
}  // namespace sojourn::config
