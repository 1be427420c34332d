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
    EXPECT_EQ(results::height_at(query.after->at(0)), (pages + 1) / 2);
    EXPECT_EQ(results::height_at(query.after->at(1)), pages / 2);
  }
}

TEST(Follower, IsToldOfAPlaceOnAnotherChainAndStaysThere) {
  std::array<Chains, 2> chains{Chains(1), Chains(2)};
  std::array<Replica, 2> replicas;
  results::Query query = everything(results::RowKind::flow);
  replicas[0].commit(chains[0].finalize({midnight}));
  query.after = results::Heights();
  query.after = replicas[0].archive->answer(query, both_shards, {}).heights;
  for (Second second = 1; second < 4; ++second) {
    for (const size_t one : {0, 1}) replicas[one].commit(chains[one].finalize({midnight + second}));
    EXPECT_TRUE(replicas[0].archive->answer(query, both_shards, {}).unavailable.empty());
    const results::Answer answer = replicas[1].archive->answer(query, both_shards, {});
    EXPECT_EQ(answer.unavailable, std::vector{results::foreign_cursor()});
    EXPECT_EQ(answer.heights, query.after);
  }
}

}  // namespace
}  // namespace sojourn::store
