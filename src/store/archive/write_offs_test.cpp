// Chains with a block that no replica holds.
#include <gmock/gmock.h>

#include "samples/archive_rig.h"

namespace sojourn::store {
namespace {

using namespace results;
using namespace samples;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(Expiry, OfOneLaneLeavesTheSumsOfAnotherThatWasLate) {
  std::mt19937_64 random(1);
  ChainMaker maker(0);
  Replica replica;
  replica.retention.flow_seconds = 1h;
  const auto commit = [&](const char* site, SlotRange seconds) {
    for (Second second = seconds.begin; second < seconds.end; ++second) {
      const match::Verdict verdict = random_verdict(random, second, "ops", site, 2);
      replica.commit(std::array{maker.next({&verdict, 1})});
    }
  };
  const SlotRange period{midnight + 2, midnight + 8};
  commit("north", {midnight, midnight + 30});
  replica.maintain(3h);
  commit("south", period);
  Query query{.start = period.begin, .end = period.end, .step = 0, .segment = match::Segment::wan};
  const Answer both = replica.read(query);
  EXPECT_THAT(both.rows,
              testing::AllOf(testing::Not(IsEmpty()), testing::Each(testing::Field(&Row::dst_site, "south"))));
  EXPECT_THAT(both.unavailable, Contains(HasSubstr("expired")));
  query.src_site = "ops";
  query.dst_site = "south";
  EXPECT_THAT(replica.read(query).unavailable, IsEmpty());

  // A lane that has only its later seconds left still gets no sum.
  query = {.start = midnight + 1, .end = midnight + 30, .step = 0, .src_site = "ops", .dst_site = "north"};
  EXPECT_THAT(replica.read(query).rows, IsEmpty());
  EXPECT_THAT(replica.read(query).unavailable, Contains(HasSubstr("expired")));
}

TEST(Expiry, OfMinutesWaitsForALaneThatWasLate) {
  std::mt19937_64 random(1);
  ChainMaker maker(0);
  Replica replica;
  replica.retention = {.flow_seconds = 1h, .flow_minutes = 24h};
  const auto commit = [&](const char* site, Second begin) {
    for (Second minute = 0; minute < 24; ++minute) {
      const match::Verdict verdict = random_verdict(random, begin + 60 * minute, "ops", site, 2);
      replica.commit(std::array{maker.next({&verdict, 1})});
    }
  };
  commit("north", midnight);
  replica.maintain(5h);
  commit("south", midnight);
  commit("north", midnight + 5 * 3600);
  const Query query{.start = midnight, .end = midnight + 600, .step = 60, .src_site = "ops", .dst_site = "south"};
  const std::vector<Row> rows = replica.read(query).rows;
  replica.maintain(23h);
  EXPECT_THAT(replica.read(query).rows, testing::AllOf(testing::Not(IsEmpty()), rows));
  replica.maintain(3h);
  EXPECT_THAT(replica.read(query).unavailable, Contains(HasSubstr("expired")));
}

/// Block 6 is lost, in the middle of the second page, and block 15 says so.
class WrittenOff : public testing::Test {
 protected:
  WrittenOff() {
    for (int64_t height = 1; height <= 30; ++height) {
      if (height == 15) chains.write_off({{{6, 7}, SlotRange{time_of(6), time_of(6) + 1}}, latest_slot});
      const std::vector<Block> blocks = chains.finalize({time_of(height)}, 2);
      whole.commit(blocks);
      if (height == 6) continue;
      for (const Replica* one : {&replica, &reference}) one->commit(blocks);
    }
    replica.retention = {1h, 10h, 10'000h};
  }

  static Second time_of(int64_t height) { return midnight + 100 * height; }

  static void expect_same_sums(const Replica& one, const Replica& other, std::initializer_list<uint32_t> steps) {
    for (const uint32_t step : steps) {
      Query query = everything(RowKind::path, step);
      std::tie(query.start, query.end) = std::pair(midnight, midnight + 3600);
      EXPECT_THAT(other.read(query).rows, testing::Not(IsEmpty()));
      EXPECT_EQ(one.read(query).rows, other.read(query).rows) << step;
    }
  }

  Answer seconds_around_the_hole(uint32_t step = 1) const {
    return replica.read({.kind = RowKind::flow, .start = time_of(5), .end = time_of(8) + 1, .step = step});
  }

  Chains chains{3};
  Replica whole;
  Replica reference;  // Never maintained.
  Replica replica;
};

TEST_F(WrittenOff, ThePageAroundItIsRolledUpAndExpires) {
  replica.maintain(10min);
  expect_same_sums(replica, reference, {0, 1, 60});
  replica.maintain(2h);
  replica.reopen();
  EXPECT_THAT(seconds_around_the_hole().rows, IsEmpty());
  EXPECT_THAT(or_throw(replica.disk->list("results/0/page_5.")), IsEmpty());
  expect_same_sums(replica, reference, {0, 60});
  EXPECT_THAT(seconds_around_the_hole(60).unavailable, Contains(HasSubstr("has lost the results")));

  Replica newcomer;
  const std::vector<Block> head = chains.finalize({midnight + 7200}, 2);
  for (const Replica* one : {&replica, &newcomer}) one->commit(head);
  newcomer.backfill_from(replica);
  EXPECT_FALSE(newcomer.archive->lacking(0));
  expect_same_sums(newcomer, reference, {0, 60});

  replica.maintain(20h);
  EXPECT_THAT(seconds_around_the_hole(60).rows, IsEmpty());
  expect_same_sums(replica, reference, {0});
}

class TurnsUp : public WrittenOff, public testing::WithParamInterface<Nanos> {};
INSTANTIATE_TEST_SUITE_P(BeforeAndAfterItsPageHasExpired, TurnsUp, testing::Values(10min, 2h));

TEST_P(TurnsUp, AndCountsOnce) {
  replica.maintain(GetParam());
  for (const Shard shard : both_shards)
    or_throw(
        replica.archive->take(shard, or_throw(whole.archive->give(shard, replica.archive->wanted(shard).value(), 1))));
  for (const Nanos time : {0h, 0h, 2h, 20h}) {
    expect_same_sums(replica, whole, {0, 3600});
    replica.maintain(time);
  }
  expect_same_sums(replica, whole, {0, 3600});
}

TEST_F(WrittenOff, EvidenceAcrossItRunsOnToTheBlockThatSaysSo) {
  const auto last_shown = [this](int64_t first, int64_t last) {
    const Query query{.start = time_of(first), .end = time_of(last) + 1, .after = Heights(), .evidence = true};
    return replica.archive->answer(query, std::array<Shard, 1>{0}, {}).evidence.back().header.height;
  };
  EXPECT_EQ(last_shown(4, 8), 15U);
  EXPECT_EQ(last_shown(4, 20), 20U);
  EXPECT_EQ(last_shown(8, 9), 9U);
}

TEST(WrittenOffHead, IsNamedOnceToAFollowerWhoHadEveryLostBlock) {
  Chains chains(3);
  Replica before;
  Replica after;
  for (int64_t height = 1; height <= 4; ++height) {
    const std::vector<Block> blocks = chains.finalize({midnight + height});
    before.commit(blocks);
    if (height <= 2) after.commit(blocks);
  }
  Query query = everything(RowKind::path);
  query.after = Heights();
  query.after = before.archive->answer(query, both_shards, {}).heights;

  chains.write_off({{{3, 5}, SlotRange{midnight + 3, midnight + 9}}, midnight + 9});
  after.commit(chains.finalize({midnight + 9}));
  const Answer told = after.archive->answer(query, both_shards, {});
  EXPECT_THAT(told.unavailable, Contains(HasSubstr("00:00:03 until 2026-01-01 00:00:09")));
  query.after = told.heights;
  after.commit(chains.finalize({midnight + 10}));
  EXPECT_THAT(after.archive->answer(query, both_shards, {}).unavailable, IsEmpty());
}

TEST(WrittenOffHead, IsNotFilledFromAChainThatForkedBelowIt) {
  Chains kept(3);
  Chains other(4);
  Replica asker;
  Replica loser;
  for (int64_t height = 1; height <= 4; ++height) {
    const std::vector<Block> blocks = kept.finalize({midnight + height});
    if (height <= 2) asker.commit(blocks);
    loser.commit(other.finalize({midnight + height}));
  }
  kept.write_off({{{3, 5}, SlotRange{midnight + 3, midnight + 9}, asker.archive->tip(0)->hash}, midnight + 9});
  asker.commit(std::vector{kept.finalize({midnight + 9}).front()});
  EXPECT_TRUE(or_throw(loser.archive->give(0, asker.archive->wanted(0).value(), 1)).bytes.empty());
}

}  // namespace
}  // namespace sojourn::store
