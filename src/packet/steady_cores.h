// Selection draws once for each hash. Where the same bytes pass again and again, as a heartbeat's or a test stream's
// do, that one draw keeps all of them or none, for as long as they go on. A path's samples then say nothing of those
// that it passed over. So a probe finds such hashes and counts their packets (journal/undrawn-packets.md).
//
// Each direction has a small table. A hash that recurs gains weight there, and other hashes wear that down.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/time.h"

namespace sojourn::packet {

class SteadyCores {
 public:
  explicit SteadyCores(size_t directions)
      : last_table_(std::bit_ceil(std::min(directions, most_tables)) - 1), entries_((last_table_ + 1) * table_size) {}

  /// Call with every packet on a lane. `direction` is any number that stands for its direction. Returns whether its
  /// hash has outlasted any burst of ACKs and any series of retries, which each get a fair draw.
  [[nodiscard, gnu::always_inline]] bool is_steady(uint32_t direction, uint64_t hash, const Nanos& stamp) {
    const auto tag = static_cast<uint32_t>(hash >> 32) + direction;
    size_t place = (direction & last_table_) * table_size + hash % table_size;
    if (entries_[place].is_steady && entries_[place].tag != tag) [[unlikely]]
      place = beside(place, tag);
    Entry& entry = entries_[place];
    if (entry.tag == tag) [[unlikely]]
      return recurs(entry, stamp);
    // A newcomer outlasts one rival, or two hashes that take turns would never recur. A branch would be mispredicted.
    const uint64_t worn = std::bit_cast<uint64_t>(entry) - std::bit_cast<uint64_t>(Entry{.weight = 1});
    entry = std::bit_cast<Entry>(entry.weight == 0 ? std::bit_cast<uint64_t>(Entry{.tag = tag, .weight = 1}) : worn);
    return false;
  }

 private:
  static constexpr size_t most_tables = 256;
  static constexpr size_t table_size = 256;
  static constexpr int weight_of_a_repeat = 16;
  static constexpr uint8_t least_repeats = 20;
  /// A period is about a slot, so two that begin span one at least.
  static constexpr int period_bits = 28;
  static constexpr uint8_t least_periods = 2;

  struct Entry {
    uint32_t tag = 0;
    uint8_t weight = 0;
    uint8_t repeats = 0;
    uint8_t first_period = 0;  // Of its first repeat. It wraps round.
    bool is_steady = false;
  };

  /// Two steady hashes may want one place.
  [[gnu::noinline]] size_t beside(size_t place, uint32_t tag) {
    const size_t other = place ^ (tag % (table_size - 1) + 1);
    Entry& holder = entries_[place];
    if (entries_[other].tag != tag && holder.weight-- <= 1) holder = {};
    return other;
  }

  [[gnu::noinline]] static bool recurs(Entry& entry, Nanos stamp) {
    const auto period = static_cast<uint8_t>(stamp.count() >> period_bits);
    entry.weight = std::min<int>(entry.weight + weight_of_a_repeat, UINT8_MAX);
    if (entry.repeats == 0) entry.first_period = period;
    if (entry.repeats < least_repeats) ++entry.repeats;
    // A stamp that is slightly out of order may lie in the period before.
    const auto periods = static_cast<uint8_t>(period + 1 - entry.first_period);
    entry.is_steady |= entry.repeats == least_repeats && periods > least_periods;
    return entry.is_steady;
  }

  size_t last_table_;
  std::vector<Entry> entries_;
};

}  // namespace sojourn::packet
