#include "packet/interface.h"

#include <net/if.h>
// The kernel's header adds what the C library's lacks only if it comes second.
#include <linux/ethtool.h>
#include <linux/if.h>
#include <linux/net_tstamp.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cstring>
#include <memory>

namespace sojourn::packet {
namespace {

std::string interface_names() {
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> all(if_nameindex(), if_freenameindex);
  std::string names;
  for (const auto* entry = all.get(); entry != nullptr && entry->if_index != 0; ++entry) {
    names += (names.empty() ? "" : ", ") + std::string(entry->if_name);
  }
  return names;
}

/// Kernels of other ages have shorter or longer structures.
template <typename T>
T value_of(const rtattr* attribute) {
  T value{};
  std::memcpy(&value, RTA_DATA(attribute), std::min<size_t>(sizeof value, RTA_PAYLOAD(attribute)));
  return value;
}

}  // namespace

Result<Interface> Interface::find(const std::string& name) {
  Descriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (!netlink) return fail("cannot ask the kernel about interfaces: {}", errno_text());
  Interface found(name, std::move(netlink));
  if (name.empty() || name.size() >= IFNAMSIZ || !found.link_state()) {
    return fail("there is no interface named \"{}\"; this machine has {}", name, interface_names());
  }
  return found;
}

std::optional<LinkState> Interface::link_state() const {
  struct Request {
    nlmsghdr header{.nlmsg_len = sizeof(Request), .nlmsg_type = RTM_GETLINK, .nlmsg_flags = NLM_F_REQUEST};
    ifinfomsg link{};
    rtattr attribute{.rta_len = RTA_LENGTH(IFNAMSIZ), .rta_type = IFLA_IFNAME};
    std::array<char, IFNAMSIZ> name{};
  } request;
  name_.copy(request.name.data(), IFNAMSIZ - 1);
  // The kernel answers within send(), so recv() never has to wait.
  alignas(nlmsghdr) std::array<char, 32768> reply;
  if (send(netlink_.get(), &request, sizeof request, 0) < 0) return std::nullopt;
  const ssize_t size = recv(netlink_.get(), reply.data(), reply.size(), MSG_DONTWAIT);
  const auto* header = reinterpret_cast<const nlmsghdr*>(reply.data());
  if (!NLMSG_OK(header, size) || header->nlmsg_type != RTM_NEWLINK) return std::nullopt;

  const auto* link = static_cast<const ifinfomsg*>(NLMSG_DATA(header));
  LinkState state{.index = link->ifi_index,
                  .hardware_type = link->ifi_type,
                  .up = (link->ifi_flags & IFF_UP) != 0 && (link->ifi_flags & IFF_LOWER_UP) != 0};
  auto left = static_cast<int>(IFLA_PAYLOAD(header));
  for (const rtattr* attribute = IFLA_RTA(link); RTA_OK(attribute, left); attribute = RTA_NEXT(attribute, left)) {
    if (attribute->rta_type == IFLA_MTU) state.mtu = value_of<uint32_t>(attribute);
    if (attribute->rta_type == IFLA_CARRIER_CHANGES) state.carrier_changes = value_of<uint32_t>(attribute);
    if (attribute->rta_type == IFLA_STATS64) {
      const auto counts = value_of<rtnl_link_stats64>(attribute);
      state.drops = {counts.rx_dropped, counts.rx_missed_errors, counts.rx_fifo_errors, counts.rx_errors};
    }
  }
  return state;
}

bool Interface::ask_driver(unsigned long request, void* answer) const {
  ifreq question{};
  name_.copy(question.ifr_name, IFNAMSIZ - 1);
  question.ifr_data = static_cast<char*>(answer);
  return ioctl(netlink_.get(), request, &question) == 0;
}

std::vector<Offload> Interface::offloads() const {
  struct Switch {
    Offload offload;
    uint32_t command;
    uint32_t mask;
  };
  std::vector<Offload> on;
  for (const Switch& candidate :
       {Switch{{"gro", true}, ETHTOOL_GGRO, 1}, Switch{{"lro", true}, ETHTOOL_GFLAGS, ETH_FLAG_LRO},
        Switch{{"tso", false}, ETHTOOL_GTSO, 1}, Switch{{"gso", false}, ETHTOOL_GGSO, 1}}) {
    ethtool_value value{.cmd = candidate.command};
    if (ask_driver(SIOCETHTOOL, &value) && (value.data & candidate.mask) != 0) on.push_back(candidate.offload);
  }
  return on;
}

std::optional<std::string> Interface::stamping_clock() const {
  hwtstamp_config stamping{};
  ethtool_ts_info clock{.cmd = ETHTOOL_GET_TS_INFO};
  if (!ask_driver(SIOCGHWTSTAMP, &stamping) || stamping.rx_filter != HWTSTAMP_FILTER_ALL) return std::nullopt;
  if (!ask_driver(SIOCETHTOOL, &clock) || clock.phc_index < 0) return std::nullopt;
  return fmt::format("/dev/ptp{}", clock.phc_index);
}

}  // namespace sojourn::packet
