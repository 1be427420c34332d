#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <compare>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <tuple>

#include "base/result.h"

namespace sojourn {

/// An IPv6 address in network order, or an IPv4 address in its mapped form, ::ffff:a.b.c.d.
using Address = std::array<uint8_t, 16>;

[[nodiscard]] bool is_ipv4(const Address& address);
[[nodiscard]] std::string format_address(const Address& address);
[[nodiscard]] Result<Address> parse_address(std::string_view text);

struct Prefix {
  Address address{};
  uint8_t length = 0;  ///< Of the 128-bit form, so an IPv4 /16 has 112.

  /// An IPv6 prefix never contains an IPv4 address, not even ::/0.
  [[nodiscard]] bool contains(const Address& candidate) const;
  auto operator<=>(const Prefix&) const = default;
};

[[nodiscard]] std::string format_prefix(const Prefix& prefix);
/// Takes "10.2.0.0/16", or a bare address for a single host. Refuses bits set beyond the length.
[[nodiscard]] Result<Prefix> parse_prefix(std::string_view text);

inline std::strong_ordering compare_addresses(const Address& a, const Address& b) {
  using boost::endian::load_big_u64;
  if (const auto order = load_big_u64(&a[0]) <=> load_big_u64(&b[0]); order != 0) return order;
  return load_big_u64(&a[8]) <=> load_big_u64(&b[8]);
}

struct FlowKey {
  Address src{};
  Address dst{};
  uint16_t src_port = 0;
  uint16_t dst_port = 0;
  uint8_t proto = 0;
  uint8_t dscp = 0;  ///< The only field that may differ between two sightings of one packet.

  /// Inlined, whereas the default makes two library calls.
  bool operator==(const FlowKey& other) const { return std::memcmp(this, &other, sizeof other) == 0; }
  /// Field by field. Written out because the default calls memcmp for each address, and flows are sorted in bulk.
  std::strong_ordering operator<=>(const FlowKey& other) const {
    if (const auto order = compare_addresses(src, other.src); order != 0) return order;
    if (const auto order = compare_addresses(dst, other.dst); order != 0) return order;
    return std::tie(src_port, dst_port, proto, dscp) <=>
           std::tie(other.src_port, other.dst_port, other.proto, other.dscp);
  }
};

/// For boost::hash and Boost's unordered containers.
[[nodiscard]] size_t hash_value(const FlowKey& flow);

}  // namespace sojourn
