// A file does not say which of its frames receive offload made of several, and a small one looks like any packet. But
// Linux does not finish a merged frame's checksum: it leaves the sum of the pseudo-header there. Nothing that crossed a
// wire has that, so this finds the merges among all arrivals, sampled or not (journal/bugs/K34.md).
#pragma once

#include <array>

#include "packet/dissect.h"
#include "packet/site_table.h"

namespace sojourn::packet {

class MergeSigns {
 public:
  /// Call with each hashed packet of a lane. Appends an impairment if it was merged.
  [[gnu::always_inline]] void note(Way way, const IpPacket& packet, const Frame& frame, std::vector<Impairment>& out) {
    // A sender leaves all checksums to its NIC, and an interface's kernel says what it merged.
    const bool is_outbound = way % 2 == 1;
    if (frame.live || is_outbound || !has_checksum(packet)) return;
    Lane& lane = lanes_[way / 2];
    Arrivals& arrivals = packet.proto == protocol::udp                      ? lane.datagrams
                         : packet.length > (packet.transport[12] >> 4) * 4U ? lane.segments
                                                                            : lane.bare;
    if (arrivals.count++ % audit_period == 0 || has_sign(packet)) [[unlikely]]
      look_closer(lane, arrivals, packet, frame.stamp, out);
  }

 private:
  static constexpr uint64_t audit_period = 256;

  /// Those of one lane and kind.
  struct Arrivals {
    uint64_t count = 0;
    uint64_t signed_count = 0;
    uint64_t count_at_last_sign = 0;
    uint64_t excess = 0;     ///< Grows with each sign, and shrinks by one with each other frame.
    bool sums_hold = false;  ///< The last whole frame that was audited had a true checksum.
  };

  struct Lane {
    Arrivals datagrams;
    Arrivals segments;
    Arrivals bare;  ///< TCP with no data, which is never merged.
  };

  [[nodiscard, gnu::always_inline]] static bool has_checksum(const IpPacket& packet) {
    if (packet.fragment != Fragment::whole) return false;
    if (packet.proto == protocol::tcp) return packet.held >= 18;
    return packet.proto == protocol::udp && packet.held > 8 && load<uint16_t>(packet.transport + 6) != 0;
  }
  /// Ones' complement sums are equal if they leave the same remainder by 65,535, in either byte order.
  [[nodiscard, gnu::always_inline]] static uint64_t pseudo_header_sum(const IpPacket& packet) {
    uint64_t sum = uint64_t{packet.proto + packet.length} << 8;
    for (size_t at = 0; at < (packet.ipv6 ? sizeof(Address) : 4); at += 4)
      sum += uint64_t{load<uint32_t>(packet.src + at)} + load<uint32_t>(packet.dst + at);
    return sum;
  }
  [[nodiscard, gnu::always_inline]] static bool has_sign(const IpPacket& packet) {
    const auto field = load<uint16_t>(packet.transport + (packet.proto == protocol::tcp ? 16 : 6));
    return (pseudo_header_sum(packet) + UINT16_MAX - field) % UINT16_MAX == 0;
  }
  [[nodiscard]] static bool has_true_checksum(const IpPacket& packet);
  /// Takes a copy, so that the usual path can keep its packet in registers.
  [[gnu::cold]] static void look_closer(const Lane& lane, Arrivals& arrivals, IpPacket packet, Nanos stamp,
                                        std::vector<Impairment>& out);

  std::array<Lane, config::most_sites> lanes_{};
};

}  // namespace sojourn::packet
