#include "emulator/check/troubles.h"

#include <gmock/gmock.h>

namespace sojourn::emulator {
namespace {

/// Whether a row from north to ops may say `inconclusive` of ops-h1, 20 s in.
bool may_be_inconclusive(const std::string& rules, bool beside_its_partner = false) {
  const Scenario scenario = or_throw(parse_scenario("one_in = 1\nseconds = 30\n" + rules, "rules"));
  const EmulationPtr emulation = or_throw(Emulation::create(scenario, 1));
  results::Row row;
  row.time = emulation->start() + 20;
  row.one_in = 1;
  row.unknown_because.push_back({Reason::inconclusive, "ops-h1"});
  if (beside_its_partner) row.unknown_because.push_back({Reason::inconclusive, "ops-h2"});
  return Troubles(*emulation, emulation->routes().front(), {})
      .bear_out({Reason::inconclusive, "ops-h1"}, row, {results::Segment::wan, 1, 2}, {});
}

TEST(Troubles, AFarTapMayBeSuspectedOnlyIfItsSiteSendsStrangersOrItWasLatelyBlind) {
  EXPECT_FALSE(may_be_inconclusive(""));
  EXPECT_FALSE(may_be_inconclusive(R"(path = [{ src = "south", rewrite = "nat" }])"));
  EXPECT_TRUE(may_be_inconclusive(R"(path = [{ src = "ops", rewrite = "nat" }])"));
  EXPECT_FALSE(may_be_inconclusive(R"(path = [{ src = "ops", rewrite = "nat", until_s = 5 }])"));
  EXPECT_FALSE(may_be_inconclusive(R"(tap = [{ probe = "ops-h1", until_s = 5, missed_share = 0.1 }])"));
  EXPECT_FALSE(may_be_inconclusive(R"(tap = [{ probe = "ops-e1", until_s = 9, missed_share = 0.1 }])"));
  EXPECT_TRUE(may_be_inconclusive(R"(tap = [{ probe = "ops-h1", until_s = 9, missed_share = 0.1 }])"));
}

TEST(Troubles, StrangersCastDoubtOnlyOnTheTapsOfTheSiteThatSendsThem) {
  const auto may_doubt = [](const std::string& site, const std::string& probe, SegmentEnds ends, Doubts doubts = {}) {
    const std::string rules = "seconds = 30\npath = [{ src = '" + site + "', dst = 'south', rewrite = 'nat' }]";
    const EmulationPtr emulation = or_throw(Emulation::create(or_throw(parse_scenario(rules, "rules")), 1));
    results::Row row;
    row.time = emulation->start() + 20;
    row.one_in = 1;
    return Troubles(*emulation, emulation->routes().front(), {})
        .bear_out({Reason::inconclusive, probe}, row, ends, doubts);
  };
  EXPECT_TRUE(may_doubt("north", "north-h1", {results::Segment::egress, 0, 1}));
  EXPECT_FALSE(may_doubt("ops", "north-h1", {results::Segment::egress, 0, 1}));
  EXPECT_TRUE(may_doubt("ops", "ops-h1", {results::Segment::ingress, 2, 3}));
  EXPECT_FALSE(may_doubt("north", "ops-h1", {results::Segment::wan, 1, 2}));
  EXPECT_TRUE(may_doubt("north", "ops-h1", {results::Segment::wan, 1, 2}, {.twins = true}));
}

TEST(Troubles, AHubsEdgeMayBeNamedOnlyIfItWasBlindAndADatagramIsMissing) {
  const auto may_name = [](const std::string& blind, Doubts doubts) {
    const std::string rules = "seconds = 30\nvia = [{ src = 'north', dst = 'ops', hubs = ['south'] }]\n" +
                              ("tap = [{ probe = '" + blind + "', missed_share = 1, declared = true }]");
    const EmulationPtr emulation = or_throw(Emulation::create(or_throw(parse_scenario(rules, "rules")), 1));
    results::Row row;
    row.time = emulation->start() + 20;
    return Troubles(*emulation, emulation->routes().front(), {})
        .bear_out({Reason::capture_drops, "south-e1"}, row, {results::Segment::wan, 1, 2}, doubts);
  };
  EXPECT_TRUE(may_name("south-e1", {.missing_datagram = true}));
  EXPECT_FALSE(may_name("south-e1", {}));
  EXPECT_FALSE(may_name("south-h1", {.missing_datagram = true}));
}

TEST(Troubles, APingInVainCastsDoubtOnlyOnTheFarStage) {
  const EmulationPtr emulation = or_throw(Emulation::create(or_throw(parse_scenario("seconds = 30", "rules")), 1));
  const auto may_say = [&](Reason reason, const std::string& probe) {
    return Troubles(*emulation, emulation->routes().front(), {})
        .bear_out({reason, probe}, {.time = emulation->start() + 20}, {results::Segment::wan, 1, 2},
                  {.ping_in_vain = true});
  };
  EXPECT_TRUE(may_say(Reason::inconclusive, "ops-h1"));
  EXPECT_FALSE(may_say(Reason::tap_silent, "ops-h1"));
  for (const char* other : {"north-h2", "ops-e1", "south-h1", "nobody"})
    EXPECT_FALSE(may_say(Reason::inconclusive, other)) << other;
}

TEST(Troubles, AHealthyFarTapMayBeSuspectedOnlyBesideItsLeakyPartner) {
  const std::string leak = R"(tap = [{ probe = "ops-h2", missed_share = 0.1 }])";
  EXPECT_FALSE(may_be_inconclusive(leak));
  EXPECT_TRUE(may_be_inconclusive(leak, true));
}

/// Whether a row from north to ops may say `unlisted_tunnel` of that probe, 20 s in.
bool may_name_a_tunnel(const std::string& rules, const std::string& probe = "ops-h1",
                       SegmentEnds ends = {results::Segment::wan, 1, 2}) {
  const EmulationPtr emulation =
      or_throw(Emulation::create(or_throw(parse_scenario("seconds = 30\n" + rules, "rules")), 1));
  results::Row row;
  row.time = emulation->start() + 20;
  row.from = "north-h3";
  return Troubles(*emulation, emulation->routes().front(), {})
      .bear_out({Reason::unlisted_tunnel, probe}, row, ends, {});
}

TEST(Troubles, AVpnUserIsAReasonOnlyIfAFrameOfItCameInTime) {
  const std::string vpn = "[traffic]\nvpn_declared = false\nvpn_per_second = ";
  EXPECT_TRUE(may_name_a_tunnel(vpn + "1"));
  EXPECT_FALSE(may_name_a_tunnel(vpn + "0"));
  EXPECT_FALSE(may_name_a_tunnel(vpn + "0.1")) << "its frames come at 18 s and 28 s";
  EXPECT_FALSE(may_name_a_tunnel(vpn + "1\nvpn_from_s = 24"));
  EXPECT_TRUE(may_name_a_tunnel("[traffic]\nvpn_per_second = 1")) << "the declaration may be wrong";
  EXPECT_FALSE(may_be_inconclusive("[traffic]\nvpn_per_second = 1"));
  EXPECT_FALSE(may_name_a_tunnel(vpn + "1", "north-h1"));
  EXPECT_FALSE(may_name_a_tunnel(vpn + "1", "north-h1", {results::Segment::egress, 0, 1})) << "it only comes in";
  EXPECT_FALSE(may_name_a_tunnel(vpn + "1", "ops-e1", {results::Segment::ingress, 2, 3})) << "it came in before";
}

TEST(Troubles, LossIsOwedBesideAVpnUserThatTheFileRulesOut) {
  const auto is_owed = [](const std::string& keys) {
    const std::string rules = "seconds = 30\n[traffic]\nvpn_per_second = 1\n" + keys;
    const EmulationPtr emulation = or_throw(Emulation::create(or_throw(parse_scenario(rules, "rules")), 1));
    const Route& route = emulation->routes().front();
    Packet packet;
    packet.via[1] = emulation->taps()[route.stages[1].back()].ordinal;
    return !Troubles(*emulation, route, {}).may_be_in_a_tunnel(packet, 20s, {results::Segment::wan, 1, 2});
  };
  EXPECT_FALSE(is_owed("vpn_declared = false"));
  EXPECT_TRUE(is_owed(""));
  EXPECT_TRUE(is_owed("vpn_declared = false\n[[standby]]\nbetween = ['north', 'ops']")) << "its circuit has two ends";
}

TEST(Troubles, APublicTunnelIsAReasonOnlyWhereAndWhileItPasses) {
  const auto tunnel = [](const std::string& keys) { return "path = [{ rewrite = 'public_ipsec', " + keys + " }]"; };
  EXPECT_TRUE(may_name_a_tunnel(tunnel("src = 'south', dst = 'ops'")));
  EXPECT_FALSE(may_name_a_tunnel(tunnel("src = 'south', dst = 'north'")));
  EXPECT_FALSE(may_name_a_tunnel(tunnel("src = 'south', until_s = 15")));
  EXPECT_FALSE(may_name_a_tunnel(tunnel("src = 'south', from_s = 24")));
  EXPECT_FALSE(may_name_a_tunnel(tunnel("src = 'ops', hop = 'wan'"))) << "it begins beyond the hand-offs";
}

TEST(Troubles, TheRoutesOwnTunnelHoldsNothingWhileAnOutageStopsItsFrames) {
  const auto may_hold_a_packet_at_20_s = [](const std::string& loss) {
    const std::string rules = "seconds = 30\npath = [{ rewrite = 'ipsec', host_share = 0.5 }, { " + loss + " }]";
    const EmulationPtr emulation = or_throw(Emulation::create(or_throw(parse_scenario(rules, "rules")), 1));
    return Troubles(*emulation, emulation->routes().front(), {})
        .may_be_in_a_tunnel({}, 20s, {results::Segment::wan, 1, 2});
  };
  EXPECT_FALSE(may_hold_a_packet_at_20_s("loss_share = 1, from_s = 15, until_s = 25"));
  EXPECT_TRUE(may_hold_a_packet_at_20_s("loss_share = 1, from_s = 15, until_s = 21")) << "they are back in its wait";
  EXPECT_TRUE(may_hold_a_packet_at_20_s("loss_share = 1, from_s = 20, until_s = 25")) << "some are under way";
  EXPECT_TRUE(may_hold_a_packet_at_20_s("loss_share = 0.9"));
  EXPECT_TRUE(may_hold_a_packet_at_20_s("loss_share = 1, carrier = 1"));
}

TEST(Troubles, ASilentTapIsNotCapturingOnlyIfNoFrameEverFollows) {
  const auto may_be_stopped = [](const std::string& keys) {
    const std::string rules = "seconds = 30\ntap = [{ probe = 'ops-h1', " + keys + " }]";
    const EmulationPtr emulation = or_throw(Emulation::create(or_throw(parse_scenario(rules, "rules")), 1));
    results::Row row;
    row.time = emulation->start() + 15;
    return Troubles(*emulation, emulation->routes().front(), {})
        .bear_out({Reason::not_capturing, "ops-h1"}, row, {results::Segment::wan, 1, 2}, {});
  };
  EXPECT_TRUE(may_be_stopped("from_s = 10, missed_share = 1"));
  EXPECT_FALSE(may_be_stopped("from_s = 25, missed_share = 1"));
  EXPECT_FALSE(may_be_stopped("from_s = 10, missed_share = 0.9"));
  EXPECT_FALSE(may_be_stopped("from_s = 10, missed_share = 1, until_s = 29"));
  EXPECT_FALSE(may_be_stopped("from_s = 10, missed_share = 1, lldp_gap_s = 1"));
}

TEST(Troubles, AReasonMayLieAsMuchFurtherOffAsTheProbesSaidThatTheirClocksMayBe) {
  const std::string drops =
      R"(tap = [{ probe = "ops-h1", from_s = 26, until_s = 27, missed_share = 1, declared = true }])";
  const EmulationPtr emulation =
      or_throw(Emulation::create(or_throw(parse_scenario("seconds = 30\n" + drops, "drops")), 1));
  const Route& route = emulation->routes().front();
  results::Row row;
  row.time = emulation->start() + 20;
  const auto is_true_if = [&](int stage, Second second, double error_s) {
    Mishaps mishaps;
    mishaps.stated_errors_s[route.stages[stage].front()][second] = error_s;
    return Troubles(*emulation, route, mishaps)
        .bear_out({Reason::capture_drops, "ops-h1"}, row, {results::Segment::wan, 1, 2}, {});
  };
  EXPECT_TRUE(is_true_if(1, 20, 1.6));
  EXPECT_FALSE(is_true_if(1, 20, 1.4));
  EXPECT_FALSE(is_true_if(0, 20, 1.6)) << "that probe is at neither end of the segment";
  EXPECT_FALSE(is_true_if(1, 10, 1.6)) << "it said so of another time";
}

}  // namespace
}  // namespace sojourn::emulator
