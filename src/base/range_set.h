// A set of slots or seconds. Both mostly come in one unbroken run, which this keeps without allocating.
#pragma once

#include <boost/container/small_vector.hpp>

#include "base/codec.h"
#include "base/time.h"

namespace sojourn {

class RangeSet {
 public:
  using Range = SlotRange;

  RangeSet() = default;
  RangeSet(Range range) { add(range); }  // Implicit: a range is a set.

  void add(Range range);
  void add(int64_t value) { add({value, value + 1}); }

  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  [[nodiscard]] bool contains(int64_t value) const { return contains({value, value + 1}); }
  [[nodiscard]] bool contains(Range range) const;
  [[nodiscard]] bool overlaps(Range range) const;
  /// From the least value to just past the greatest. Empty if the set is.
  [[nodiscard]] Range hull() const { return empty() ? Range{} : Range{ranges_.front().begin, ranges_.back().end}; }

  /// The ranges are in order, and neither empty nor touching.
  [[nodiscard]] auto begin() const { return ranges_.begin(); }
  [[nodiscard]] auto end() const { return ranges_.end(); }
  /// How many values it holds.
  [[nodiscard]] int64_t size() const;
  [[nodiscard]] size_t range_count() const { return ranges_.size(); }

  RangeSet& operator|=(const RangeSet& other);
  RangeSet& operator&=(const RangeSet& other) { return *this = *this & other; }
  RangeSet& operator-=(const RangeSet& other) { return *this = *this - other; }
  friend RangeSet operator|(RangeSet a, const RangeSet& b) { return a |= b; }
  friend RangeSet operator&(const RangeSet& a, const RangeSet& b);
  friend RangeSet operator-(const RangeSet& a, const RangeSet& b);
  bool operator==(const RangeSet&) const = default;

 private:
  /// The first range that ends after `value`.
  [[nodiscard]] const Range* first_past(int64_t value) const;

  boost::container::small_vector<Range, 2> ranges_;
};

/// For pack() and unpack(). Values beyond twice the ends of the axis are refused.
void put(ByteWriter& out, const RangeSet& set);
void get(ByteReader& in, RangeSet& set);

}  // namespace sojourn
