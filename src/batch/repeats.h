// Finds the samples that repeat a digest: copies from a doubled tap, floods, and flows that need checks.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "batch/batch.h"

namespace sojourn::batch {

/// A slot keeps at most this many records with one digest and check.
inline constexpr uint32_t most_repeats = 64;

/// A sample that becomes a record.
struct Kept {
  const packet::Sample* sample = nullptr;
  uint32_t flow = 0;  ///< Left for the caller.
  uint32_t unrecorded = 0;
  uint8_t copies = 0;
  Fall fall;
  bool repeated = false;  ///< Its digest has another record in this slot, or had one lately.
};

/// Serves one probe, slot after slot.
class RepeatFinder {
 public:
  /// The slot's records in order of time. They point into `samples`, and are valid until the next call.
  [[nodiscard]] std::span<Kept> fold(std::span<const packet::Sample> samples);

  /// Whether the flow has lately repeated a digest with different checks.
  [[nodiscard]] bool needs_checks(const FlowKey& flow) const;

 private:
  /// The records of this slot that have one digest and check.
  struct Group {
    uint32_t last = 0;
    uint8_t records = 0;
    uint8_t highest_limit = 0;
  };

  void add(const packet::Sample& sample);
  Group& group_of(const packet::Sample& sample);
  bool seen_lately(const packet::Sample& sample, Group& group);
  uint64_t& recent_entry(const packet::Sample& sample) { return recent_[sample.digest & (recent_.size() - 1)]; }

  std::vector<const packet::Sample*> by_time_;
  std::vector<Kept> kept_;
  /// By digest and check, with linear probing. At most a quarter full.
  std::vector<Group> groups_;
  /// Each digest's leading bits, highest hop limit and check, placed by its last bits. A newcomer evicts it.
  std::vector<uint64_t> recent_ = std::vector<uint64_t>(1 << 17);
  boost::unordered_flat_map<FlowKey, uint64_t> checked_until_;  ///< Without DSCP, and in slots since the start.
  uint64_t slots_ = 0;
};

}  // namespace sojourn::batch
