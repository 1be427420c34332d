#include <gtest/gtest.h>

#include "samples/archive_rig.h"

namespace sojourn::store {
namespace {

using namespace samples;

TEST(Follower, EndsAPageWithTheBlockThatFillsItAndStarvesNoShard) {
  Chains chains(1);
  Replica replica;
  for (Second second = 0; second < 3; ++second) replica.commit(chains.finalize({midnight + second}));
  results::Query query = everything(results::RowKind::flow);
  query.limit = 1;
  query.after = {{0, 0}, {1, 0}};
  for (uint64_t pages = 1; pages <= 6; ++pages) {
    query.after = replica.archive->answer(query, both_shards, {}).heights;
    EXPECT_EQ(query.after, (results::Heights{{0, (pages + 1) / 2}, {1, pages / 2}}));
  }
}

}  // namespace
}  // namespace sojourn::store
