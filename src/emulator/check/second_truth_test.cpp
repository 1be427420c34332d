// A wrong row is excused only if a second truth gives the very same captures. Each excuse is built here.
#include <gmock/gmock.h>

#include "emulator/capture_writer.h"
#include "emulator/check/truth.h"
#include "emulator/site_feed.h"

namespace sojourn::emulator {
namespace {

constexpr std::string_view calm_network = R"(
  one_in = 1
  sites.count = 2
  sites.least_delay_ms = 20
  sites.most_delay_ms = 20
  traffic = { packets_per_second = 0, loss_share = 0, jitter = false }
)";

struct World {
  std::vector<Bytes> captures;
  /// From north to ops, by segment: the packets delivered, and those lost.
  std::array<std::pair<int, int>, match::segment_count> fates{};
  std::vector<std::optional<Nanos>> delays;
  std::vector<Packet> packets;
  /// Between the frames that the first tap makes of each packet.
  std::vector<Nanos> tap_gaps;

  /// Only north's and ops's captures are kept, since a verdict reads no others unless there are hubs.
  explicit World(const std::string& rules, std::string_view network = calm_network, uint32_t sites = 2) {
    Scenario scenario = or_throw(parse_scenario(std::string(network) + rules, "world"));
    scenario.sites.count = sites;
    const EmulationPtr emulation = or_throw(Emulation::create(scenario, 1));
    for (size_t tap = 0; tap < emulation->taps().size(); ++tap) {
      if (emulation->taps()[tap].site > 1 && scenario.via.empty()) continue;
      SiteFeed feed(emulation, or_throw(emulation->network()), {}, {tap});
      CaptureWriter(emulation->taps()[tap]).append(or_throw(feed.take(tap, 12s)), captures.emplace_back());
    }
    const Route& route = emulation->routes().front();
    RouteTruth truth(*emulation, route);
    for (Second second = seconds_of(*emulation).begin; second < seconds_of(*emulation).end; ++second) {
      const Passages passages = truth.take(second);
      for (size_t segment = 0; segment < passages.size(); ++segment) {
        for (const Passage& passage : passages[segment]) {
          if (passage.first != second) continue;
          ++(passage.delivered ? fates[segment].first : fates[segment].second);
          delays.push_back(passage.delay);
        }
      }
    }
    for (Tick tick = 0; tick * tick_length < emulation->traffic_end(); ++tick)
      make_packets(*emulation, route, tick, packets);
    for (const Packet& packet : packets)
      tap_gaps.push_back(sight(emulation->taps()[route.stages[0][packet.via[0]]], packet, 0).doubled_after);
  }
};

void expect_same_captures_of_different_truths(const std::string& first, const std::string& second, uint32_t sites = 2) {
  const World one(first, calm_network, sites);
  const World other(second, calm_network, sites);
  EXPECT_TRUE(one.captures == other.captures);
  EXPECT_FALSE(one.fates == other.fates && one.packets.size() == other.packets.size() && one.delays == other.delays);
}

TEST(SecondTruth, ALastTapThatMissesOnlyArrivalsLooksLikeAnOutageBeforeIt) {
  const std::string stream = "stream = [{ per_second = 10 }]\n";
  expect_same_captures_of_different_truths(
      stream + R"(tap = [{ probe = "ops-e?", from_s = 2, until_s = 4, missed_share = 1, inbound_only = true }])",
      stream + R"(path = [{ hop = "ingress", from_s = 2, until_s = 4, loss_share = 1 }])");
}

TEST(SecondTruth, ALastTapThatLeaksWithNoTelltalesLooksLikeLossBeforeItBesideStrays) {
  for (const std::string way_back :
       {"", R"(, { src = "ops", rewrite = "nat" })", R"(, { src = "ops", rewrite = "ipsec" })",
        R"(, { src = "ops", loss_share = 1 })"}) {
    const auto world = [&](const std::string& stray, const std::string& loss, const std::string& taps) {
      return fmt::format(R"(
          sites.handoffs = 0
          stream = [{{ per_second = 10 }}, {{ src = "ops", dst = "north", per_second = 10, from_s = 2, until_s = 4{} }}]
          path = [{{ src = "north", hop = "ingress", from_s = 2, until_s = 4, loss_share = {} }}{}]
          tap = [{}])",
                         stray, loss, way_back, taps);
    };
    expect_same_captures_of_different_truths(
        world("", "0", R"({ probe = "ops-e?", from_s = 2, until_s = 4, missed_share = 0.999999 })"),
        world(", stray = true", "1", ""));
  }
}

TEST(SecondTruth, PacketsThatAFirstTapMissesAndThatAreThenLostLookUnsent) {
  expect_same_captures_of_different_truths(R"(
      stream = [{ per_second = 10, until_s = 6 }]
      tap = [{ probe = "north-e?", from_s = 4, missed_share = 0.999999 }]
      path = [{ hop = "egress", from_s = 4, loss_share = 1 }])",
                                           "stream = [{ per_second = 10, until_s = 4 }]");
}

// The checker excuses none of the next three. docs/limits.md has them.
TEST(SecondTruth, AGroupsFirstPacketThatAHubDropsLooksLikeItsLastThatWasLostOnTheDirectRoute) {
  const std::string group = R"(stream = [{ dst = "*", group = 1, per_second = 10 }])";
  expect_same_captures_of_different_truths(group + R"(
      via = [{ hubs = ["south"], from_s = 3 }]
      path = [{ hop = "transit", from_s = 3.01, until_s = 3.11, loss_share = 1 }])",
                                           group + R"(
      via = [{ hubs = ["south"], from_s = 3.1 }]
      path = [{ dst = "ops", from_s = 3, until_s = 3.1, loss_share = 1 }])",
                                           3);
}

/// South sends a group on to east, and to ops from the given time.
std::string hub_feeding_ops_from(int from_s, bool turns_round, std::string_view more) {
  return fmt::format(R"(stream = [{{ dst = "*", group = 1, per_second = 10 }}]
                        via = [{{ dst = "east", hubs = ["south"], turn_round = {1} }},
                               {{ dst = "ops", hubs = ["south"], turn_round = {1}, from_s = {0} }}]
                        {2})",
                     from_s, turns_round, more);
}

TEST(SecondTruth, ABlindReceiverThatHasAGroupDirectLooksFedByAHubThatFeedsAnother) {
  const std::string_view blind = R"(tap = [{ probe = "ops-*", missed_share = 1 }])";
  expect_same_captures_of_different_truths(hub_feeding_ops_from(0, false, blind),
                                           hub_feeding_ops_from(99, false, blind), 4);
}

TEST(SecondTruth, WithNoJitterAGroupThatComesDirectLooksFedByAHubOnTheSameCarrier) {
  expect_same_captures_of_different_truths(
      hub_feeding_ops_from(0, true, ""),
      hub_feeding_ops_from(99, true, R"(path = [{ dst = "ops", delay_ms = 0.025 }])"), 4);
}

TEST(SecondTruth, PingsThatARouterTakesAndDoesNotAnswerLookLostBehindIt) {
  const std::string pings = "stream = [{ per_second = 10, to_router = true }]\n";
  expect_same_captures_of_different_truths(pings, pings + R"(path = [{ hop = "ingress", loss_share = 1 }])");
}

/// Its answers are cut off from 2.5 s to 6 s. Until they come, it may as well be down, and move only then.
/// That holds only at the path's two sites, so the checker does not excuse it.
TEST(SecondTruth, ASubnetThatMovesAndWhoseAnswersDoNotComeLooksDown) {
  const auto world = [](int moved_at_s, std::string_view cut, std::string_view more) {
    return fmt::format(R"(stream = [{{ per_second = 10, answered = true, moved_to = "south", moved_at_s = {} }}]
                          path = [{{ {}, from_s = 2.5, until_s = 6.1, loss_share = 1 }}{}])",
                       moved_at_s, cut, more);
  };
  for (const char* cut : {R"(src = "ops", hop = "egress")", R"(src = "north", hop = "ingress")"}) {
    expect_same_captures_of_different_truths(
        world(3, cut, ""), world(6, cut, R"(, { src = "north", from_s = 3, until_s = 6, loss_share = 1 })"), 3);
  }
}

TEST(SecondTruth, ACopyOnEachCarrierLooksLikeADuplicateWhereHandOffsSeeEachOthersFrames) {
  const std::string mirrored = "stream = [{ per_second = 10 }]\ntap = [{ probe = \"*-h?\", sees_siblings = true }]\n";
  expect_same_captures_of_different_truths(mirrored + "path = [{ both_carriers = true }]",
                                           mirrored + R"(path = [{ hop = "egress", duplicate_after_ms = 1e-9 }])");
}

TEST(SecondTruth, ABeatThatIsLateAndLandsOnALostOneLooksLikeThatOneDelivered) {
  const std::string beats = "stream = [{ per_second = 10, cycle = 1 }]\n";
  expect_same_captures_of_different_truths(
      beats +
          R"(path = [{ from_s = 2, until_s = 2.1, delay_ms = 2300 }, { from_s = 4.3, until_s = 4.4, loss_share = 1 }])",
      beats + "path = [{ from_s = 2, until_s = 2.1, loss_share = 1 }]");
}

TEST(SecondTruth, ASlowTwinThatLandsWhenAnotherWasDueLooksLikeThatOne) {
  const std::string beats = "stream = [{ per_second = 10, cycle = 1 }]\n";
  const auto first_and_second = [&](std::string_view first, std::string_view second) {
    return beats + fmt::format("path = [{{ from_s = 2, until_s = 2.1, {} }}, {{ from_s = 2.1, until_s = 2.2, {} }}]",
                               first, second);
  };
  expect_same_captures_of_different_truths(first_and_second("delay_ms = 100", "loss_share = 1"),
                                           first_and_second("loss_share = 1", "delay_ms = 0"));
  expect_same_captures_of_different_truths(first_and_second("delay_ms = 100", "delay_ms = 150"),
                                           first_and_second("delay_ms = 250", "delay_ms = 0"));
}

TEST(SecondTruth, ACopyThatLandsWhenALostTwinWasDueLooksLikeThatTwin) {
  const std::string copied = "stream = [{ per_second = 1, until_s = 1 }]\npath = [{ duplicate_after_ms = 400 }]";
  const Packet first = World(copied).packets.at(0);
  const std::string twins = fmt::format("stream = [{{ per_second = 1, until_s = 1, run = 2, run_gap_ms = {} }}]\n",
                                        in_seconds(first.duplicate_after) * 1e3);
  expect_same_captures_of_different_truths(
      twins + fmt::format("path = [{{ until_s = {0}, duplicate_after_ms = 400 }}, {{ from_s = {0}, loss_share = 1 }}]",
                          in_seconds(first.at[0] + first.duplicate_after / 2)),
      twins);
}

TEST(SecondTruth, ACopyOfBytesThatNoSourceTapSawLooksLikeATwin) {
  for (const auto& [stream, taps] :
       {std::pair("stray = true", ""), {"stray = false", "tap = [{ probe = 'north-*', missed_share = 1 }]\n"}}) {
    // A second packet that follows by a minute is in no capture.
    const auto twins = [&, stream = stream, taps = taps](double gap_ms) {
      return fmt::format("stream = [{{ per_second = 1, until_s = 1, run = 2, run_gap_ms = {}, {} }}]\n{}", gap_ms,
                         stream, taps);
    };
    const std::string copied = twins(60'000) + "path = [{ until_s = 2, duplicate_after_ms = 400 }]";
    const World one(copied);
    const World other(twins(in_seconds(one.packets.at(0).duplicate_after) * 1e3));
    EXPECT_TRUE(one.captures == other.captures);
    EXPECT_NE(one.packets.at(0).duplicated_from, other.packets.at(0).duplicated_from);
  }
}

TEST(SecondTruth, ATwinThatOnlyTheFirstTapMissedLooksLikeACopyMadeBehindIt) {
  // A second packet that follows by a minute is in no capture.
  const auto twins = [](double gap_ms) {
    return fmt::format("stream = [{{ per_second = 1, until_s = 1, run = 2, run_gap_ms = {} }}]\n", gap_ms);
  };
  const World copied(twins(60'000) + "path = [{ hop = 'egress', until_s = 2, duplicate_after_ms = 400 }]");
  const Packet& first = copied.packets.at(0);
  const World missed(twins(in_seconds(first.duplicate_after) * 1e3) +
                     fmt::format("tap = [{{ probe = 'north-e?', from_s = {}, missed_share = 0.999999 }}]",
                                 in_seconds(first.at[0] + first.duplicate_after / 2)));
  EXPECT_TRUE(copied.captures == missed.captures);
  EXPECT_NE(copied.packets.at(0).duplicated_from, missed.packets.at(0).duplicated_from);
}

TEST(SecondTruth, ACopyBehindANatLooksLikeAnotherHostsPacket) {
  const std::string pings = R"(
      stream = [{ per_second = 1, until_s = 1, to_router = true }, { per_second = 1, until_s = 1, to_router = true }]
      [[path]]
      rewrite = "nat"
  )";
  const std::vector<Packet> sent = World(pings).packets;
  const auto [first, second] = std::minmax(sent.at(0).at[1], sent.at(1).at[1]);
  const double between = in_seconds(first + second) / 2;
  const std::string copied =
      pings +
      fmt::format("[[path]]\nuntil_s = {0}\nduplicate_after_ms = 5000\n[[path]]\nfrom_s = {0}\nloss_share = 1\n",
                  between);
  const Nanos trail = std::ranges::max(World(copied).packets, {}, &Packet::duplicate_after).duplicate_after;
  expect_same_captures_of_different_truths(
      copied,
      pings + fmt::format("[[path]]\nfrom_s = {}\ndelay_ms = {}\n", between, in_seconds(first + trail - second) * 1e3));
}

TEST(SecondTruth, ARunOfThreeThatLosesTwoLooksLikeATapThatMakesThreeFrames) {
  const auto run = [](Nanos gap) {
    return fmt::format("stream = [{{ per_second = 1, until_s = 1, run = 3, run_gap_ms = {} }}]\n",
                       in_seconds(gap) * 1e3);
  };
  const std::string tripled = run(60s) + "tap = [{ probe = 'north-e?', copies = 3 }]";
  const World world(tripled);
  const Nanos gap = world.tap_gaps.at(0);
  const World other(run(gap) + fmt::format("path = [{{ hop = 'egress', from_s = {}, loss_share = 1 }}]",
                                           in_seconds(world.packets.at(0).at[0] + gap / 2)));
  EXPECT_TRUE(world.captures == other.captures);
  EXPECT_NE(world.fates, other.fates);
}

TEST(SecondTruth, HandOffsThatSeeEachOthersFramesLookLikeASecondCarrierThatIsDown) {
  const std::string stream = "[[stream]]\nsrc = 'north'\nper_second = 10\n";
  const int other_carrier = 2 - World(stream).packets.at(0).via[1];
  expect_same_captures_of_different_truths(
      stream + "[[tap]]\nprobe = 'north-h?'\nsees_siblings = true\n",
      stream + fmt::format("[[path]]\nboth_carriers = true\n[[path]]\ncarrier = {}\nloss_share = 1\n", other_carrier));
}

TEST(SecondTruth, AHeartbeatThatAlwaysOutlastsTheWaitLooksTimelyButForItsFirstBeats) {
  const std::string beats = "stream = [{ per_second = 10, cycle = 1, until_s = 5 }]\n";
  expect_same_captures_of_different_truths(beats + "path = [{ delay_ms = 2000 }]",
                                           beats + "path = [{ until_s = 2, delay_ms = 5000 }]");
}

TEST(SecondTruth, RunsThatAllLoseTheirSecondPacketLookLikeATapThatDoubles) {
  // Each is one flow's run of two. A second packet that follows by a minute is in no capture.
  const auto run = [](size_t second, Nanos gap) {
    return fmt::format("[[stream]]\nper_second = 1\nfrom_s = {}\nuntil_s = {}\nrun = 2\nrun_gap_ms = {}\n", second,
                       second + 1, in_seconds(gap) * 1e3);
  };
  const auto between = [](Nanos from, Nanos until) {
    return fmt::format("from_s = {}\nuntil_s = {}\n", in_seconds(from), in_seconds(until));
  };
  constexpr size_t flows = 6;
  std::string doubled;
  for (size_t flow = 0; flow < flows; ++flow) doubled += run(flow, 60s);
  const World plain(doubled);
  const auto sent = [&](size_t flow) { return plain.packets.at(2 * flow).at[0]; };
  for (size_t flow = 0; flow < flows; ++flow)
    doubled += "[[tap]]\nprobe = 'north-e?'\ndoubled = true\n" + between(sent(flow) - 1us, sent(flow) + 1us);
  const std::vector<Nanos> gaps = World(doubled).tap_gaps;
  std::string runs;
  for (size_t flow = 0; flow < flows; ++flow) {
    const Nanos gap = gaps.at(2 * flow);
    runs += run(flow, gap) + "[[path]]\nhop = 'egress'\nloss_share = 1\n" +
            between(sent(flow) + gap / 2, sent(flow) + 2 * gap);
  }
  expect_same_captures_of_different_truths(doubled, runs);
}

/// Every frame is one of the stream's, so a clock shows only in their stamps.
void expect_same_captures_of_different_delays(const std::string& first, const std::string& second,
                                              const std::string& stream = "stream = [{ per_second = 1 }]\n") {
  constexpr std::string_view bare_network = R"(
    one_in = 1
    sites = { count = 2, edges = 1, handoffs = 0, least_delay_ms = 20, most_delay_ms = 20 }
    traffic = { packets_per_second = 0, loss_share = 0, jitter = false, chatter = false }
  )";
  const World one(stream + first, bare_network);
  const World other(stream + second, bare_network);
  EXPECT_TRUE(one.captures == other.captures);
  EXPECT_NE(one.delays, other.delays);
}

TEST(SecondTruth, ADeclaredClockThatIsWrongByLessThanTheDelayLooksLikeAnotherDelay) {
  expect_same_captures_of_different_delays(
      R"(clock = [{ probe = "ops-*", max_error_us = 0, step_at_s = 0, step_ms = 2 }])",
      R"(clock = [{ probe = "ops-*", max_error_us = 0 }]
         path = [{ delay_ms = 2 }])");
}

TEST(SecondTruth, AFreeClockFarFromTheAxisMakesATimelyPacketLookLate) {
  expect_same_captures_of_different_delays(
      R"(clock = [{ probe = "ops-*", source = "none", step_at_s = 0, step_ms = 700 }]
         path = [{ delay_ms = 1900 }])",
      R"(clock = [{ probe = "ops-*", source = "none" }]
         path = [{ delay_ms = 2600 }])");
}

TEST(SecondTruth, AFreeClockThatMovesAgainstAChangeOfDelayLooksSteady) {
  expect_same_captures_of_different_delays(
      R"(clock = [{ probe = "ops-*", source = "none", step_at_s = 4, step_ms = -2 }]
         path = [{ from_s = 4, delay_ms = 2 }])",
      R"(clock = [{ probe = "ops-*", source = "none" }])");
}

TEST(SecondTruth, TwoSitesThatSlewAsOneLookLikeALongerPath) {
  expect_same_captures_of_different_delays(
      R"(clock = [{ source = "none", slew_ppm = 50000, slew_at_s = 0.01, slew_for_s = 0.01 }])",
      R"(clock = [{ source = "none" }]
         path = [{ delay_ms = 0.5 }])",
      "stream = [{ per_second = 100, until_s = 0.01 }]\n");
}

TEST(SecondTruth, StampsThatTurnLateLookLikeAQueue) {
  expect_same_captures_of_different_delays(
      R"(clock = [{ probe = "ops-*", max_error_us = 0, step_at_s = 3.55, step_ms = 0.1 }])",
      R"(clock = [{ probe = "ops-*", max_error_us = 0 }]
         path = [{ from_s = 3.55, delay_ms = 0.1 }])");
}

/// The clock may be wrong because its source smears a leap second. Or it has no source, and the minimum delays that the
/// network file declares are those of the other truth.
TEST(SecondTruth, WithTrafficBothWaysAWrongClockLooksLikeARoundTripThatDividesOtherwise) {
  const auto world = [](std::string_view source, double ahead_ms) {
    return fmt::format(R"(
        stream = [{{ per_second = 10, until_s = 2.05 }},
                  {{ src = "ops", dst = "north", per_second = 100, cycle = 1, from_s = {}, until_s = {} }}]
        clock = [{{ probe = "ops-*", source = "{}", max_error_us = 0, step_at_s = 0, step_ms = {} }}]
        path = [{{ src = "north", delay_ms = {} }}, {{ src = "ops", delay_ms = {} }}])",
                       1 - ahead_ms / 1000, 3 - ahead_ms / 1000, source, ahead_ms, 10 - ahead_ms, ahead_ms);
  };
  for (const std::string_view source : {"declared", "none"})
    expect_same_captures_of_different_delays(world(source, 0), world(source, 10), "");
}

}  // namespace
}  // namespace sojourn::emulator
