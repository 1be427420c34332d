// Reads a slice into columns, as a join needs it. Flow keys stay encoded, since most runs need only a hash of theirs.
#pragma once

#include "batch/slice_layout.h"

namespace sojourn::batch {

/// A flow's key, still in the slice's bytes. Equal flows are always of the same family.
struct EncodedFlow {
  const uint8_t* key = nullptr;  ///< key_bytes[family] long.
  uint8_t family = 0;
};

inline FlowKey flow_of(EncodedFlow encoded) {
  FlowKey flow;
  encoded.family == 0 ? read_key<0>(encoded.key, flow) : read_key<1>(encoded.key, flow);
  return flow;
}

struct IndexRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

/// Consecutive runs that differ only in their flows and their lengths.
struct LikeRuns {
  IndexRange runs;
  IndexRange records;
  const uint8_t* keys = nullptr;
  const uint8_t* checks = nullptr;  ///< Two bytes for each record, or null if the runs have none.
  uint8_t family = 0;
  uint8_t one_in_log2 = 0;
  bool is_watched = false;
  bool is_narrow = false;  ///< Their digests have fewer bits than would fit.

  [[nodiscard]] EncodedFlow flow(uint32_t run) const { return {keys + (run - runs.begin) * key_bytes[family], family}; }
  [[nodiscard]] uint16_t check(uint32_t record) const {
    return boost::endian::load_little_u16(checks + (record - records.begin) * sizeof(uint16_t));
  }
};

/// Consecutive records that have copies or are watch-only.
struct MarkedRecords {
  IndexRange records;
  uint8_t copies = 0;
  bool watch_only = false;
};

/// Consecutive records with one low hop limit.
struct ShortLived {
  IndexRange records;
  uint8_t hop_limit = 0;
};

/// Consecutive records that are alike in these members of Record, of which some are set.
struct NotedRecords {
  IndexRange records;
  Fall fall;
  uint8_t later_fragments = 0;
  bool is_late_repeat = false;
};

/// As in Slice, except that a run's times have not been checked for order.
struct SliceView {
  uint8_t shed_bits = 0;
  uint8_t watch_shed_bits = 0;
  uint16_t largest_segment = 0;
  bool has_large_datagram = false;
  uint32_t latest_offset_us = 0;
  std::span<const LikeRuns> stretches;
  std::span<const uint8_t> digest_bits;  ///< For each run.
  // For each record.
  std::span<const uint32_t> run_of;
  std::span<const uint64_t> digests;
  std::span<const uint32_t> offsets_us;

  std::span<const MarkedRecords> marked;
  std::span<const ShortLived> short_lived;
  std::span<const NotedRecords> noted;
  std::span<const Flood> floods;
  Evidence evidence;
  std::array<ThinnedFlows, 2> thinned;
  std::vector<uint32_t> shared_cores;
};

/// Keeps its memory from one slice to the next.
class SliceReader {
 public:
  /// Nothing if the slice is damaged or of an unknown version. The view lasts as long as `bytes`, and until the next
  /// call.
  [[nodiscard]] std::optional<SliceView> read(ByteView bytes);

 private:
  class Pass;

  Bytes shape_;
  std::vector<LikeRuns> stretches_;
  std::vector<uint8_t> digest_bits_;
  std::vector<uint8_t> own_zeros_;
  std::vector<uint32_t> run_of_;
  std::vector<uint32_t> zeros_;
  std::vector<uint64_t> digests_;
  std::vector<uint32_t> offsets_us_;
  std::vector<MarkedRecords> marked_;
  std::vector<ShortLived> short_lived_;
  std::vector<NotedRecords> noted_;
  std::vector<Flood> floods_;
};

}  // namespace sojourn::batch
