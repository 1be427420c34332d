#include "probe/plan.h"

#include <gmock/gmock.h>

#include "probe/probe_rig_test.h"

namespace sojourn::probe {
namespace {

using testing::HasSubstr;

config::NetworkPtr network_of(int sites, double link_mbps, const std::string& more = "") {
  std::string text;
  for (int site = 0; site < sites; ++site) {
    text += fmt::format("[[site]]\nname = 's{0}'\nprefixes = ['10.{0}.0.0/16']\nlink_mbps = {1}\n", site, link_mbps);
    for (int probe = 0; probe < 4; ++probe) {
      text += fmt::format("[[probe]]\nname = 's{0}-{1}'\nsite = 's{0}'\nposition = 'edge'\n", site, probe);
    }
  }
  return or_throw(config::parse_network(text + more, "test"));
}

std::string collector_at(const std::string& name, const std::string& site) {
  return fmt::format("[[collector]]\nname = '{0}'\naddress = '{0}:8440'\nsite = '{1}'\n", name, site);
}

TEST(Plan, TheReferenceLoadCatchesUpInAMinuteEvenAtFourteenBytesARecord) {
  const auto network = network_of(2, 2000);
  const LinkPlan plan = plan_links(*network, {.wire_bytes_per_record = 14}).front();
  EXPECT_EQ(plan.budget_bits_per_second, 20e6);
  EXPECT_TRUE(plan.fits);
  EXPECT_LT(plan.catch_up, 60s);
  EXPECT_EQ(plan.densest_one_in, 16);
  EXPECT_EQ(plan_links(*network, {.wire_bytes_per_record = 9.6}).front().densest_one_in, 8);
}

TEST(Plan, NamesTheRateThatFitsAThinLink) {
  const LinkPlan plan = plan_links(*network_of(2, 200), {}).front();
  EXPECT_FALSE(plan.fits);
  EXPECT_EQ(plan.densest_one_in, 256);
  EXPECT_EQ(plan_links(*network_of(2, 200), {.watched_per_second = 1e5}).front().densest_one_in, std::nullopt);
}

TEST(Plan, CollectorsBehindAMeasuredLinkBindEveryProbe) {
  const auto together = network_of(40, 2000, collector_at("c1", "s0") + collector_at("c2", "s0"));
  const auto apart = network_of(40, 2000, collector_at("c1", "s0") + collector_at("c2", "s1"));
  double total = 0;
  for (const LinkPlan& plan : plan_links(*together, {})) {
    total += plan.budget_bits_per_second;
    EXPECT_FALSE(plan.fits);
  }
  EXPECT_DOUBLE_EQ(total, 20e6);
  EXPECT_TRUE(check_budgets(*together));
  EXPECT_THAT(check_budgets(*apart).error().message, HasSubstr("move the collectors"));
}

TEST(Plan, RefusesALinkTooThinForEmptyBatches) {
  EXPECT_THAT(check_budgets(*network_of(2, 1)).error().message, HasSubstr("raise its link_mbps"));
  EXPECT_TRUE(check_budgets(*network_of(2, 20)));
}

/// The parameters are the link's speed in Mb/s, and the number of other sites.
class PlannedLoad : public ProbeRig, public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  /// One block of packets, in ten flows for each other site, half of them inbound.
  void feed(TestProbe& probe, size_t count, int peers) {
    constexpr uint16_t raw_ip = 101;
    const Nanos now = probe.host->wall_now();
    std::vector<std::array<uint8_t, 36>> packets(
        count, {0x45, 0, 0, 36, 0, 0, 0, 0, 64, 17, 0, 0, 10, 1, 0, 1, 10, 2, 0, 1, 0, 9, 0, 9, 0, 16, 0, 0});
    std::vector<packet::Frame> frames;
    for (auto& bytes : packets) {
      const size_t flow = ++probe.packets_seen % (10 * peers);
      bytes[15] = 1 + flow % 5;
      bytes[17] = 2 + flow / 10;
      if (flow % 10 >= 5) std::swap_ranges(&bytes[12], &bytes[16], &bytes[16]);
      std::memcpy(&bytes[28], &probe.packets_seen, sizeof probe.packets_seen);
      frames.push_back({now - TestProbe::block_time * (count - frames.size()) / count, bytes, 36, raw_ip});
    }
    probe.probe->consume({.frames = frames}, {probe.host->steady_now(), now});
  }
};

TEST_P(PlannedLoad, IsNotShedThoughItIsSpreadOverManyLanes) {
  const auto [mbps, peers] = GetParam();
  std::string text = network_text(16, declared_clock, mbps);
  for (int site = 3; site < peers + 2; ++site)
    text += fmt::format("[[site]]\nname = 's{0}'\nprefixes = ['10.{0}.0.0/16']\n", site);
  TestProbe& probe = add_probe(text);
  constexpr size_t blocks_per_second = 1s / TestProbe::block_time;
  const auto fits = [&](size_t block) {
    return plan_links(*probe.settings.network, {.packets_per_second = static_cast<double>(block * blocks_per_second)})
        .front()
        .fits;
  };
  size_t block = 0;
  while (fits(block + 1)) ++block;
  ASSERT_GT(block, 0);
  probe.packets_per_second = 0;
  probe.stamp_lag = 2 * TestProbe::block_time;
  probe.boot();
  const auto run_for = [&](Nanos time) {
    for (; time > 0ns; time -= TestProbe::block_time) {
      world.run_for(TestProbe::block_time);
      feed(probe, block, peers);
    }
  };
  run_for(20s);  // Until the collector knows the flows' keys.
  for (int second = 0; second < 10; ++second) {
    run_for(1s);
    EXPECT_EQ(from(probe).status.shed_bits, 0);
    EXPECT_THAT(from(probe).batches.rbegin()->second.unhealthy, testing::IsEmpty());
  }
  EXPECT_GT(from(probe).records(), probe.packets_seen / 20);
}

INSTANTIATE_TEST_SUITE_P(Links, PlannedLoad,
                         testing::Combine(testing::Values(30, 80, 400), testing::Values(1, 39, 200)));

}  // namespace
}  // namespace sojourn::probe
