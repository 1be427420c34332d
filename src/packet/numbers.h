// The registered numbers of the protocols that Sojourn reads.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace sojourn::packet {

namespace ethertype {
inline constexpr uint16_t longest_llc = 1500;
inline constexpr uint16_t ipv4 = 0x0800;
inline constexpr uint16_t erspan3 = 0x22eb;
inline constexpr uint16_t trill = 0x22f3;
inline constexpr uint16_t bridged = 0x6558;
inline constexpr uint16_t vlan = 0x8100;
inline constexpr uint16_t ipv6 = 0x86dd;
inline constexpr uint16_t ppp = 0x880b;
inline constexpr uint16_t mpls = 0x8847;
inline constexpr uint16_t mpls_upstream = 0x8848;
inline constexpr uint16_t pppoe = 0x8864;
inline constexpr uint16_t service_vlan = 0x88a8;
inline constexpr uint16_t erspan = 0x88be;
inline constexpr uint16_t macsec = 0x88e5;
inline constexpr uint16_t backbone = 0x88e7;
inline constexpr uint16_t fabric_path = 0x8903;
inline constexpr uint16_t cisco_metadata = 0x8909;
inline constexpr uint16_t vn_tag = 0x8926;
inline constexpr uint16_t hsr = 0x892f;
inline constexpr uint16_t port_extender = 0x893f;
inline constexpr uint16_t service_header = 0x894f;
inline constexpr uint16_t cisco_time_tag = 0x8988;
inline constexpr uint16_t old_service_vlan = 0x9100;
inline constexpr uint16_t other_old_service_vlan = 0x9200;
inline constexpr uint16_t arista = 0xd28b;
inline constexpr uint16_t redundancy_tag = 0xf1c1;

/// Those that carry no IP, whatever their size and address.
inline constexpr auto without_ip = std::to_array<uint16_t>({
    0x0806, 0x8035, 0x0842, 0x2001,                          // ARP, RARP, wake-on-LAN, NHRP
    0x2000, 0x88cc, 0x88d9, 0x893a, 0x8863, 0x8940,          // CDP, LLDP, LLTD, IEEE 1905, PPPoE discovery, ECP
    0x8808, 0x8809, 0x888e, 0x88ee, 0x8902, 0x9000,          // Pause, LACP and link OAM, EAPOL, E-LMI, CFM, keepalives
    0x22ea, 0x88e3, 0x88f5, 0x88f6, 0x88fb,                  // SRP, MRP, MVRP, MMRP, PRP supervision
    0x22f4, 0xfefe, 0x88f7, 0x88f8, 0x887b, 0x88e1,          // IS-IS (two), PTP, NC-SI, HomePlug (two)
    0x88a2, 0x8906, 0x8914, 0x8915,                          // ATA, Fibre Channel (two) and RDMA over Ethernet
    0x8892, 0x88a4, 0x88ab, 0x88cd, 0x22f0, 0xaefe,          // PROFINET, EtherCAT, Powerlink, Sercos, AVTP, eCPRI
    0x88b8, 0x88b9, 0x88ba,                                  // IEC 61850
    0x6001, 0x6002, 0x6003, 0x6004, 0x809b, 0x80f3, 0x8137,  // DEC, AppleTalk, IPX
});
}  // namespace ethertype

namespace link {
inline constexpr uint16_t bsd_loopback = 0;
inline constexpr uint16_t ethernet = 1;
inline constexpr uint16_t ppp = 9;
inline constexpr uint16_t old_raw = 12;
inline constexpr uint16_t ppp_hdlc = 50;
inline constexpr uint16_t pppoe = 51;
inline constexpr uint16_t raw = 101;
inline constexpr uint16_t cisco_hdlc = 104;
inline constexpr uint16_t openbsd_loopback = 108;
inline constexpr uint16_t bsd_ipsec = 109;
inline constexpr uint16_t cooked = 113;
inline constexpr uint16_t erf = 197;
inline constexpr uint16_t mpls = 219;
inline constexpr uint16_t ipv4 = 228;
inline constexpr uint16_t ipv6 = 229;
inline constexpr uint16_t nflog = 239;
inline constexpr uint16_t cooked2 = 276;

/// Bluetooth, USB, CAN, D-Bus and netlink, which a capture of all of a machine's interfaces may include.
inline constexpr auto without_ip = std::to_array<uint16_t>({187, 201, 254, 189, 220, 249, 227, 231, 253});
}  // namespace link

inline constexpr uint32_t ethernet_bytes = 14;
/// The most data that a TCP segment can hold on a link with the usual MTU.
inline constexpr uint32_t usual_segment = 1460;
inline constexpr uint32_t longest_ordinary = usual_segment + 20;
/// No link carries more than this after the IP header, not even with jumbo frames.
inline constexpr uint32_t longest_unmerged = 16 * 1024;

namespace protocol {
inline constexpr uint8_t hop_by_hop = 0;
inline constexpr uint8_t icmp = 1;
inline constexpr uint8_t ipv4 = 4;
inline constexpr uint8_t tcp = 6;
inline constexpr uint8_t udp = 17;
inline constexpr uint8_t dccp = 33;
inline constexpr uint8_t ipv6 = 41;
inline constexpr uint8_t routing = 43;
inline constexpr uint8_t fragmentation = 44;
inline constexpr uint8_t gre = 47;
inline constexpr uint8_t esp = 50;
inline constexpr uint8_t authentication = 51;
inline constexpr uint8_t icmp6 = 58;
inline constexpr uint8_t destination_options = 60;
inline constexpr uint8_t etherip = 97;
inline constexpr uint8_t sctp = 132;
inline constexpr uint8_t udp_lite = 136;
inline constexpr uint8_t mpls = 137;
inline constexpr uint8_t ethernet = 143;

inline constexpr std::array extensions{hop_by_hop, routing, fragmentation, authentication, destination_options};
inline constexpr std::array tunnels{ipv4, ipv6, gre, etherip, mpls, ethernet};
}  // namespace protocol

/// Of UDP.
namespace port {
inline constexpr uint16_t gtp_user = 2152;
inline constexpr uint16_t gre = 4754;
inline constexpr uint16_t vxlan = 4789;
inline constexpr uint16_t vxlan_gpe = 4790;
inline constexpr uint16_t geneve = 6081;
inline constexpr uint16_t mpls = 6635;
inline constexpr uint16_t linux_vxlan = 8472;
inline constexpr uint16_t tzsp = 37008;

inline constexpr std::array tunnels{gtp_user, gre, vxlan, vxlan_gpe, geneve, mpls, linux_vxlan, tzsp};
/// The high byte of each of those, by its low byte. Other entries equal no byte.
inline constexpr std::array<uint16_t, 256> tunnel_high_bytes = [] {
  std::array<uint16_t, 256> high_bytes{};
  high_bytes.fill(UINT16_MAX);
  for (const uint16_t port : tunnels) high_bytes[port & 0xff] = port >> 8;
  return high_bytes;
}();
static_assert(std::ranges::count(tunnel_high_bytes, UINT16_MAX) + tunnels.size() == 256, "low bytes must differ");
/// `port` is in network order.
inline bool is_tunnel(const uint8_t* port) { return tunnel_high_bytes[port[1]] == port[0]; }

/// OpenVPN, IPsec behind a NAT, and WireGuard.
inline constexpr std::array<uint16_t, 3> encrypted{1194, 4500, 51820};

/// The servers of conferencing services: STUN and TURN with Teams, RTP with Webex, Zoom, and Meet.
constexpr bool is_for_calls(uint16_t port) {
  return (3478 <= port && port <= 3481) || port == 5004 || (8801 <= port && port <= 8810) ||
         (19302 <= port && port <= 19309);
}
}  // namespace port

}  // namespace sojourn::packet
