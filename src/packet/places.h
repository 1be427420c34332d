// Where a direction's packets come from and go to, as numbers small enough to count every frame under.
#pragma once

#include "packet/dissect.h"

namespace sojourn::packet {

/// A destination subnet, a source subnet, a source host or tunnel_place. Neighbours get neighbouring numbers, so two
/// subnets of one /16 never share a place, and a site's list is short to send. Places are stored, so they must never
/// change.
using Place = uint16_t;
inline constexpr Place places_of_a_kind = 1024;
/// From version 6 on, ESP counts here as well as under its sender.
inline constexpr Place tunnel_place = 3 * places_of_a_kind;
/// A probe scans its counts 32 at a time.
inline constexpr Place place_count = tunnel_place + 32;
/// A probe also counts the other senders from a service's port, by host. They are many, so a slice lists them apart.
inline constexpr Place first_server_place = place_count;
constexpr bool is_server_place(Place place) { return place >= first_server_place; }
constexpr Place server_place_of(Place host) { return first_server_place + host % places_of_a_kind; }
constexpr Place host_of_server_place(Place place) { return 2 * places_of_a_kind + place - first_server_place; }

/// Of a /24 or a /64. The last byte of the prefix is added to a hash of the others.
[[gnu::always_inline]] inline uint32_t subnet_number(const uint8_t* address, bool ipv6) {
  if (ipv6) return places_of_a_kind / 2 + ((load<uint64_t>(address) >> 8) * 0x9e3779b97f4b0080 >> 55);
  return (load<uint32_t>(address) & 0xffffff) * 0x9e370080 >> 23;
}

inline Place destination_place(const uint8_t* address, bool ipv6) { return subnet_number(address, ipv6); }
inline Place source_place(const uint8_t* address, bool ipv6) { return places_of_a_kind + subnet_number(address, ipv6); }
/// The well-known ports, as of SNMP, SSH, NTP and BGP. The web's are left out, since its servers are so many.
constexpr bool may_be_a_routers(uint16_t port) { return port != 0 && port < 1024 && port != 80 && port != 443; }
/// For the sender of an echo reply, of ESP, or from version 6 on of a packet from such a port. It is often a router,
/// which may sit before a tap that its subnet is behind.
inline Place host_place(const uint8_t* address, bool ipv6) {
  const uint32_t tail = load_be32(address + (ipv6 ? 12 : 0));
  const uint32_t hash = ((tail >> 8) + subnet_number(address, ipv6)) * 0x9e3779b1 >> 22;
  return 2 * places_of_a_kind + (hash + tail) % places_of_a_kind;
}

/// Applies one of the functions above to a flow's address.
inline Place place_of(const Address& address, Place (*kind)(const uint8_t*, bool)) {
  return is_ipv4(address) ? kind(&address[12], false) : kind(address.data(), true);
}

}  // namespace sojourn::packet
