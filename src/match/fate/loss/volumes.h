// How many packets, sampled or not, a stage saw to or from each subnet (batch/places.h).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "match/input/track.h"
#include "packet/outside.h"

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

/// Visits the places under which a probe counts a packet of this flow.
void for_each_place(const FlowKey& flow, auto visit) {
  const bool is_esp = flow.proto == packet::protocol::esp;
  // A record does not say whether it is of an echo reply.
  if (is_esp || packet::is_icmp(flow)) visit(packet::place_of(flow.src, packet::host_place));
  if (is_esp) return;
  visit(packet::place_of(flow.dst, packet::destination_place));
  visit(packet::place_of(flow.src, packet::source_place));
}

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

  void add(Slot slot, packet::Place place, int64_t packets);
  /// For packets that all() has already, under another place.
  void count_again(Slot slot, packet::Place place, int64_t packets) {
    by_place_.try_emplace(place, slots_).first->second.add(slot, packets);
  }

 private:
  SlotRange slots_;
  boost::unordered_flat_map<packet::Place, Series> by_place_;
  Series all_;
};

}  // namespace sojourn::match
