#include "cluster/charter/balance.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "cluster/charter/zones.h"

namespace sojourn::cluster {
namespace {

std::vector<Candidate> candidates_of(int count, int zones = 0) {
  std::vector<Candidate> candidates;
  candidates.reserve(count);
  for (int i = 0; i < count; ++i)
    candidates.push_back({.name = fmt::format("c{}", i), .reachable = true, .settled = all_shards});
  for (int i = 0; i < count && zones > 0; ++i) candidates[i].zone = fmt::format("z{}", i % zones);
  return candidates;
}

std::vector<Seat> seats_of(std::span<const Candidate> candidates) {
  std::vector<Seat> seats;
  for (const Candidate& candidate : candidates) seats.push_back({{candidate.name, {}}, false, candidate.zone});
  return seats;
}

ShardRecords founded_by(int count, int zones = 0) { return first_placement(seats_of(candidates_of(count, zones))); }

/// Checks that each step keeps all replicas but one.
void settle(ShardRecords& records, std::span<const Candidate> candidates) {
  for (int round = 0; round < 200; ++round) {
    const auto moves = plan_moves(records, candidates);
    if (moves.empty()) return;
    for (const auto& [shard, next] : moves) {
      const Placement before = std::exchange(records[shard].placement, next);
      std::set<std::string> both(next.replicas.begin(), next.replicas.end());
      ASSERT_EQ(both.size(), next.replicas.size());
      both.insert(before.replicas.begin(), before.replicas.end());
      ASSERT_LE(both.size(), std::min(before.replicas.size(), next.replicas.size()) + 1);
      ASSERT_EQ(next.version, before.version + 1);
    }
  }
  FAIL() << "the shards never came to rest";
}

int copies_on(const ShardRecords& records, const std::string& name) {
  return static_cast<int>(std::ranges::count_if(
      records, [&](const ShardRecord& record) { return std::ranges::count(record.placement.replicas, name) > 0; }));
}

TEST(Balance, AnySizeGrowsOrShrinksToAnyOtherEvenly) {
  for (int from = 1; from <= 13; ++from) {
    for (int to = 1; to <= 13; ++to) {
      SCOPED_TRACE(fmt::format("from {} to {}", from, to));
      ShardRecords records = founded_by(from);
      std::vector<Candidate> candidates = candidates_of(std::max(from, to));
      for (int i = to; i < from; ++i) candidates[i].leaving = true;
      settle(records, candidates);
      for (int i = 0; i < std::max(from, to); ++i) {
        EXPECT_NEAR(copies_on(records, candidates[i].name), i < to ? 48.0 * std::min(to, 3) / to : 0, i < to ? 1 : 0);
      }
    }
  }
}

TEST(Balance, AShardStaysUnlessThoseThatKeepItAreSettled) {
  std::vector<Candidate> candidates = candidates_of(4);
  candidates[0] = {.name = "c0", .absent = true};
  candidates[1].settled = only(5);
  const auto moves = plan_moves(founded_by(3), candidates);
  ASSERT_EQ(moves.size(), 0U) << "47 shards are still being copied to c1";
  candidates[1].settled = all_shards & ~only(0);
  const auto later = plan_moves(founded_by(3), candidates);
  EXPECT_EQ(later.size(), 11U);
  EXPECT_FALSE(later.contains(0));
}

size_t fewest_zones(const ShardRecords& records, std::span<const Candidate> candidates) {
  size_t fewest = replicas_per_shard;
  for (const ShardRecord& record : records)
    fewest = std::min(fewest, count_zones(seats_of(candidates), record.placement.replicas));
  return fewest;
}

size_t count_replica_sets(const ShardRecords& records) {
  std::set<std::set<std::string>> sets;
  for (const ShardRecord& record : records)
    sets.emplace(record.placement.replicas.begin(), record.placement.replicas.end());
  return sets.size();
}

TEST(Balance, FoundersSpreadEachShardOverZonesAndThenCopyNothing) {
  for (int count = 3; count <= 48; ++count) {
    for (int zones = 1; zones <= std::min(count, 6); ++zones) {
      SCOPED_TRACE(fmt::format("{} in {} zones", count, zones));
      const ShardRecords first = founded_by(count, zones);
      EXPECT_EQ(fewest_zones(first, candidates_of(count, zones)), std::min(zones, 3));
      EXPECT_EQ(fewest_zones(first, candidates_of(count)), 3) << "a collector has a shard twice";
      ShardRecords records = first;
      settle(records, candidates_of(count, zones));
      for (Shard shard = 0; shard < shard_count; ++shard)
        ASSERT_TRUE(std::ranges::is_permutation(records[shard].placement.replicas, first[shard].placement.replicas));
    }
  }
}

TEST(Balance, EqualZonesEndInEvenTriosFromAnyStart) {
  for (const int to : {3, 6, 9, 12, 15}) {
    for (int from = 1; from <= 15; ++from) {
      for (const int zones_before : {0, 2, 3}) {
        SCOPED_TRACE(fmt::format("from {} in {} zones to {}", from, zones_before, to));
        ShardRecords records = founded_by(from, zones_before);
        std::vector<Candidate> candidates = candidates_of(std::max(from, to), 3);
        for (int i = to; i < from; ++i) candidates[i].leaving = true;
        settle(records, candidates);
        candidates.resize(to);
        settle(records, candidates);
        EXPECT_EQ(fewest_zones(records, candidates), 3);
        EXPECT_EQ(count_replica_sets(records), to / 3);
        for (const Candidate& one : candidates) EXPECT_NEAR(copies_on(records, one.name), 144.0 / to, 0.99);
      }
    }
  }
}

TEST(Balance, AnAbsentCollectorsShardsStayInItsZone) {
  ShardRecords records = founded_by(6, 3);
  const ShardRecords first = records;
  std::vector<Candidate> candidates = candidates_of(6, 3);
  candidates[0] = {.name = "c0", .absent = true, .zone = "z0"};
  settle(records, candidates);
  EXPECT_EQ(copies_on(records, "c3"), 48);
  settle(records, candidates_of(6, 3));
  EXPECT_EQ(count_replica_sets(records), 2);
  for (Shard shard = 0; shard < shard_count; ++shard) {
    for (const char* name : {"c1", "c2"})
      EXPECT_EQ(std::ranges::count(records[shard].placement.replicas, name),
                std::ranges::count(first[shard].placement.replicas, name))
          << "another zone copied";
  }
}

TEST(Balance, AnAbsentZoneGivesUpItsShardsOnlyToAnotherZoneOrByRemoval) {
  for (const int zones : {3, 4}) {
    ShardRecords records = founded_by(2 * zones, zones);
    std::vector<Candidate> candidates = candidates_of(2 * zones, zones);
    for (const int gone : {0, zones})
      candidates[gone] = {.name = candidates[gone].name, .absent = true, .zone = "z0", .awaited = true};
    EXPECT_TRUE(plan_moves(records, candidates).empty());
    for (Candidate& candidate : candidates) candidate.awaited = false;
    settle(records, candidates);
    EXPECT_EQ(copies_on(records, "c0"), zones == 3 ? 24 : 0);
    EXPECT_EQ(fewest_zones(records, candidates), 3);
    for (const int gone : {0, zones}) candidates[gone].leaving = true;
    settle(records, candidates);
    EXPECT_EQ(copies_on(records, "c0"), 0);
    EXPECT_EQ(fewest_zones(records, candidates), zones - 1);
  }
}

TEST(Balance, ALeaverWaitsForItsZonesNewcomerToStart) {
  std::vector<Candidate> candidates = candidates_of(6, 3);
  candidates[2].leaving = true;
  candidates[5].reachable = false;
  ShardRecords records = founded_by(5, 3);
  settle(records, candidates);
  EXPECT_EQ(copies_on(records, "c2"), 48);
  candidates[5].reachable = true;
  settle(records, candidates);
  EXPECT_EQ(copies_on(records, "c5"), 48);
}

TEST(Balance, ShardsLeaveAFailingDiskAndNoneMovesToIt) {
  for (const bool is_replaced : {true, false}) {
    std::vector<Candidate> candidates = candidates_of(4);
    candidates[0] = {.name = "c0", .leaving = is_replaced, .reachable = true, .disk_fails = true};
    ShardRecords records = founded_by(3);
    settle(records, candidates);
    EXPECT_EQ(copies_on(records, "c0") == 0, is_replaced);
    EXPECT_LE(copies_on(records, "c0"), 24);
  }
}

TEST(Balance, AShardThatHangsOnOneReplicaSpreadsAsSoonAsThatIsOutOfReach) {
  for (const int count : {4, 6}) {
    std::vector<Candidate> candidates = candidates_of(count, 3);
    candidates[1].reachable = false;
    ShardRecords records = founded_by(count);
    for (const auto& [shard, next] : plan_moves(records, candidates)) records[shard].placement = next;
    for (ShardRecord& record : records) std::erase(record.placement.replicas, "c1");
    EXPECT_EQ(fewest_zones(records, candidates), 2) << count;
  }
}

}  // namespace
}  // namespace sojourn::cluster
