// Finds the IP packets in a frame, under tags, labels and tunnels (docs/selection.md). Reads only captured bytes.
#pragma once

#include <cstring>

#include "base/flow.h"
#include "packet/capture.h"
#include "packet/numbers.h"

namespace sojourn::packet {

/// As the bytes lie in memory.
template <typename T>
T load(const uint8_t* at) {
  T value;
  std::memcpy(&value, at, sizeof value);
  return value;
}
inline uint16_t load_be16(const uint8_t* at) { return __builtin_bswap16(load<uint16_t>(at)); }
inline uint32_t load_be32(const uint8_t* at) { return __builtin_bswap32(load<uint32_t>(at)); }

enum class Fragment : uint8_t { whole, first, later };

/// A header that is not read.
struct Obstacle {
  enum Kind : uint8_t { link_type, erf_type, ether_type, llc, ppp_protocol, labels, udp_port, ip_protocol, ip_version };

  Kind kind = link_type;
  bool may_conceal = false;  ///< What follows may be a packet even if it shows no IP header, as when it is encrypted.
  uint16_t number = 0;
};

/// Points into its frame.
struct IpPacket {
  const uint8_t* src = nullptr;
  const uint8_t* dst = nullptr;              ///< The final destination, where a routing header names one.
  const uint8_t* transport = nullptr;        ///< Past options, extension headers and AH.
  const uint8_t* fragment_header = nullptr;  ///< Set only for a fragment of IPv6.
  uint32_t length = 0;  ///< From `transport` on, by the IP header. Padding and trailers lie beyond it.
  uint32_t held = 0;    ///< How much of `length` the capture holds.
  uint16_t id = 0;      ///< Zero for IPv6.
  uint8_t proto = 0;
  uint8_t dscp = 0;
  bool ipv6 = false;
  bool unsized = false;  ///< Its length field is zero, which only segmentation offload produces.
  Fragment fragment = Fragment::whole;
  Obstacle obstacle;  ///< Only with Found::unknown, and then nothing else is set.

  /// The TTL. Options and routing headers never move `src`.
  [[nodiscard]] uint8_t hop_limit() const { return src[ipv6 ? -1 : -4]; }
  [[nodiscard]] bool is_multicast() const { return dst[0] >= (ipv6 ? 255 : 224); }
  [[nodiscard]] bool has_ports() const {
    return held >= 4 && fragment != Fragment::later &&
           (proto == protocol::tcp || proto == protocol::udp || proto == protocol::sctp || proto == protocol::dccp ||
            proto == protocol::udp_lite);
  }
  [[nodiscard]] uint16_t src_port() const { return has_ports() ? load_be16(transport) : 0; }
  [[nodiscard]] uint16_t dst_port() const { return has_ports() ? load_be16(transport + 2) : 0; }
  [[nodiscard, gnu::always_inline]] FlowKey flow() const {
    FlowKey key;
    write_flow(key);
    return key;
  }
  /// Copying a key that was just written would stall on its small pieces.
  [[gnu::always_inline]] void write_flow(FlowKey& key) const {
    write_address(src, key.src);
    write_address(dst, key.dst);
    const uint32_t ports = has_ports() ? __builtin_bswap32(load<uint32_t>(transport)) : 0;
    key.src_port = ports >> 16;
    key.dst_port = ports;
    key.proto = proto;
    key.dscp = dscp;
  }
  [[gnu::always_inline]] void write_address(const uint8_t* from, Address& to) const {
    constexpr uint64_t mapped = 0xffff0000;
    const uint64_t front = ipv6 ? load<uint64_t>(from) : 0;
    const uint64_t back = ipv6 ? load<uint64_t>(from + 8) : mapped | uint64_t{load<uint32_t>(from)} << 32;
    std::memcpy(to.data(), &front, sizeof front);
    std::memcpy(&to[sizeof front], &back, sizeof back);
  }
};

enum class Found : uint8_t {
  ip,
  not_ip,
  unknown,  ///< A header that is not read, and that IP may follow.
  malformed,
  ends_early,  ///< The capture holds the whole frame, and it ends inside a header.
  cut_short,   ///< The capture ends before any addresses.
  encrypted,   ///< MACsec.
};

/// Tunnels nested deeper than this are taken as payload.
inline constexpr int deepest_tunnel = 4;

/// The outermost packet. `out` is unspecified unless the answer is Found::ip.
[[nodiscard]] Found find_packet(const Frame& frame, IpPacket& out);
/// The packet that `outer` carries, if it is a tunnel.
[[nodiscard]] Found find_tunnelled(const IpPacket& outer, IpPacket& out);

/// ERSPAN or TZSP, which carry copies of packets that go on their own way.
[[nodiscard]] bool is_mirror_protocol(const IpPacket& tunnel);

/// Where a GRE packet stands in its sender's sequence.
struct Numbering {
  uint32_t number = 0;
  uint32_t key = 0;
  uint16_t session = 0;  ///< ERSPAN's.
  bool is_erspan = false;
};
/// Nothing unless `tunnel` is GRE with a sequence number.
[[nodiscard]] std::optional<Numbering> numbering_of(const IpPacket& tunnel);

/// An IP header that has not been read yet.
struct IpStart {
  const uint8_t* header = nullptr;  ///< Null unless the capture holds 20 bytes of it.
  uint32_t held = 0;
  bool ipv6 = false;
};

/// Where find_packet() and find_tunnelled() look first. If a sound header is there, it is the one that they find.
/// `out` must be empty. Returning it would load as one word what was just stored in pieces, and stall.
void locate_packet(const Frame& frame, IpStart& out);
/// For what an unfragmented packet carries, of which the capture holds `held` bytes.
void locate_tunnelled(uint8_t proto, const uint8_t* transport, uint32_t held, uint32_t length, IpStart& out);

[[nodiscard]] bool is_known_link_type(uint16_t link_type);

}  // namespace sojourn::packet
