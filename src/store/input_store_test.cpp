#include "store/input_store.h"

#include <gtest/gtest.h>

#include "fakes/fake_disk.h"
#include "store/needs_of_lanes_test.h"

namespace sojourn::store {
namespace {

constexpr config::SiteId own_site = 1;
constexpr config::SiteId peer_count = 20;

struct Source {
  ShardSet shards = 0;
  batch::Batch batch;
};

Source part_at(Slot slot, ShardSet shards = all_shards) {
  batch::Batch batch{{.probe = 7, .site = own_site, .slot = slot, .incarnation = 3}, {}};
  for (config::SiteId peer = 2; peer < 2 + peer_count; ++peer) {
    batch.slices.push_back({peer, batch::Direction::outbound, Bytes(200 + peer, static_cast<uint8_t>(slot + peer))});
  }
  std::erase_if(batch.slices, [&](const auto& slice) { return !has(shards, shard_of(batch.header, slice)); });
  return {shards, batch};
}

Needs needs_of(config::SiteId peer, SlotRange slots) {
  return needs_of_lanes({{config::Lane::between(own_site, peer), slots}});
}

class InputStoreTest : public testing::Test {
 protected:
  void reopen() { opened = or_throw(InputStore::open(disk)); }
  Result<> try_append(const Source& part) {
    return opened.store->append(std::array{pack_parcel(part.batch, part.shards)});
  }
  void append(const Source& part) { ASSERT_TRUE(try_append(part)); }
  Part load(Slot slot, ShardSet shards = all_shards) { return or_throw(opened.store->load({7, slot, 3}, shards)); }
  void sweep(const Needs& needs, int times) {
    for (int i = 0; i < times; ++i) ASSERT_TRUE(opened.store->sweep(needs));
  }

  fakes::FakeDisk disk;
  InputStore::Opened opened = or_throw(InputStore::open(disk));
};

TEST_F(InputStoreTest, GivesEachShardItsOwnSlicesAndJoinsParts) {
  constexpr ShardSet half = all_shards >> 24;
  append(part_at(5, half));
  EXPECT_EQ(load(5).shards, half);
  append(part_at(5, all_shards & ~half));
  EXPECT_EQ(load(5).batch(), part_at(5).batch);
  for (const Shard shard : each(all_shards)) EXPECT_EQ(load(5, only(shard)).batch(), part_at(5, only(shard)).batch);
  EXPECT_EQ(load(6).shards, 0U);
}

TEST_F(InputStoreTest, WhatWasAppendedSurvivesPowerLossAndNothingTornIsListed) {
  std::mt19937_64 random(1);
  for (Slot slot = 0; slot < 200; slot += 2) {
    append(part_at(slot));
    disk.set_failing(true);
    const Source unsynced = part_at(slot + 1);
    EXPECT_FALSE(try_append(unsynced));
    disk.set_failing(false);
    disk.crash(random);
    reopen();
    const RangeSet held = opened.inventory.slots(7, 3, all_shards);
    EXPECT_TRUE(held.contains(slot));
    EXPECT_EQ(load(slot).batch(), part_at(slot).batch);
    if (held.contains(slot + 1)) {
      EXPECT_EQ(load(slot + 1).batch(), unsynced.batch);
    }
  }
}

TEST_F(InputStoreTest, WritesALargeGroupInPiecesAndKeepsNoneIfOneFails) {
  std::vector<Parcel> group;
  group.reserve(500);
  for (Slot slot = 0; slot < 500; ++slot) group.push_back(pack_parcel(part_at(slot % 20).batch, all_shards));
  uint64_t before = 0;
  uint64_t largest_step = 0;
  disk.watch_changes([&] {
    const uint64_t now = disk.used_bytes();
    largest_step = std::max(largest_step, now - std::min(now, std::exchange(before, now)));
  });
  ASSERT_TRUE(opened.store->append(group));
  const uint64_t saved = disk.used_bytes();
  EXPECT_GT(largest_step, 0U);
  EXPECT_LT(largest_step, saved / 3);
  EXPECT_EQ(load(19).batch(), part_at(19).batch);

  disk.set_capacity(saved * 7 / 4);
  EXPECT_FALSE(opened.store->append(group));
  EXPECT_EQ(disk.used_bytes(), saved);
}

TEST_F(InputStoreTest, WhatFailedToSyncIsNotListedAfterARestart) {
  append(part_at(1));
  disk.set_failing(true);
  const Source unsynced = part_at(2);
  EXPECT_FALSE(try_append(unsynced));
  disk.set_failing(false);
  reopen();
  EXPECT_EQ(opened.inventory.slots(7, 3, all_shards), RangeSet({1, 2}));
}

TEST_F(InputStoreTest, AStartWhileSyncsFailStillListsWhatWasSavedAndWritesItAnew) {
  append(part_at(1));
  disk.set_failing(true);
  reopen();
  disk.set_failing(false);
  EXPECT_TRUE(opened.damaged);
  EXPECT_EQ(opened.inventory.slots(7, 3, all_shards), RangeSet({1, 2}));
  const std::string doubtful = or_throw(disk.list("")).at(0).name;
  sweep(needs_of(9, {1, 2}), 1);
  EXPECT_NE(or_throw(disk.list("")).at(0).name, doubtful);
  EXPECT_EQ(load(1, only(shard_of(config::Lane::between(own_site, 9)))).slices.size(), 1U);
}

TEST_F(InputStoreTest, DamageCostsOneBatchAndIsReported) {
  std::mt19937_64 random(2);
  for (Slot slot = 0; slot < 10; ++slot) append(part_at(slot));
  disk.damage(random);
  reopen();
  EXPECT_TRUE(opened.damaged);
  const RangeSet lost = RangeSet(SlotRange{0, 10}) - opened.inventory.slots(7, 3, all_shards);
  ASSERT_EQ(lost.hull().end, lost.hull().begin + 1);
  EXPECT_EQ(load(lost.hull().begin).shards, 0U);
  append(part_at(lost.hull().begin));
  for (Slot slot = 0; slot < 10; ++slot) EXPECT_EQ(load(slot).batch(), part_at(slot).batch);
}

TEST(InputStore, ASweepKeepsWhatItFailsToRead) {
  const ShardSet shard = only(shard_of(config::Lane::between(own_site, 9)));
  constexpr Slot slots = 3;
  for (uint64_t good_reads = 0; good_reads < 2 * slots; ++good_reads) {
    fakes::FakeDisk disk;
    auto store = or_throw(InputStore::open(disk)).store;
    for (Slot slot = 0; slot < slots; ++slot)
      or_throw(store->append(std::array{pack_parcel(part_at(slot).batch, all_shards)}));
    disk.fail_read_after(good_reads);
    for (int sweep = 0; sweep < 50; ++sweep) or_throw(store->sweep(needs_of(9, {0, slots})));
    EXPECT_EQ(or_throw(disk.list("")).size(), 1U);
    for (Slot slot = 0; slot < slots; ++slot)
      EXPECT_EQ(or_throw(store->load({7, slot, 3}, shard)).shards, shard) << good_reads;
  }
}

TEST_F(InputStoreTest, OneFailedReadAtTheStartCostsNothing) {
  append(part_at(1));
  disk.fail_read_after(0);
  reopen();
  ASSERT_FALSE(opened.damaged);
  EXPECT_EQ(load(1).batch(), part_at(1).batch);
}

TEST_F(InputStoreTest, WhatFailsToReadAtTheStartIsKeptForTheNext) {
  constexpr Slot slots = 40;
  for (Slot slot = 0; slot < slots; ++slot) append(part_at(slot));
  for (const uint64_t bad_reads : {2, 1'000'000}) {
    disk.fail_read_after(0, bad_reads);
    reopen();
    ASSERT_TRUE(opened.damaged);
    disk.fail_read_after(0, 0);
    sweep({}, 50);
    reopen();
    ASSERT_EQ(opened.inventory.slots(7, 3, all_shards), RangeSet(SlotRange{0, slots}));
    for (Slot slot = 0; slot < slots; ++slot) EXPECT_EQ(load(slot).batch(), part_at(slot).batch);
  }
}

TEST_F(InputStoreTest, WhatFailedToReadGoesAfterSixHours) {
  append(part_at(1));
  disk.fail_read_after(0, 1'000'000);
  reopen();
  sweep({}, 6 * 3600 + 1);
  EXPECT_EQ(disk.used_bytes(), 0U);
}

TEST_F(InputStoreTest, ASweepDoesNotHideDamage) {
  std::mt19937_64 random(2);
  for (Slot slot = 0; slot < 10; ++slot) append(part_at(slot));
  disk.damage(random);
  reopen();
  sweep(needs_of(9, {0, 10}), 50);
  reopen();
  EXPECT_TRUE(opened.damaged);
}

TEST_F(InputStoreTest, AWaitingLaneKeepsOnlyItsOwnSlices) {
  for (Slot slot = 0; slot < 40; ++slot) append(part_at(slot));
  const uint64_t before = opened.store->stored_bytes();
  sweep(needs_of(9, {10, 40}), 50);
  EXPECT_LT(opened.store->stored_bytes(), before / 10);
  reopen();
  const Part kept = load(10, only(shard_of(config::Lane::between(own_site, 9))));
  ASSERT_EQ(kept.slices.size(), 1U);
  EXPECT_EQ(kept.slices[0], part_at(10).batch.slices[9 - 2]);
  sweep({.appends = UINT64_MAX}, 1);
  EXPECT_EQ(opened.store->stored_bytes(), 0U);
  EXPECT_TRUE(or_throw(disk.list("")).empty());
}

TEST_F(InputStoreTest, ATrickleOfBacklogKeepsNoLiveInputAlive) {
  for (Slot slot = 100; slot < 140; ++slot) {
    append(part_at(slot));
    if (slot % 10 == 0) append(part_at(slot - 100));
  }
  const uint64_t before = opened.store->stored_bytes();
  sweep(needs_of(9, {0, 40}), 3);
  EXPECT_LT(opened.store->stored_bytes(), before / 10);
  EXPECT_EQ(load(30).batch(), part_at(30).batch);
}

TEST_F(InputStoreTest, RewritesASegmentOnlyOnceThatWouldHalveIt) {
  for (Slot slot = 0; slot < 10; ++slot) append(part_at(slot));
  const std::string first = or_throw(disk.list("")).at(0).name;
  SlotsByLane most;
  for (config::SiteId peer = 2; peer < peer_count; ++peer)
    most[config::Lane::between(own_site, peer)] = SlotRange{0, 10};
  sweep(needs_of_lanes(most), 50);
  EXPECT_EQ(or_throw(disk.list("")).at(0).name, first);
  sweep(needs_of(2, {0, 10}), 1);
  EXPECT_NE(or_throw(disk.list("")).at(0).name, first);
}

TEST_F(InputStoreTest, DoesNotSweepWhatTheNeedsHaveNotSeen) {
  append(part_at(1));
  sweep({.appends = 0}, 50);
  EXPECT_EQ(load(1).batch(), part_at(1).batch);
}

TEST_F(InputStoreTest, HoldsMoreSegmentsThanItKeepsOpen) {
  for (Slot slot = 0; slot < 150; ++slot) {
    append(part_at(slot));
    sweep(needs_of(9, {0, 150}), 3);
  }
  const ShardSet shard = only(shard_of(config::Lane::between(own_site, 9)));
  for (Slot slot = 0; slot < 150; ++slot) EXPECT_EQ(load(slot, shard).shards, shard);
}

TEST_F(InputStoreTest, LeavesRoomForResults) {
  constexpr uint64_t capacity = 400'000;
  disk.set_capacity(capacity);
  Slot slot = 0;
  while (try_append(part_at(slot))) ++slot;
  EXPECT_GT(disk.free_bytes(), capacity / 20);
  EXPECT_EQ(opened.store->room(), Room::none);
  EXPECT_EQ(load(slot - 1).batch(), part_at(slot - 1).batch);
}

TEST_F(InputStoreTest, AFullDiskFreesWhatTheOldestSecondsLeaveAmongLaterInput) {
  disk.set_capacity(4'000'000);
  constexpr Slot apart = 1000;
  Slot count = 0;
  while (try_append(part_at(count % 4 * apart + count / 4))) ++count;
  SlotsByLane lanes;
  for (config::SiteId peer = 2; peer < 2 + peer_count; ++peer)
    lanes[config::Lane::between(own_site, peer)] = SlotRange{apart, 4 * apart};
  sweep(needs_of_lanes(lanes), 8);
  EXPECT_LT(opened.store->room(), Room::for_oldest_input);
  EXPECT_EQ(load(apart + 1).batch(), part_at(apart + 1).batch);
}

TEST_F(InputStoreTest, RefusesNoLiveInputToKeepWhatNoLaneWaitsFor) {
  constexpr Slot seconds = 120;
  append(part_at(0));
  // Six lanes in ten wait throughout, which takes about 55% of the disk.
  disk.set_capacity(opened.store->stored_bytes() * seconds * slots_per_second * 12 / 10);
  for (Slot slot = 1; slot < seconds * slots_per_second; ++slot) {
    ASSERT_EQ(opened.store->room(), Room::plenty) << slot;
    append(part_at(slot));
    if (slot % slots_per_second != 0) continue;
    SlotsByLane lanes;
    for (config::SiteId peer = 0; peer < peer_count; ++peer) {
      const Slot oldest = peer % 10 < 6 ? 0 : slot - 16 * slots_per_second;
      lanes[config::Lane::between(own_site, peer + 2)] = SlotRange{oldest, slot + 1};
    }
    sweep(needs_of_lanes(lanes), 1);
  }
}

TEST(Inventory, ARunWithManyHolesIsSpentButForWhatIsNeededAndItsEnd) {
  Inventory inventory;
  for (Slot slot = 0; slot < 200; slot += 2) inventory.add({1, 5, all_shards, SlotRange{slot, slot + 1}});
  for (const Holding& spent : inventory.spent(SlotRange{10, 11})) inventory.remove(spent);
  EXPECT_EQ(inventory.slots(1, 5, all_shards), RangeSet({10, 11}) | RangeSet({198, 199}));
}

TEST(Inventory, AnswersForSetsOfShards) {
  Inventory inventory;
  inventory.add({1, 5, 0b0011, SlotRange{0, 10}});
  inventory.add({1, 5, 0b0110, SlotRange{5, 20}});
  inventory.add({1, 6, 0b1000, SlotRange{0, 20}});
  EXPECT_EQ(inventory.slots(1, 5, 0b0010), RangeSet({0, 20}));
  EXPECT_EQ(inventory.slots(1, 5, 0b0111), RangeSet({5, 10}));
  EXPECT_EQ(inventory.slots(1, 5, 0b1001), RangeSet());
  inventory.remove({1, 5, 0b0010, SlotRange{7, 8}});
  EXPECT_EQ(inventory.shards_at(1, 7), 0b1101U);
  inventory.remove_shards(0b1100);
  EXPECT_EQ(inventory.shards_at(1, 8), 0b0011U);
}

}  // namespace
}  // namespace sojourn::store
