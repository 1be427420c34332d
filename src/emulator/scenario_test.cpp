#include "emulator/scenario.h"

#include <gmock/gmock.h>

#include "emulator/emulation.h"

namespace sojourn::emulator {
namespace {

using testing::HasSubstr;

std::string refusal(std::string_view text) {
  const auto emulation =
      parse_scenario(text, "mine.toml").and_then([](Scenario scenario) { return Emulation::create(scenario, 1); });
  return emulation ? "accepted" : emulation.error().message;
}

TEST(Scenario, EveryBuiltInOneGivesAValidNetworkFile) {
  ASSERT_GT(built_in_scenarios().size(), 30);
  for (const BuiltInScenario& built_in : built_in_scenarios()) {
    const Scenario scenario = or_throw(load_scenario(std::string(built_in.name)));
    const auto emulation = or_throw(Emulation::create(scenario, 1));
    EXPECT_THAT(scenario.about, testing::Not(testing::IsEmpty())) << built_in.name;
    EXPECT_EQ(or_throw(emulation->network())->probes.size(), emulation->taps().size()) << built_in.name;
  }
}

TEST(Scenario, MistakesAreNamedWithTheirLine) {
  EXPECT_THAT(refusal("\n[traffic]\nlos_share = 0.1"),
              HasSubstr("mine.toml, line 3: `los_share` is not one of: packets_per"));
  EXPECT_THAT(refusal("[[path]]\nloss_share = 5"), HasSubstr("line 2: `loss_share` must be a number from 0 to 1"));
  EXPECT_THAT(refusal("[[path]]\nhop = \"lan\""), HasSubstr("must be one of: egress, wan, ingress"));
  EXPECT_THAT(refusal("[path]\nshare = 1"), HasSubstr("must be written [[path]]"));
  EXPECT_THAT(refusal("seconds = nan"), HasSubstr("must be a number"));
  EXPECT_THAT(refusal("one_in = 1.5"), HasSubstr("must be a whole number"));
  EXPECT_THAT(refusal("about = \"open"), HasSubstr("mine.toml, line 1"));
  EXPECT_THAT(refusal("[sites]\ncount = 1"), HasSubstr(fmt::format("2 to {} sites", config::most_sites)));
  EXPECT_THAT(refusal("[[spokes]]\ncount = 2046"), HasSubstr(fmt::format("2 to {} sites", config::most_sites)));
  EXPECT_THAT(refusal("[[spokes]]\nedges = 0"), HasSubstr("spokes must have edges if the hubs do"));
  EXPECT_THAT(refusal("[[spokes]]\nhubs = 0"), HasSubstr("`hubs` and `weight` above 0"));
  EXPECT_THAT(refusal("[[path]]\nqueue_ms = 5"), HasSubstr("a queue needs"));
  EXPECT_THAT(refusal("[[path]]\nsrc = 'North'"), HasSubstr(R"("North" matches no name; they are like "north")"));
  EXPECT_THAT(refusal("[[tap]]\nprobe = 'north'"), HasSubstr(R"(they are like "north-e1")"));
  EXPECT_THAT(load_scenario("no-such").error().message, HasSubstr("reference"));
}

TEST(Scenario, TheReferenceLoadFillsEveryTapAndIsUneven) {
  const auto emulation = or_throw(Emulation::create(or_throw(load_scenario("reference")), 1));
  EXPECT_EQ(emulation->taps().size(), 160);
  std::vector<double> sent(40);
  std::vector<double> rates;
  uint64_t flows = 0;
  for (const Route& route : emulation->routes()) {
    sent[route.src] += route.packets_per_second;
    rates.push_back(route.packets_per_second);
    flows += route.flows;
  }
  EXPECT_THAT(sent, testing::Each(testing::DoubleNear(400'000, 8'000)));
  EXPECT_NEAR(flows, 500'000, 5'000);
  std::ranges::sort(rates);
  EXPECT_GT(rates.back(), 30 * rates[rates.size() / 2]);
}

TEST(Scenario, TheBackboneLoadHasItsStatedSize) {
  const auto emulation = or_throw(Emulation::create(or_throw(load_scenario("backbone")), 1));
  EXPECT_EQ(emulation->sites().size(), 400);
  EXPECT_EQ(emulation->taps().size(), 1000);
  const double records_per_packet = stage_count * emulation->scenario().kept_share();
  double packets = 0;
  double hot = 0;
  double through_hubs = 0;
  double multicast = 0;
  uint64_t flows = 0;
  for (const Route& route : emulation->routes()) {
    for (const Detour& detour : route.detours) through_hubs += detour.rule.flow_share * route.packets_per_second;
    for (const StreamRule& stream : route.streams) multicast += stream.per_second;
    EXPECT_LT(std::min(route.src, route.dst), 8) << "spokes talk only to hubs";
    packets += route.packets_per_second;
    if (route.src + route.dst == 1) hot += route.packets_per_second;
    flows += route.flows;
  }
  EXPECT_NEAR(packets, 64e6, 0.1e6);
  EXPECT_NEAR(packets * records_per_packet, 40e6, 0.1e6);
  EXPECT_NEAR(hot * records_per_packet, 4e6, 0.01e6);
  EXPECT_NEAR(through_hubs / packets, 0.5, 0.005);
  EXPECT_NEAR(multicast / packets, 0.1, 0.005);
  EXPECT_NEAR(flows, 5e6, 0.01e6);
}

TEST(Scenario, TheMostSitesEachHaveTheirOwnAddresses) {
  Scenario scenario;
  scenario.spokes.push_back({{.count = static_cast<uint32_t>(config::most_sites - scenario.sites.count)}});
  const config::NetworkPtr network = or_throw(or_throw(Emulation::create(scenario, 1))->network());
  EXPECT_EQ(network->probes.size(), 4 * config::most_sites);
  for (size_t site = 0; site < config::most_sites; ++site) {
    const std::vector<Prefix>& prefixes = network->site(config::id_of(site_name(site)))->prefixes;
    for (const bool ipv6 : {false, true})
      EXPECT_TRUE(prefixes.at(ipv6 ? 1 : 0).contains(host_address(site, 300, ipv6))) << site;
  }
}

TEST(Scenario, AHotLaneTakesItsShare) {
  const auto emulation = or_throw(Emulation::create(or_throw(load_scenario("hot-lane")), 1));
  double hot = 0;
  double all = 0;
  for (const Route& route : emulation->routes()) {
    all += route.packets_per_second;
    if (route.src + route.dst == 1) hot += route.packets_per_second;
  }
  EXPECT_NEAR(all, 16e6, 0.1e6);
  EXPECT_NEAR(hot / all, 0.333, 0.005);
}

}  // namespace
}  // namespace sojourn::emulator
