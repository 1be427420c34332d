// Two kinds of device change what selection hashes, so the next probe passes over packets that the last one kept. A UDP
// proxy gives a datagram a new IP ID. A firewall strips the timestamps of a SYN that has no IP ID, or shifts the
// numbers of one that has neither. What may have passed such a device leaves a trace even if it is not selected
// (docs/selection.md#traces).
#pragma once

#include "packet/digest.h"
#include "packet/outside.h"
#include "packet/renumbering.h"

namespace sojourn::packet {

// Up to DatagramQuota, all of this is stored, so it must never change.

/// The core of a SYN with no IP ID ends in this byte, and so does one other core in 256.
inline constexpr uint8_t syn_mark = 0xa5;
constexpr bool has_syn_mark(uint64_t digest) { return static_cast<uint8_t>(core_of(digest)) == syn_mark; }

/// The portable bits after its core do not depend on that, so they survive the loss of its timestamps.
constexpr uint64_t digest_of_syn(uint64_t core_hash, uint64_t numbers) {
  constexpr uint64_t odd = 0x9e3779b97f4a7c15;
  return (core_hash >> (core_bits + 8) << 8 | syn_mark) << core_bits |
         ((numbers ^ numbers >> 32) * odd >> core_bits & numbered_bits) | core_hash << portable_bits >> portable_bits;
}

/// The digests of a SYN's two traces, whose port is 0.
struct SynTraces {
  uint64_t of_flow = 0;     ///< Its core is of the flow, and its next bits of the numbers.
  uint64_t of_numbers = 0;  ///< With the server's port. A NAT leaves these alone.
};

inline SynTraces traces_of_syn(uint64_t digest, const FlowKey& flow) {
  constexpr uint64_t odd = 0x9e3779b97f4a7c15;
  const uint64_t ends = (uint64_t{end_of(flow, Side::source)} << 32 | end_of(flow, Side::destination)) * odd;
  const uint64_t numbers = portable_part_of(digest) % (1 << (portable_bits - core_bits));
  return {uint64_t{core_of(ends)} << core_bits | numbers << (64 - portable_bits),
          (numbers << 16 | std::min(flow.src_port, flow.dst_port)) * odd};
}

/// Stands in for a trace's port. A proxy may change both ports, but sends from the address that it listens on.
inline uint16_t host_tag(const Address& host) { return end_of({.src = host}, Side::source) >> 16; }

/// So many packets in a slot give about two samples a second.
inline uint16_t quota_of_a_service(uint32_t one_in) { return std::clamp<uint32_t>(one_in / 2, 8, 512); }

/// Picks the first datagrams to each port in each slot: all of a quiet service's, and enough of a busy one's.
class DatagramQuota {
 public:
  explicit DatagramQuota(uint32_t one_in) : quota_(quota_of_a_service(one_in)) {}

  [[nodiscard]] bool takes(uint16_t port, bool is_local, Nanos stamp) {
    if (const int64_t slot = stamp / slot_length; std::exchange(slot_, slot) != slot) taken_ = {};
    uint16_t& taken = taken_[is_local ? 1 : 0][port_tag(port) % buckets];
    if (taken == quota_) return false;
    ++taken;
    return true;
  }

 private:
  static constexpr size_t buckets = 64;

  uint16_t quota_;
  int64_t slot_ = 0;
  std::array<std::array<uint16_t, buckets>, 2> taken_{};
};

}  // namespace sojourn::packet
