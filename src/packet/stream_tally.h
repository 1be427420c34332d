// A NIC that merges small TCP segments and writes a true checksum leaves no sign in the frame. But the tap still sees
// the same bytes of each stream as the tap before it, in fewer segments. A running tally shows that, whether the
// segments were sampled or not (journal/stream-tallies.md).
//
// Each segment adds a hash of the sequence number after its data, less a hash of its own. Where two segments meet,
// those cancel. So merging leaves the sum as it is, and a lost segment changes it. Below the hashes the sum counts
// bytes, which a firewall that shifts sequence numbers leaves alone too.
#pragma once

#include <cstdint>

namespace sojourn::packet {

/// Above these bits a tally has its sum, and in them the count of segments with data. Both wrap round.
inline constexpr int tally_count_bits = 8;
/// So many of the sum's low bits are the count of bytes.
inline constexpr int tally_byte_bits = 16;

/// What a segment with data adds. Tallies of different probes are compared, so this must never change.
[[nodiscard, gnu::always_inline]] inline uint64_t tally_of(uint32_t sequence, uint32_t data_bytes) {
  const auto hash = [](uint64_t number) {
    const auto product = static_cast<unsigned __int128>(number ^ 0x9e3779b97f4a7c15) * (number ^ 0xd6e8feb86659fd93);
    return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
  };
  const uint64_t sum = ((hash(sequence + data_bytes) - hash(sequence)) << tally_byte_bits) + data_bytes;
  return (sum << tally_count_bits) + 1;
}

}  // namespace sojourn::packet
