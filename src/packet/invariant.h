// The parts of a packet that no router changes (docs/selection.md).
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "packet/dissect.h"

namespace sojourn::packet {

/// From the start of the transport header: for UDP, 64 bytes of payload.
inline constexpr uint32_t most_hashed_bytes = 72;
/// Captures are never cut to less than the ports and TCP's sequence number.
inline constexpr uint32_t fewest_hashed_bytes = 8;

using EightWords = std::array<uint64_t, 8>;

/// Two packets have equal words exactly when their invariant fields and hashed lengths are equal.
struct Invariant {
  /// Two of the transport header's fixed part; one of lengths, protocol and IPv4's identification; one for the family;
  /// and four of addresses.
  EightWords head;
  /// Of what follows the fixed part: up to seven whole words, then its last eight bytes, or as many as it has.
  EightWords body;
};

/// A transport header's fixed part, and which bits of its first two words are hashed.
struct TransportShape {
  uint64_t first_mask = ~0ULL;
  uint64_t second_mask = 0;
  uint32_t bytes = 8;

  bool operator==(const TransportShape&) const = default;
};

inline constexpr uint32_t tcp_header_bytes = 20;
/// In the second word.
inline constexpr uint64_t tcp_syn = 0x02ULL << 40;

constexpr uint64_t third_word(uint16_t lengths, uint8_t proto, uint16_t id) {
  return lengths + (uint64_t{proto} << 16 | uint64_t{id} << 32);
}

[[nodiscard, gnu::always_inline]] inline EightWords head_words(const IpPacket& packet, uint64_t first, uint64_t second,
                                                               uint16_t lengths) {
  return {first,
          second,
          third_word(lengths, packet.proto, packet.id),
          uint64_t{packet.ipv6},
          packet.ipv6 ? load<uint64_t>(packet.src) : load<uint32_t>(packet.src),
          packet.ipv6 ? load<uint64_t>(packet.src + 8) : 0,
          packet.ipv6 ? load<uint64_t>(packet.dst) : load<uint32_t>(packet.dst),
          packet.ipv6 ? load<uint64_t>(packet.dst + 8) : 0};
}

namespace invariant_detail {

inline constexpr uint64_t tcp_fin = 0x01ULL << 40;
inline constexpr uint64_t tcp_rst_ack = 0x14ULL << 40;
/// Any eight in a row start with some masks that keep a word, and go on with masks that drop one.
inline constexpr std::array<uint64_t, 16> word_masks{~0ULL, ~0ULL, ~0ULL, ~0ULL, ~0ULL, ~0ULL, ~0ULL, ~0ULL};

inline constexpr std::array<TransportShape, 256> shapes = [] {
  std::array<TransportShape, 256> table;
  table.fill(TransportShape{});
  table[protocol::tcp] = {.second_mask = 0xffffffff | tcp_fin | tcp_syn | tcp_rst_ack, .bytes = tcp_header_bytes};
  table[protocol::udp] = table[protocol::udp_lite] = table[protocol::dccp] = {.first_mask = 0x0000ffffffffffff};
  table[protocol::icmp] = table[protocol::icmp6] = {.first_mask = 0xffffffff0000ffff};
  table[protocol::sctp] = {.bytes = 12};
  return table;
}();

/// `header` is the packet's transport header, and holds all of its fixed part.
[[gnu::always_inline]] inline Invariant invariant_from(const IpPacket& packet, const uint8_t* header,
                                                       uint32_t header_bytes, uint32_t hashed) {
  const TransportShape& shape = shapes[packet.proto];
  const uint64_t first = load<uint64_t>(header) & shape.first_mask;
  uint64_t second = load<uint64_t>(header + (shape.second_mask & 8)) & shape.second_mask;
  // Middleboxes edit and strip the options of a SYN.
  const uint32_t body_bytes = (second & tcp_syn) != 0 ? 0 : hashed - header_bytes;
  // Segmentation moves FIN to the last piece. On a segment with no data it is all that sets it apart from an ACK.
  if (hashed == most_hashed_bytes) second &= ~tcp_fin;
  Invariant words{.head = head_words(packet, first, second, body_bytes | header_bytes << 8)};

  // No branch depends on the length, and nothing past it is read.
  const uint8_t* before_body = header + shape.bytes - 8;
  const uint64_t* masks = &word_masks[8 - body_bytes / 8];
#pragma GCC unroll 7
  for (uint64_t word = 0; word < 7; ++word)
    words.body[word] = load<uint64_t>(before_body + ((8 * word + 8) & masks[word])) & masks[word];
  const uint32_t header_bits = 8 * (8 - std::min(body_bytes, 8U));
  words.body[7] = load<uint64_t>(before_body + body_bytes) >> header_bits / 2 >> header_bits / 2;
  return words;
}

}  // namespace invariant_detail

[[nodiscard]] inline const TransportShape& shape_of(uint8_t proto) { return invariant_detail::shapes[proto]; }

/// `hashed` is no more than `packet.held` or most_hashed_bytes.
[[nodiscard, gnu::always_inline]] inline Invariant invariant_of(const IpPacket& packet, uint32_t hashed) {
  const uint32_t header_bytes = shape_of(packet.proto).bytes;
  const uint8_t* header = packet.transport;
  std::array<uint8_t, tcp_header_bytes> padded;
  if (hashed < header_bytes) [[unlikely]] {
    padded = {};
    std::copy_n(std::exchange(header, padded.data()), hashed, padded.begin());
  }
  return invariant_detail::invariant_from(packet, header, std::min(header_bytes, hashed), hashed);
}

/// Sixteen bits that depend on the whole datagram, to tell apart packets that differ only beyond the hashed bytes. It
/// is the transport checksum: computed if the capture holds it all, since the field may be unfinished or unused.
/// An unfinished field in a frame that is cut tells nothing, so UDP's may be taken of the first `udp_bytes` alone.
[[nodiscard]] uint16_t check_of(const IpPacket& packet, uint32_t udp_bytes = UINT16_MAX);
/// Whether the field holds only the sum that a sender leaves for its NIC to finish.
[[nodiscard]] bool has_unfinished_checksum(const IpPacket& packet);
/// False if there is no such field, or it is unused or unfinished.
[[nodiscard]] bool has_finished_checksum(const IpPacket& packet);

}  // namespace sojourn::packet
