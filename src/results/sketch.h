// A histogram of delays that merges exactly.
//
// A rolled-up row must read the same whether it is drawn from seconds, minutes or hours, and in whatever order they
// came. So buckets lie on one fixed grid, 2^shift microseconds wide, and the shift is the smallest at which the values
// fill no more than a set number of buckets. That makes a sketch a function of its values alone. Only filled buckets
// count, so a stray late packet costs one bucket and not the resolution of all the others.
//
// Most rows have fewer values than buckets. Those are kept as they came, since sorting them would cost more than all
// else that is done with a row that nobody reads.
#pragma once

#include <span>
#include <vector>

#include "base/codec.h"

namespace sojourn {
class BitReader;
class BitWriter;
}  // namespace sojourn

namespace sojourn::results {

inline constexpr size_t most_sketch_buckets = 64;
inline constexpr size_t most_flow_buckets = most_sketch_buckets / 2;

/// After adding, call settle() before reading or writing it.
class Sketch {
 public:
  void clear() {
    values_.clear();
    buckets_.clear();
    count_ = 0;
    min_ = max_ = 0;
    bucket_sum_ = 0;
    shift_ = 0;
  }
  void assign_one(int64_t value) {
    clear();
    values_.push_back(min_ = max_ = value);
    count_ = 1;
  }
  /// For no more values than a sketch may have buckets.
  void assign_list(std::span<const int64_t> values) {
    assign_one(values.front());
    for (const int64_t value : values.subspan(1)) {
      values_.push_back(value);
      min_ = std::min(min_, value);
      max_ = std::max(max_, value);
    }
    count_ = values.size();
  }
  /// Replaces the content, and needs no settle(). `values` must not be empty.
  void assign(std::span<const int32_t> values, size_t most_buckets);
  void add(const Sketch& other);
  /// Adds each value less `base`. `least` and `most` are the extremes of `values`.
  void add_list(std::span<const int64_t> values, int64_t least, int64_t most, int64_t base) {
    for (const int64_t value : values) values_.push_back(value - base);
    add_totals(values.size(), least - base, most - base);
  }
  /// Adds how far each of `other`'s values lies above its minimum, give or take other.error().
  void add_above_minimum(const Sketch& other);
  void settle(size_t most_buckets);
  /// Counts each value `weight` times.
  void scale(uint64_t weight);

  [[nodiscard]] uint64_t count() const { return count_; }
  [[nodiscard]] int64_t min() const { return min_; }
  [[nodiscard]] int64_t max() const { return max_; }
  [[nodiscard]] bool has_buckets() const { return !buckets_.empty(); }
  /// The values of a sketch that has no buckets.
  [[nodiscard]] std::span<const int64_t> list() const { return values_; }
  /// In tenths, to the nearest. The sketch must not be empty.
  [[nodiscard]] int64_t mean_tenths() const;
  /// Nearest rank, give or take error().
  [[nodiscard]] int64_t percentile(unsigned percent) const;
  /// The same by a position among the sorted values, from 0.
  [[nodiscard]] int64_t at_rank(uint64_t rank) const;
  [[nodiscard]] int64_t error() const { return (int64_t{1} << shift_) / 2; }
  /// For a sketch with buckets. `values` are those given to assign().
  [[nodiscard]] int64_t exact_percentile(unsigned percent, std::span<const int32_t> values,
                                         std::vector<int32_t>& scratch) const;

  void write(ByteWriter& out) const;
  /// Adds `base` to every value.
  void read(ByteReader& in, int64_t base);

  /// What write_bits() leaves to its caller to store.
  struct Frame {
    uint64_t count = 0;
    int64_t min = 0;
    int64_t max = 0;
    bool has_buckets = false;
    uint64_t others = 0;  ///< The values of a list that are written beside the minimum. The rest equal it.
  };
  /// If it `is_mostly_least`, the values that equal the minimum are only counted.
  [[nodiscard]] Frame frame(bool is_mostly_least) const;
  [[nodiscard]] bool fits_in_bits() const;
  void write_bits(BitWriter& out, const Frame& frame) const;
  void read_bits(BitReader& in, const Frame& frame);

 private:
  struct Bucket {
    int64_t index = 0;
    uint64_t count = 0;
  };
  __extension__ using Sum = __int128;

  [[nodiscard]] int64_t middle_of(const Bucket& bucket) const;
  /// The bucket that holds a rank, and the rank within it.
  [[nodiscard]] std::pair<const Bucket*, uint64_t> locate(uint64_t rank) const;
  void add_totals(uint64_t count, int64_t min, int64_t max) {
    constexpr size_t most_unsettled = 1024;
    min_ = count_ == 0 ? min : std::min(min_, min);
    max_ = count_ == 0 ? max : std::max(max_, max);
    count_ += count;
    // This bounds a long merge's memory. No caller asks for more buckets, so it gives what settling last would.
    if (values_.size() + buckets_.size() > most_unsettled) settle(most_sketch_buckets);
  }
  /// Moves to a wider grid, leaving equal buckets apart.
  void widen(unsigned shift);
  /// Puts `values` in with the buckets, and leaves those settled.
  template <typename Value>
  void absorb(std::span<const Value> values, size_t most_buckets);
  /// Does so by counting in a few hundred cells, and halving them. Gives up if that grid may be too coarse.
  template <typename Value>
  bool settle_densely(std::span<const Value> values, size_t most_buckets);
  /// Sorts on a grid no coarser than the final one. Gives up if it cannot be sure of that, as when a stray value
  /// stretches the range.
  template <typename Value>
  bool sort_by_counting(std::span<const Value> values, size_t most_buckets);
  /// The buckets must be in order.
  void fold(size_t most_buckets);
  /// How far all values together lie above the starts of their buckets.
  [[nodiscard]] Sum sum_within_buckets() const;
  void write_buckets(ByteWriter& out) const;
  void read_buckets(ByteReader& in);

  // A settled sketch has values or buckets, never both.
  std::vector<int64_t> values_;
  std::vector<Bucket> buckets_;
  uint64_t count_ = 0;
  int64_t min_ = 0;
  int64_t max_ = 0;
  Sum bucket_sum_ = 0;  ///< Of the values behind the buckets.
  unsigned shift_ = 0;
};

/// The position of a nearest-rank percentile among `count` sorted values, from 0.
constexpr uint64_t rank_of(unsigned percent, uint64_t count) { return (count * percent + 99) / 100 - 1; }

}  // namespace sojourn::results
