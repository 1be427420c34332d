// Finds the samples that repeat a digest: copies from a doubled tap, floods, and flows that need checks.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "batch/batch.h"

namespace sojourn::batch {

/// A slot keeps at most this many records with one digest and check.
inline constexpr uint32_t most_repeats = 64;

/// A repeat is known for one this long after its bytes last passed, which is as far back as a verdict reads.
inline constexpr Nanos repeat_memory_beyond_wait = 14s;

/// Its leading bits depend on all of the digest's. Many packets can share a digest's own.
constexpr uint64_t scattered(uint64_t digest) { return (digest ^ digest >> 32) * 0x9e3779b97f4a7c15; }

/// A sample that becomes a record.
struct Kept {
  const packet::Sample* sample = nullptr;
  uint32_t flow = 0;  ///< Left for the caller.
  uint32_t unrecorded = 0;
  uint8_t copies = 0;
  Fall fall;
  bool repeated = false;        ///< Its digest has another record in this slot, or had one lately.
  bool is_late_repeat = false;  ///< As in Record.
};

/// Serves one probe, slot after slot.
class RepeatFinder {
 public:
  /// The slot's records in order of time. They point into `samples`, and are valid until the next call.
  [[nodiscard]] std::span<Kept> fold(std::span<const packet::Sample> samples, Nanos loss_wait = 2s);

  /// Whether the flow has lately repeated a digest with different checks.
  [[nodiscard]] bool needs_checks(const FlowKey& flow) const;

 private:
  /// The records of this slot that have one digest and check.
  struct Group {
    uint32_t last = 0;
    uint8_t records = 0;
    uint8_t highest_limit = 0;
  };

  /// What is remembered of a digest.
  struct Memo {
    uint16_t check = 0;
    uint8_t highest_limit = 0;
    uint8_t second = 0;  ///< When it last passed. It wraps round.
  };
  /// Two cache lines, with the latest first. A smaller bucket would have to stay emptier, or chance would overfill it.
  struct alignas(128) Bucket {
    std::array<uint32_t, 16> tags{};
    std::array<Memo, 16> memos;
  };

  void make_room(size_t samples);
  void add(const packet::Sample& sample);
  Group& group_of(const packet::Sample& sample);
  void recall(Kept& kept, Group& group);
  Bucket& bucket_of(const packet::Sample& sample) {
    return recent_[scattered(sample.digest) >> 40 & (recent_.size() - 1)];
  }

  std::vector<const packet::Sample*> by_time_;
  std::vector<Kept> kept_;
  /// By digest and check, with linear probing. At most a quarter full.
  std::vector<Group> groups_;
  std::vector<Bucket> recent_ = std::vector<Bucket>(1 << 13);
  Nanos loss_wait_{};
  boost::unordered_flat_map<FlowKey, uint64_t> checked_until_;  ///< Without DSCP, and in slots since the start.
  uint64_t slots_ = 0;
};

}  // namespace sojourn::batch
