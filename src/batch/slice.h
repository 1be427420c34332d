// The records that one probe kept in one slot, in one direction of one lane (docs/formats/batch.md).
#pragma once

#include <vector>

#include "base/bytes.h"
#include "batch/evidence.h"
#include "batch/thinned_flows.h"
#include "packet/sampler.h"

namespace sojourn::batch {

using packet::Direction;
using packet::Peer;

inline constexpr int least_digest_bits = packet::portable_bits;
/// Copies with equal digest and check and no higher hop limit, this soon after the first, are folded into its record.
inline constexpr Micros fold_window = 1ms;

/// How hop limits fell while the same bytes passed a tap again. Zeros before version 5.
struct Fall {
  uint8_t hops = 0;    ///< The record's limit is this far below the highest that its digest and check lately had.
  uint8_t copies = 0;  ///< So many of its folded copies had a lower limit than its own.

  bool operator==(const Fall&) const = default;
};

/// Two records are sightings of the same bytes if their flows are equal but for DSCP, and their digests agree in the
/// leading bits that both carry. The flow is thus part of the identity, which lets a quiet flow use a short digest.
struct Record {
  uint64_t digest = 0;     ///< The bits that the run does not carry are zero.
  uint32_t offset_us = 0;  ///< The stamp less the batch's clock start, rounded down.
  uint16_t check = 0;      ///< Meaningful if the run has checks.
  uint8_t copies = 0;      ///< Extra copies folded in.
  bool watch_only = false;
  uint8_t hop_limit = 0;  ///< Given only if it is packet::low_hop_limit or less, or the packet is in transit.
  Fall fall;
  uint8_t later_fragments = 0;  ///< Of its datagram, as far as they passed this tap in the slot.
  bool is_late_repeat = false;  ///< The same bytes last passed this tap about a loss wait ago, or longer.

  bool operator==(const Record&) const = default;
};

/// One flow's records: `count` of them from index `first`, in order of time.
struct FlowRun {
  FlowKey flow;
  uint32_t first = 0;
  uint32_t count = 0;
  uint8_t digest_bits = 64;
  uint8_t one_in_log2 = 0;
  bool has_checks = false;  ///< The probe has lately seen this flow repeat a digest with different checks.
  bool is_watched = false;  ///< Never set before version 6.

  bool operator==(const FlowRun&) const = default;
};

/// Sightings of one digest beyond the cap on repeats, which are counted but have no records.
struct Flood {
  uint32_t record = 0;  ///< Index of the last record kept of it.
  uint32_t unrecorded = 0;

  bool operator==(const Flood&) const = default;
};

struct Slice {
  /// To fit the budget the probe kept only digests that start with this many zero bits. Both sides can compare at the
  /// larger of their two numbers.
  uint8_t shed_bits = 0;
  uint8_t watch_shed_bits = 0;  ///< The same for watched flows, but for their records in the even sample.
  /// The most data in any TCP segment of this lane, direction and slot, kept or not; zero if none had over 1,460 bytes.
  /// If it is larger at a later stage than at an earlier one, offload merged segments, and missing ones are not lost.
  uint16_t largest_segment = 0;
  bool has_large_datagram = false;  ///< The same evidence for UDP: one had over 1,472 bytes of data.
  std::vector<FlowRun> runs;
  std::vector<Record> records;
  std::vector<Flood> floods;
  Evidence evidence;
  /// The flows that have more shed bits than that: the unwatched ones, and the watched.
  std::array<ThinnedFlows, 2> thinned;
  /// IPv4 datagrams with these cores are shed by their IP IDs (shared_cores.h). In rising order.
  std::vector<uint32_t> shared_cores;

  bool operator==(const Slice&) const = default;
};

[[nodiscard]] Bytes encode_slice(const Slice& slice);
/// Reuses the memory of `out`, whose content is unspecified after a failure.
[[nodiscard]] Result<> decode_slice(ByteView bytes, Slice& out);

}  // namespace sojourn::batch
