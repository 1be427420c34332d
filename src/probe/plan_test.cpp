#include "probe/plan.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace sojourn::probe
