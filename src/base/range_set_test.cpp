#include "base/range_set.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace sojourn {
namespace {

constexpr int universe = 48;
using Bits = std::bitset<universe>;

Bits bits_of(const RangeSet& set) {
  Bits bits;
  int64_t previous_end = -1;
  for (const SlotRange range : set) {
    EXPECT_LT(previous_end, range.begin);
    EXPECT_FALSE(range.empty());
    for (int64_t value = range.begin; value < range.end; ++value) bits.set(value);
    previous_end = range.end;
  }
  return bits;
}

TEST(RangeSet, AgreesWithABitSet) {
  std::mt19937_64 random(1);
  const auto draw = [&] {
    const auto begin = static_cast<int64_t>(random() % 40);
    return SlotRange{begin, begin + static_cast<int64_t>(random() % 8)};
  };
  for (int round = 0; round < 5000; ++round) {
    std::array<RangeSet, 2> sets;
    std::array<Bits, 2> bits;
    for (uint64_t left = random() % 12; left > 0; --left) {
      const SlotRange range = draw();
      sets[left % 2].add(range);
      bits[left % 2] |= bits_of(range);
    }
    ASSERT_EQ(bits_of(sets[0]), bits[0]);
    ASSERT_EQ(bits_of(sets[0] | sets[1]), bits[0] | bits[1]);
    ASSERT_EQ(bits_of(sets[0] & sets[1]), bits[0] & bits[1]);
    ASSERT_EQ(bits_of(sets[0] - sets[1]), bits[0] & ~bits[1]);
    const SlotRange probe = draw();
    ASSERT_EQ(sets[0].contains(probe), (bits_of(probe) & ~bits[0]).none());
    ASSERT_EQ(sets[0].overlaps(probe), (bits_of(probe) & bits[0]).any());
    constexpr Format format{"test", 1};
    ASSERT_EQ(unpack<RangeSet>(format, pack(format, sets[0])).value(), sets[0]);
  }
}

}  // namespace
}  // namespace sojourn
