// The counts that few rows have. Each is summed, weighed by its rate, and stored only where it is not 0.
//
// To add one: append it here, in the order in which it is stored, copy it in extras_of(), and name it in `extra_names`.
// Collectors send each other rows, so a new one is a `Since`.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "base/level.h"

namespace sojourn::results {

/// As in match::Counts.
struct Extras {
  uint64_t repeats = 0;
  uint64_t unseen = 0;
  uint64_t missed = 0;
  uint64_t fragments = 0;
  uint64_t lost_fragments = 0;
  /// Of `egress`, in seconds from before `unseen` was counted: delivered or unknown packets that were not timed.
  uint64_t unexplained = 0;
  uint64_t companions = 0;
  uint64_t reordered = 0;
  Since<3, uint64_t> undrawn;  ///< It counts packets already, so it is never weighed.

  constexpr Extras& operator+=(const Extras& more);
  [[nodiscard]] constexpr Extras weighed(uint64_t one_in) const;
  bool operator==(const Extras&) const = default;
};

/// The members of Extras, in order.
using ExtraList = std::array<uint64_t, sizeof(Extras) / sizeof(uint64_t)>;
constexpr ExtraList list_of(const Extras& extras) { return std::bit_cast<ExtraList>(extras); }
constexpr Extras extras_in(const ExtraList& list) { return std::bit_cast<Extras>(list); }

/// In JSON. Those with no name are not shown.
inline constexpr std::array<const char*, ExtraList().size()> extra_names{
    "repeats", "unseen", "missed", "fragments", "lost_fragments", "", "companions", "reordered", "undrawn"};

constexpr Extras extras_of(const auto& counts) {
  return {counts.repeats,    counts.unseen,    counts.missed,   counts.fragments, counts.lost_fragments, 0,
          counts.companions, counts.reordered, {counts.undrawn}};
}

constexpr Extras& Extras::operator+=(const Extras& more) {
  ExtraList sums = list_of(*this);
  for (size_t index = 0; const uint64_t count : list_of(more)) sums[index++] += count;
  return *this = extras_in(sums);
}

constexpr Extras Extras::weighed(uint64_t one_in) const {
  ExtraList counts = list_of(*this);
  for (uint64_t& count : counts) count *= one_in;
  Extras packets = extras_in(counts);
  packets.undrawn = undrawn;
  return packets;
}

}  // namespace sojourn::results
