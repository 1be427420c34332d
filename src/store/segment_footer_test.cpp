#include <gtest/gtest.h>

#include "fakes/fake_disk.h"
#include "fakes/fixture.h"
#include "store/input_store.h"
#include "store/needs_of_lanes_test.h"
#include "store/segment.h"

namespace sojourn::store {
namespace {

constexpr Slot slots = 1500;
constexpr size_t batch_bytes = 100 << 10;

batch::Batch batch_at(Slot slot) {
  return {{.probe = 7, .site = 1, .slot = slot, .incarnation = 3},
          {{2, batch::Direction::outbound, Bytes(batch_bytes, static_cast<uint8_t>(slot))}}};
}

class MuchInput : public testing::Test {
 protected:
  MuchInput() {
    const auto store = or_throw(InputStore::open(disk)).store;
    const RangeSet all(SlotRange{0, slots});
    for (Slot slot = 0; slot < slots; ++slot) {
      or_throw(store->append(std::array{pack_parcel(batch_at(slot), all_shards)}));
      if (slot % 50 == 0) or_throw(store->sweep(needs_of_lanes({{config::Lane::between(1, 2), all}})));
    }
  }

  /// Flips a byte of the oldest segment, counting from its end.
  void damage(uint64_t from_end) {
    const FileInfo oldest = or_throw(disk.list("input/")).front();
    Bytes bytes = or_throw(or_throw(disk.open(oldest.name))->read(0, oldest.size));
    bytes[bytes.size() - from_end] ^= 1;
    or_throw(or_throw(disk.create(oldest.name))->append(bytes));
  }

  fakes::FakeDisk disk;
};

TEST_F(MuchInput, IsListedAfterAPowerLossWithoutBeingRead) {
  std::mt19937_64 random(1);
  disk.crash(random);
  const uint64_t before = disk.bytes_read();
  const InputStore::Opened opened = or_throw(InputStore::open(disk));
  EXPECT_LT(disk.bytes_read() - before, slots * batch_bytes * 2 / 3);
  EXPECT_FALSE(opened.damaged);
  EXPECT_EQ(opened.inventory.slots(7, 3, all_shards), RangeSet(SlotRange{0, slots}));
  for (const Slot slot : {Slot{0}, slots / 2, slots - 1})
    EXPECT_TRUE(or_throw(opened.store->load({7, slot, 3}, all_shards)).batch() == batch_at(slot));
}

TEST_F(MuchInput, ShowsItsDamageWhenItIsRead) {
  damage(batch_bytes / 2);
  const InputStore::Opened opened = or_throw(InputStore::open(disk));
  int failures = 0;
  for (Slot slot = 0; slot < slots; ++slot) failures += opened.store->load({7, slot, 3}, all_shards) ? 0 : 1;
  EXPECT_EQ(failures, 1);
}

TEST_F(MuchInput, LosesNothingWithAFooter) {
  damage(10);
  EXPECT_EQ(or_throw(InputStore::open(disk)).inventory.slots(7, 3, all_shards), RangeSet(SlotRange{0, slots}));
}

// A start reads so small a folder whole, so the collector's own test of this fixture never uses its footer.
TEST(ReleasedInput, HasAFooterThatListsEveryPart) {
  fakes::FakeDisk disk;
  fakes::load_fixture("collector-v3", disk);
  const auto file = or_throw(disk.open("input/000000000001"));
  const auto listed = SegmentIndex::read_footer(*file);
  ASSERT_TRUE(listed);
  const auto parts = [](const SegmentIndex& index) {
    std::vector<std::tuple<BatchId, ShardSet, uint32_t, uint32_t>> all;
    for (const auto& [id, shards, offset, size] : index.entries()) all.emplace_back(id, shards, offset, size);
    return all;
  };
  ASSERT_FALSE(listed->entries().empty());
  EXPECT_TRUE(parts(*listed) == parts(or_throw(SegmentIndex::read(*file))));
}

}  // namespace
}  // namespace sojourn::store
