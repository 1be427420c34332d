#include "results/query.h"

#include <gmock/gmock.h>

namespace sojourn::results {
namespace {

TEST(Rates, BeforeTheOldestKeptVersionMayHaveBeenAny) {
  auto network = std::make_shared<config::Network>();
  network->one_in = 16;
  const auto finest = [&](Second since, Second start) {
    const std::vector<Rate> rates = rates_for({.start = start, .end = start + 60, .step = 60}, {{since, network}});
    return std::ranges::min(rates, {}, &Rate::one_in).one_in;
  };
  EXPECT_EQ(finest(0, 6000), 16);
  EXPECT_EQ(finest(9000, 6000), 1);
  EXPECT_EQ(finest(9000, 12'000), 16);
}

}  // namespace
}  // namespace sojourn::results
