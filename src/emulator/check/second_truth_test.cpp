// A wrong row is excused only if a second truth gives the very same captures. Each excuse is built here.
#include <gmock/gmock.h>

#include "emulator/capture_writer.h"
#include "emulator/check/truth.h"
#include "emulator/site_feed.h"

namespace sojourn::emulator {
namespace {

constexpr std::string_view calm_network = R"(
  one_in = 1
  sites = { count = 2, least_delay_ms = 20, most_delay_ms = 20 }
  traffic = { packets_per_second = 0, loss_share = 0, jitter = false }
)";

struct World {
  std::vector<Bytes> captures;
  /// From north to ops, by segment: the packets delivered, and those lost.
  std::array<std::pair<int, int>, match::segment_count> fates{};
  size_t packets = 0;

  explicit World(const std::string& rules) {
    const Scenario scenario = or_throw(parse_scenario(std::string(calm_network) + rules, "world"));
    const EmulationPtr emulation = or_throw(Emulation::create(scenario, 1));
    for (size_t tap = 0; tap < emulation->taps().size(); ++tap) {
      SiteFeed feed(emulation, or_throw(emulation->network()), {}, {tap});
      CaptureWriter(emulation->taps()[tap]).append(or_throw(feed.take(tap, 12s)), captures.emplace_back());
    }
    const Route& route = emulation->routes().front();
    RouteTruth truth(*emulation, route);
    for (Second second = seconds_of(*emulation).begin; second < seconds_of(*emulation).end; ++second) {
      const Passages passages = truth.take(second);
      for (size_t segment = 0; segment < passages.size(); ++segment) {
        for (const Passage& passage : passages[segment]) {
          if (passage.first == second) ++(passage.delivered ? fates[segment].first : fates[segment].second);
        }
      }
    }
    std::vector<Packet> made;
    for (Tick tick = 0; tick * tick_length < emulation->traffic_end(); ++tick)
      make_packets(*emulation, route, tick, made);
    packets = made.size();
  }
};

void expect_same_captures_of_different_truths(const std::string& first, const std::string& second) {
  const World one(first);
  const World other(second);
  EXPECT_TRUE(one.captures == other.captures);
  EXPECT_NE(std::pair(one.fates, one.packets), std::pair(other.fates, other.packets));
}

TEST(SecondTruth, ALastTapThatMissesOnlyArrivalsLooksLikeAnOutageBeforeIt) {
  const std::string stream = "stream = [{ per_second = 10 }]\n";
  expect_same_captures_of_different_truths(
      stream + R"(tap = [{ probe = "ops-e?", from_s = 2, until_s = 4, missed_share = 1, inbound_only = true }])",
      stream + R"(path = [{ hop = "ingress", from_s = 2, until_s = 4, loss_share = 1 }])");
}

TEST(SecondTruth, PacketsThatAFirstTapMissesAndThatAreThenLostLookUnsent) {
  expect_same_captures_of_different_truths(R"(
      stream = [{ per_second = 10, until_s = 6 }]
      tap = [{ probe = "north-e?", from_s = 4, missed_share = 0.999999 }]
      path = [{ hop = "egress", from_s = 4, loss_share = 1 }])",
                                           "stream = [{ per_second = 10, until_s = 4 }]");
}

TEST(SecondTruth, PingsThatARouterTakesAndDoesNotAnswerLookLostBehindIt) {
  const std::string pings = "stream = [{ per_second = 10, to_router = true }]\n";
  expect_same_captures_of_different_truths(pings, pings + R"(path = [{ hop = "ingress", loss_share = 1 }])");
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

}  // namespace
}  // namespace sojourn::emulator
