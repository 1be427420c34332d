#include "cluster/query/judging_budget.h"

#include <gtest/gtest.h>

namespace sojourn::cluster {
namespace {

TEST(JudgingBudget, FollowsSlowQueriesAndRecoversAfterOneQuickOne) {
  constexpr size_t most_bytes = 48 << 20;
  JudgingBudget budget(most_bytes);
  budget.note(1000, 0s, 100ms);
  EXPECT_EQ(budget.bytes(1s), most_bytes);
  budget.note(2'000'000, 1s, 7s);
  budget.note(1000, 7s, 7100ms);
  EXPECT_EQ(budget.bytes(8s), 1'000'000U);
  EXPECT_EQ(budget.bytes(60s), most_bytes);
  budget.note(1'000'000, 8s, 8010ms);
  EXPECT_EQ(budget.bytes(9s), most_bytes);
}

}  // namespace
}  // namespace sojourn::cluster
