// What a slice says of its direction beyond the sampled packets (docs/formats/batch.md). Rows never count any of it as
// a sample: it lets the matcher tell loss from things that look like it.
#pragma once

#include <optional>
#include <vector>

#include "base/codec.h"
#include "base/flow.h"
#include "batch/places.h"

namespace sojourn::batch {

/// All packets, kept or not, and their IP bytes. A fragmented datagram counts as it would whole.
struct Traffic {
  uint64_t packets = 0;
  uint64_t bytes = 0;

  bool operator==(const Traffic&) const = default;
};

/// A packet that sampling passed over. If two taps with one fingerprint give the same `id` and `flow`, it crossed
/// between them unchanged.
struct Witness {
  uint32_t id = 0;         ///< Bits of the selection hash that selection does not use.
  uint32_t offset_us = 0;  ///< As in a record, but rounded down to a multiple of witness_step_us.
  uint16_t flow = 0;       ///< flow_tag()
  uint16_t server = 0;     ///< server_tag()
  bool is_tcp = false;
  bool is_icmp = false;    ///< Of either family.
  bool is_tunnel = false;  ///< packet::is_tunnel(). Never set in slices of version 3.

  bool operator==(const Witness&) const = default;
};
inline constexpr uint32_t witness_step_us = 16'000;

// These hashes are stored, so they must never change.
/// Of all but the DSCP.
[[nodiscard]] uint16_t flow_tag(const FlowKey& flow);
/// Of the protocol, and the destination's address and port.
[[nodiscard]] uint16_t server_tag(const FlowKey& flow);
/// Of the source address. Never 0.
[[nodiscard]] uint16_t source_tag(const FlowKey& flow);

/// A record that stands for a first fragment, of whose datagram the tap had not seen all by the end of the slot.
struct Incomplete {
  uint32_t digest_lead = 0;  ///< The record's first 32 bits.
  uint32_t offset_us = 0;
  uint32_t datagram = 0;  ///< A hash of the addresses and the identification.
  uint32_t own_name = 0;  ///< Of the pieces that its own tap saw.

  bool operator==(const Incomplete&) const = default;
};

/// Bytes `begin` up to `end` of a datagram that is or was incomplete, or whose first fragment the tap has not seen.
struct Piece {
  uint32_t datagram = 0;  ///< Incomplete::own_name, or if the first fragment was not seen, Incomplete::datagram.
  uint32_t begin = 0;
  uint32_t end = 0;  ///< to_the_end if the last fragment is among them.

  bool operator==(const Piece&) const = default;
};
inline constexpr uint32_t to_the_end = 1 << 17;

struct Evidence {
  /// Unset in slices of version 2. In a busy direction, a packet within 25 ms of a slot's edge may count next door.
  std::optional<Traffic> traffic;
  /// The most routers that a packet had passed since its sender, if that began with a usual hop limit.
  std::optional<uint8_t> most_hops;
  /// If set, every unsampled packet whose id starts with this many zeros is among the witnesses.
  std::optional<uint8_t> witness_zero_bits;
  std::vector<Witness> witnesses;  ///< In order of id.
  std::vector<Incomplete> incomplete;
  std::vector<Piece> pieces;
  bool omits_pieces = false;  ///< There were too many to list.
  /// Empty before version 4, and if the budget had no room. While a batch is steered, the next may have its packets.
  Places places;
  Bytes sizes;      ///< packet::Sample::size of all records in column_order(), or of none.
  Bytes headcount;  ///< See headcount.h. Empty below level 3.

  bool operator==(const Evidence&) const = default;
};

void write_evidence(ByteWriter& out, const Evidence& evidence);
/// `out` must be empty. Rejects `in` if it is damaged.
void read_evidence(ByteReader& in, Evidence& out);

}  // namespace sojourn::batch
