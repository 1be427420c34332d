// A device may change what selection hashes in the packets of one flow, such as their IP IDs. The two taps then sample
// different packets, and a thin flow may give the far one none. So both describe a few unsampled packets of every flow
// that is open to that: its specimens. A flow crosses unchanged if the two taps have a specimen in common.
//
// The taps agree on them without talking, since each takes those whose hashes rank lowest (journal/specimens.md).
#pragma once

#include <bit>
#include <vector>

#include "base/flow.h"
#include "base/time.h"
#include "packet/digest.h"

namespace sojourn::packet {

// Up to SpecimenPicker, all of this is stored, so it must never change.

/// A flow that has a packet has a specimen no more than this before it, unless all were sampled.
inline constexpr int specimen_period_bits = 30;
inline constexpr Nanos specimen_period{int64_t{1} << specimen_period_bits};
/// With only one, a single loss would leave a short flow's taps nothing in common.
inline constexpr size_t specimens_of_a_flow = 2;

/// A flow's name begins with the tag of its lower port, and has so many bits after that.
inline constexpr int bits_after_service = 32 - port_tag_bits;

/// Of an IPv4 address as it lies in memory, or of the XOR of an IPv6 address's four words.
constexpr uint32_t specimen_name(uint32_t src, uint32_t dst, uint16_t src_port, uint16_t dst_port) {
  constexpr uint64_t odd = 0x9e3779b97f4a7c15;
  const uint64_t hosts = (uint64_t{src} << 32 | dst) * odd;
  const uint64_t hash = (std::rotl(hosts, 32) ^ (uint32_t{src_port} << 16 | dst_port)) * odd;
  return uint32_t{port_tag(std::min(src_port, dst_port))} << bits_after_service | hash >> (64 - bits_after_service);
}

inline uint32_t specimen_name(const FlowKey& flow) {
  const auto folded = [](const Address& address) {
    const auto words = std::bit_cast<std::array<uint32_t, 4>>(address);
    return is_ipv4(address) ? words[3] : words[0] ^ words[1] ^ words[2] ^ words[3];
  };
  return specimen_name(folded(flow.src), folded(flow.dst), flow.src_port, flow.dst_port);
}

/// Passes each packet that ranks among the lowest of its flow so far in the period. Where two flows want one place in
/// its table, it passes more.
class SpecimenPicker {
 public:
  [[nodiscard]] bool picks(uint32_t name, uint16_t rank, Nanos stamp) {
    const uint32_t tag = name + static_cast<uint32_t>(stamp.count() >> specimen_period_bits);
    Lowest& lowest = flows_[name % places];
    if (lowest.tag != tag) {
      lowest = {tag, rank, UINT16_MAX};
      return true;
    }
    if (rank > lowest.second || rank == lowest.first || (rank == lowest.second && rank != UINT16_MAX)) return false;
    lowest = {tag, std::min(rank, lowest.first), std::max(rank, lowest.first)};
    return true;
  }

 private:
  static constexpr size_t places = 1 << 14;

  struct Lowest {
    uint32_t tag = 0;  // Of the flow and the period.
    uint16_t first = 0;
    uint16_t second = 0;
  };

  std::vector<Lowest> flows_ = std::vector<Lowest>(places);
};

}  // namespace sojourn::packet
