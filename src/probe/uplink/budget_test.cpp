#include "probe/uplink/budget.h"

#include <gtest/gtest.h>

#include "base/thin_link.h"

namespace sojourn::probe {
namespace {

TEST(Budget, ALinkOfUnknownSpeedIsThinUnlessReportsStayOnTheMachine) {
  const auto share_at = [](size_t probes, const std::string& host) {
    std::string text = "[[site]]\nname = 'a'\nprefixes = '10.1.0.0/16'\n";
    for (size_t probe = 0; probe < probes; ++probe)
      text += fmt::format("[[probe]]\nname = 'p{}'\nsite = 'a'\nposition = 'edge'\n", probe);
    const config::NetworkPtr network = or_throw(config::parse_network(text, "test"));
    EXPECT_TRUE(check_budgets(*network));
    const std::array<Member, 2> collectors{{{"c1", {"127.0.0.1", 1}}, {"c2", {host, 1}}}};
    return 8 * budget_of(*network, network->sites.front(), collectors).share;
  };
  EXPECT_DOUBLE_EQ(share_at(1, "c2.example.net"), 100e3);
  EXPECT_DOUBLE_EQ(share_at(config::most_probes_per_site, "192.0.2.1"), 50e3);
  EXPECT_DOUBLE_EQ(share_at(1, "::1"), 20e6);
}

TEST(Budget, TheTransportTakesTheSameLinksForThin) {
  for (int tenths = 40; tenths < 1000; ++tenths) {
    const std::string text = fmt::format(
        "[[site]]\nname = 'a'\nprefixes = '10.1.0.0/16'\nlink_mbps = {}\n"
        "[[probe]]\nname = 'p'\nsite = 'a'\nposition = 'edge'\n",
        tenths / 10.0);
    const config::NetworkPtr network = or_throw(config::parse_network(text, "test"));
    const Budget budget = budget_of(*network, network->sites.front());
    ASSERT_TRUE(budget.paced_rate <= two_chunks_bytes_per_second || budget.chunk_spacing < budget_window) << tenths;
    // The kernel is given a little less than the paced rate.
    for (const double rate : {budget.paced_rate, budget.paced_rate * 0.98})
      ASSERT_EQ(rate<thin_bytes_per_second, budget.chunk_spacing> 0ns) << tenths;
  }
}

}  // namespace
}  // namespace sojourn::probe
