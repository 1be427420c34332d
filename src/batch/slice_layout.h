// The parts of an encoded slice, for the code that writes, reads and sends one (docs/formats/batch.md).
#pragma once

#include <algorithm>
#include <optional>

#include "base/bits.h"
#include "batch/slice.h"

namespace sojourn::batch {

inline constexpr uint8_t slice_version = 6;
/// Spools and collectors' disks may still hold it. It has no evidence and no hop limits.
inline constexpr uint8_t oldest_slice_version = 2;
/// Shares a number with the largest TCP segment, which is never over 16 KiB.
inline constexpr uint16_t large_datagram_bit = 1 << 15;
/// These share numbers with the spill bytes, and with a run's rate.
inline constexpr unsigned thinned_flows_bit = 4;
inline constexpr unsigned shared_cores_bit = 8;
inline constexpr unsigned own_zeros_bit = 16;
inline constexpr unsigned watched_bit = 32;
/// In a list of thinned flows.
inline constexpr unsigned widest_tag = 32;

/// A record is one word. The more records a run has, the fewer bits of each time it needs there, since a unary code
/// gives the rest; and the bits that this frees are just those that the run's digests need in order to stay distinct.
inline constexpr int lone_record_time_bits = 18;
/// For a run whose count has doubled this many times.
constexpr int time_bits_at(int doublings) {
  return doublings < lone_record_time_bits ? lone_record_time_bits - doublings : 0;
}
constexpr int time_bits_for(uint32_t run_count) {
  return time_bits_at(static_cast<int>(std::bit_width(run_count)) - 1);
}

inline constexpr int most_spill_bytes = 3;
/// `zero_bits` lead every digest and are left out. `spill_bytes` more of each digest lie outside its word.
constexpr int digest_capacity(uint32_t run_count, int zero_bits, int spill_bytes) {
  return std::min(64, 64 - time_bits_for(run_count) + zero_bits + 8 * spill_bytes);
}

/// IPv4 flows, whose keys are short, are numbered apart from the rest.
inline constexpr size_t family_count = 2;
inline constexpr std::array<size_t, family_count> key_bytes{14, sizeof(FlowKey)};
inline constexpr size_t ipv4_start = 12;
inline constexpr std::array<uint8_t, ipv4_start> ipv4_prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

inline size_t family_of(const FlowKey& flow) {
  const auto is_short = [](const Address& address) {
    return std::memcmp(address.data(), ipv4_prefix.data(), ipv4_start) == 0;
  };
  return is_short(flow.src) && is_short(flow.dst) ? 0 : 1;
}

/// Writes key_bytes[family] bytes.
inline void write_key(const FlowKey& flow, size_t family, uint8_t* key) {
  if (family == 1) return static_cast<void>(std::memcpy(key, &flow, sizeof flow));
  std::memcpy(key, &flow.src[ipv4_start], 4);
  std::memcpy(key + 4, reinterpret_cast<const uint8_t*>(&flow) + offsetof(FlowKey, dst) + ipv4_start, 10);
}

template <size_t Family>
void read_key(const uint8_t* key, FlowKey& flow) {
  auto* bytes = reinterpret_cast<uint8_t*>(&flow);
  if constexpr (Family == 1) {
    std::memcpy(bytes, key, sizeof flow);
  } else {
    std::memcpy(bytes, ipv4_prefix.data(), ipv4_start);
    std::memcpy(bytes + ipv4_start, key, 4);
    std::memcpy(bytes + offsetof(FlowKey, dst), ipv4_prefix.data(), ipv4_start);
    std::memcpy(bytes + offsetof(FlowKey, dst) + ipv4_start, key + 4, 10);
  }
}

/// What precedes a slice's keys. The report link sends it as it is, and most of the keys not at all.
struct SliceFront {
  std::array<uint32_t, family_count> runs{};
  BitReader numbers{{}};  ///< At the first run's number.
  ByteView rest;

  /// Nothing if the bytes are too few for the runs that they claim.
  [[nodiscard]] static std::optional<SliceFront> read(ByteView after_version);
  [[nodiscard]] size_t bytes_of_keys() const { return runs[0] * key_bytes[0] + runs[1] * key_bytes[1]; }
};

/// `numbers`, if not empty, has one for each run, rising within each family. They place the flows in the link's
/// dictionary. Runs with no records are left out.
[[nodiscard]] Bytes encode_slice(const Slice& slice, std::span<const uint32_t> numbers);

}  // namespace sojourn::batch
