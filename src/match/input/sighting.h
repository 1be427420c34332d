// One record of one probe, as the matcher holds it.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

#include "batch/slice.h"
#include "match/input/nodes.h"
#include "match/input/stages.h"

namespace sojourn::match {

/// Microseconds: an instant on the shared axis, or a duration.
using Time = int64_t;

constexpr Time in_micros(Nanos time) { return std::chrono::ceil<Micros>(time).count(); }
inline constexpr Time slot_time = in_micros(slot_length);
constexpr Time time_of(Slot slot) { return slot * slot_time; }
constexpr Slot slot_holding(Time time) { return time / slot_time - (time % slot_time < 0 ? 1 : 0); }

inline constexpr int tail_bits = 21;
static_assert(tail_bits + batch::least_digest_bits >= 64);

// The fields that are read most lie at the ends of their words or fill whole bytes, where one instruction gets them.
struct Place {
  uint64_t node : 8;
  uint64_t watch_only : 1;
  uint64_t offset_us : 20;
  Slot slot : 35;

  [[nodiscard]] Time at() const { return time_of(slot) + static_cast<Time>(offset_us); }
};

struct Detail {
  uint64_t bits_cut : 5;  ///< How many of the tail's bits, at the low end, this record lacks.
  uint64_t one_in_log2 : 5;
  uint64_t dscp : 6;
  uint64_t check : 16;
  uint64_t copies : 8;
  uint64_t flooded : 1;  ///< Later sightings in its slot were left without records.
  uint64_t has_check : 1;
  uint64_t is_watched : 1;
  uint64_t tail : tail_bits;  ///< The digest's last bits, among them all that its group's key lacks.
};

/// Packed into two words, because a collector holds millions and speed follows the cache lines touched.
struct Sighting : Place, Detail {};
static_assert(sizeof(Sighting) == 16);

template <typename Word>
uint64_t bits_of(const Word& word) {
  uint64_t bits = 0;
  static_assert(sizeof word == sizeof bits);
  std::memcpy(&bits, &word, sizeof bits);
  return bits;
}

/// A sighting as two numbers, for the loops that run for every record: GCC makes no vector code from bit fields.
struct Words {
  uint64_t place;
  uint64_t detail;

  [[nodiscard]] Slot slot() const { return static_cast<Slot>(place) >> std::countr_zero(bits_of(Place{.slot = 1})); }
  [[nodiscard]] uint64_t offset_us() const { return place / bits_of(Place{.offset_us = 1}) % (1 << 20); }
  [[nodiscard]] Time at() const { return time_of(slot()) + static_cast<Time>(offset_us()); }
  [[nodiscard]] uint64_t node() const { return place % node_count; }
  [[nodiscard]] uint64_t bits_cut() const { return detail % 32; }
  [[nodiscard]] uint64_t one_in_log2() const { return detail / bits_of(Detail{.one_in_log2 = 1}) % 32; }
  [[nodiscard]] uint64_t dscp() const { return detail / bits_of(Detail{.dscp = 1}) % 64; }
  [[nodiscard]] uint64_t copies() const { return detail / bits_of(Detail{.copies = 1}) % 256; }
  [[nodiscard]] uint64_t tail() const { return detail / bits_of(Detail{.tail = 1}); }
};

inline Words words_of(const Sighting& sighting) { return std::bit_cast<Words>(sighting); }

/// For two sightings of one group: whether their digests also agree in the further bits that both carry.
inline bool same_bytes(const Sighting& a, const Sighting& b) {
  return (a.tail ^ b.tail) >> std::max<unsigned>(a.bits_cut, b.bits_cut) == 0;
}

}  // namespace sojourn::match
