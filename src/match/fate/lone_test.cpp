#include "match/fate/lone.h"

#include <gtest/gtest.h>

#include <set>

namespace sojourn::match {
namespace {

TEST(Sample, BlocksThatListTheSameFlowsShowDifferentOnes) {
  std::vector<Group> flows(200);
  const Track track(1);
  std::vector<Block> blocks(8);
  for (Slot slot = 0; slot < 8; ++slot) {
    blocks[slot].slot = slot;
    blocks[slot].joined = true;
    blocks[slot].track = &track;
    for (const Group& group : flows) blocks[slot].groups.push_back(&group);
  }
  std::set<const Group*> shown;
  for_each_sample(blocks, 32, [&](const Group& group, const Block&) { shown.insert(&group); });
  EXPECT_EQ(shown.size(), 32);
}

}  // namespace
}  // namespace sojourn::match
