// The part of a packet's invariant that NATs, proxies and sequence-shifting firewalls spare too (docs/selection.md).
// Selection hashes only this and the IP ID, so the probes on both sides of a NAT or firewall keep the same packets.
#pragma once

#include "packet/invariant.h"

namespace sojourn::packet {

/// Part of the fingerprint. Raise it whenever the hashed bytes or the hashes change.
inline constexpr uint8_t profile_version = 2;

/// Where fewer bytes are hashed, too few would be left to tell packets apart, so the core lacks only the flow.
inline constexpr uint32_t least_limit_for_sparing = 40;

using CoreHead = std::array<uint64_t, 4>;

/// The first words of an Invariant's head, and its body, with zeros for all that is no part of the core.
struct Core {
  CoreHead head;
  EightWords body;
};

/// What a digest covers beside the core and the flow. The core may have some of it too.
struct Trimmings {
  uint64_t numbers = 0;  ///< TCP's sequence, acknowledgement and SACK edges, UDP's length, or an echo's ID.
  uint16_t id = 0;       ///< IPv4's.
  bool is_syn_without_id = false;
};

struct Hashing {
  uint32_t limit =
      most_hashed_bytes;  ///< The most bytes that are hashed. The capture must hold as many of them as the packet has.
  bool spares_quotes = true;  ///< Of ICMP errors (packet/quotes.h).
};

[[nodiscard]] Core read_core(const IpPacket& packet, Hashing hashing);
[[nodiscard]] Trimmings read_trimmings(const IpPacket& packet, Hashing hashing);
/// Whether it is a SYN with no IP ID and no timestamps.
[[nodiscard]] bool is_bare_syn(const IpPacket& packet, uint32_t limit);

/// What selection hashes. A datagram's core lacks its IP ID, which is all that tells a heartbeat's packets apart.
[[nodiscard]] inline Core read_core_and_id(const IpPacket& packet, Hashing hashing) {
  Core core = read_core(packet, hashing);
  core.head[2] |= third_word(0, 0, packet.id);
  return core;
}

/// Whether it is a datagram whose core is its data, with no IP ID.
[[nodiscard]] bool has_varied_datagram(const IpPacket& packet, Hashing hashing);

}  // namespace sojourn::packet
