#include "cluster/recovery/salvage.h"

#include <gtest/gtest.h>

namespace sojourn::cluster {
namespace {

results::Hash hash(uint8_t mark) { return {mark}; }

TEST(Salvage, TakesTheLongestChainFromTheHeadAndThenTheMostCopied) {
  ShardRecords records;
  for (const Shard shard : {0, 1, 2}) records[shard].head = {7, hash(1)};
  const std::vector<StagedBlock> staged{
      {0, {8, hash(2)}, hash(1)}, {0, {8, hash(2)}, hash(1)}, {0, {8, hash(3)}, hash(1)}, {0, {9, hash(4)}, hash(3)},
      {1, {8, hash(2)}, hash(1)}, {1, {8, hash(3)}, hash(1)}, {1, {8, hash(3)}, hash(1)}, {2, {8, hash(2)}, hash(9)},
      {2, {9, hash(3)}, hash(2)}, {2, {7, hash(5)}, hash(6)}};
  const auto advanced = salvage_heads(records, staged, false);
  ASSERT_EQ(advanced.size(), 2U);
  EXPECT_EQ(advanced.at(0).head, (Head{9, hash(4)}));
  EXPECT_EQ(advanced.at(1).head, (Head{8, hash(3)}));
}

TEST(Salvage, ABlockOnOneDiskIsAdoptedOnlyIfSomeCollectorMayHaveForgottenIt) {
  ShardRecords records;
  records[0].placement = {1, {"c1", "c2", "c3"}};
  std::vector<StagedBlock> staged{{.shard = 0, .head = {.height = 1}}};
  EXPECT_EQ(salvage_heads(records, staged, false).size(), 1U);
  EXPECT_EQ(salvage_heads(records, staged, true).size(), 0U);
  staged.push_back({.shard = 0, .head = {.height = 1}});
  EXPECT_EQ(salvage_heads(records, staged, true).size(), 1U);
}

}  // namespace
}  // namespace sojourn::cluster
