// Datagrams as the bytes that a tap captures: every header, and the first 64 bytes of the payload.
#pragma once

#include "base/bytes.h"
#include "emulator/traffic.h"

namespace sojourn::emulator {

/// One captured frame. Headers are written from the inside out, each in front of the last.
class FrameBytes {
 public:
  static constexpr int fragment_count = 3;

  /// `fragment` counts from 0, and matters only for a fragmented datagram.
  FrameBytes(const Datagram& datagram, const FramingRule& framing, int fragment = 0,
             Disguise disguise = Disguise::none);
  /// What a host says of itself to its switch.
  [[nodiscard]] static FrameBytes lldp();

  [[nodiscard]] ByteView captured() const { return {&bytes_[begin_], end_ - begin_}; }
  [[nodiscard]] uint32_t wire_length() const { return static_cast<uint32_t>(end_ - begin_ + uncaptured_); }
  /// Changes the hashed bytes, and keeps every checksum right.
  void set_nonce(uint16_t nonce);
  /// Writes what captured() would hold after set_nonce().
  void copy_with_nonce(uint16_t nonce, uint8_t* to) const;

 private:
  FrameBytes() = default;

  /// Returns the IP header's field for it.
  uint16_t cut_to_fragment(int fragment, bool ipv6);
  void cut_to_snap_length(const FramingRule& framing);
  void add_transport(const Datagram& datagram, bool finish_checksum);
  void add_group_message(const Datagram& datagram);
  void add_tcp_header(const Datagram& datagram);
  void add_ipv4_header(const Datagram& datagram, uint16_t fragment_field);
  void add_ipv6_header(const Datagram& datagram, uint16_t fragment_field);
  void add_ethernet_header(uint16_t type);
  void add_tunnel(uint8_t proto);
  void add_udp_tunnel(uint16_t port);
  void wrap(Wrap wrap, bool ipv6);
  void add_trailer();

  /// Puts fields in front of what is there, in the order given, each as wide as its type and in network order.
  template <typename... Fields>
  void prepend(Fields... fields);
  void prepend_bytes(ByteView bytes);
  /// Fills in an Internet checksum over `length` bytes from the front, at `offset` among them.
  void finish_checksum(size_t offset, size_t length, uint64_t other_words);

  static constexpr size_t payload_at = 224;
  std::array<uint8_t, payload_at + 96> bytes_;
  size_t begin_ = payload_at;
  size_t end_ = payload_at;
  size_t uncaptured_ = 0;
  /// TCP has it twice: in a timestamp, which is in the core, and in the sequence number, for frames that are cut short.
  std::array<size_t, 2> nonces_at_{payload_at, payload_at};
};

inline constexpr uint16_t experimental_link_type = 147;

/// The LINKTYPE_ number of a tap's frames.
[[nodiscard]] uint16_t link_type_of(const FramingRule& framing);

}  // namespace sojourn::emulator
