// The calls that every AF_PACKET socket here needs.
#pragma once

#include <linux/filter.h>
#include <linux/if_packet.h>
#include <sys/socket.h>

#include <span>

#include "base/descriptor.h"

namespace sojourn::packet {

template <typename T>
bool set_option(const Descriptor& socket, int level, int name, const T& value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

inline bool set_filter(const Descriptor& socket, std::span<sock_filter> program) {
  return set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER,
                    sock_fprog{static_cast<uint16_t>(program.size()), program.data()});
}

/// `protocol` is in network order.
inline bool bind_to(const Descriptor& socket, int interface_index, uint16_t protocol) {
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = protocol, .sll_ifindex = interface_index};
  return bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

/// The same, and the interface takes frames for other hosts too while the socket lasts.
inline bool listen_promiscuously(const Descriptor& socket, int interface_index, uint16_t protocol) {
  const packet_mreq everything{.mr_ifindex = interface_index, .mr_type = PACKET_MR_PROMISC};
  return set_option(socket, SOL_PACKET, PACKET_ADD_MEMBERSHIP, everything) &&
         bind_to(socket, interface_index, protocol);
}

}  // namespace sojourn::packet
