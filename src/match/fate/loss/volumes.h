// How many packets, sampled or not, a stage saw to or from each subnet (batch/places.h).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "match/input/track.h"

namespace sojourn::match {

/// A count for each slot, which is zero outside the range.
class Series {
 public:
  Series() = default;
  explicit Series(SlotRange slots) : first_(slots.begin), counts_(slots.end - slots.begin) {}

  void add(Slot slot, int64_t count) { counts_[slot - first_] += count; }
  void add(const Series& more) {
    for (Slot slot = first_; slot - first_ < std::ssize(counts_); ++slot) add(slot, more[slot]);
  }
  [[nodiscard]] int64_t operator[](Slot slot) const {
    return slot >= first_ && slot - first_ < std::ssize(counts_) ? counts_[slot - first_] : 0;
  }
  [[nodiscard]] int64_t peak() const { return counts_.empty() ? 0 : std::ranges::max(counts_); }
  [[nodiscard]] int64_t sum(SlotRange slots) const {
    int64_t total = 0;
    for (Slot slot = slots.begin; slot < slots.end; ++slot) total += (*this)[slot];
    return total;
  }

 private:
  Slot first_ = 0;
  std::vector<int64_t> counts_;
};

/// A destination's count may be half the truth and a source's a quarter, or either may hold a tap's copies.
class Volumes {
 public:
  /// False if a probe left out its places, for want of budget or because it ran an earlier release.
  [[nodiscard]] static bool are_reported(const Track& track, Stage stage, SlotRange slots);

  /// Two stages can be compared only if both go `by_samples`, or neither.
  Volumes(const Track& track, Stage stage, SlotRange slots, bool by_samples);

  [[nodiscard]] const Series& operator[](packet::Place place) const;
  [[nodiscard]] const auto& by_place() const { return by_place_; }
  /// Of all packets: no subnet's count can exceed it.
  [[nodiscard]] const Series& all() const { return all_; }

 private:
  void add(Slot slot, batch::PlaceCount count);

  SlotRange slots_;
  boost::unordered_flat_map<packet::Place, Series> by_place_;
  Series all_;
};

}  // namespace sojourn::match
