// A histogram of delays that merges exactly.
//
// A rolled-up row must read the same whether it is drawn from seconds, minutes or hours, and in whatever order they
// came. So buckets lie on one fixed grid, 2^shift microseconds wide, and the shift is the smallest at which the values
// fill no more than a set number of buckets. That makes a sketch a function of its values alone. Only filled buckets
// count, so a stray late packet costs one bucket and not the resolution of all the others.
#pragma once

#include <span>
#include <vector>

#include "base/codec.h"

namespace sojourn::results {

/// After adding, call settle() before reading or writing it.
class Sketch {
 public:
  void clear();
  /// Replaces the content, and needs no settle(). `sorted` must not be empty.
  void assign(std::span<const int32_t> sorted, size_t most_buckets);
  void assign_one(int64_t value);
  void add(const Sketch& other);
  /// Adds how far each of `other`'s values lies above its minimum, give or take other.error().
  void add_above_minimum(const Sketch& other);
  void settle(size_t most_buckets);

  [[nodiscard]] uint64_t count() const { return count_; }
  [[nodiscard]] int64_t min() const { return min_; }
  [[nodiscard]] int64_t max() const { return max_; }
  /// In tenths, to the nearest.
  [[nodiscard]] int64_t mean_tenths() const;
  /// Nearest rank, give or take error().
  [[nodiscard]] int64_t percentile(unsigned percent) const;
  [[nodiscard]] int64_t error() const { return (int64_t{1} << shift_) / 2; }

  /// Values near `base` take the least room.
  void write(ByteWriter& out, int64_t base) const;
  void read(ByteReader& in, int64_t base);

 private:
  struct Bucket {
    int64_t index = 0;
    uint64_t count = 0;
  };
  __extension__ using Sum = __int128;

  [[nodiscard]] int64_t middle_of(const Bucket& bucket) const;
  void add_totals(uint64_t count, int64_t min, int64_t max, Sum sum);
  /// Moves to a wider grid, leaving equal buckets apart.
  void widen(unsigned shift);
  /// The buckets must be in order.
  void fold(size_t most_buckets);

  std::vector<Bucket> buckets_;
  uint64_t count_ = 0;
  int64_t min_ = 0;
  int64_t max_ = 0;
  Sum sum_ = 0;
  unsigned shift_ = 0;
  bool settled_ = true;
};

/// The position of a nearest-rank percentile among `count` sorted values, from 0.
constexpr uint64_t rank_of(unsigned percent, uint64_t count) { return (count * percent + 99) / 100 - 1; }

}  // namespace sojourn::results
