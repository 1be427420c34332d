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

/// Kernels of other ages have shorter or longer structures. A missing attribute gives zeros.
template <typename T>
T value_of(const rtattr* attribute) {
  T value{};
  if (attribute != nullptr)
    std::memcpy(&value, RTA_DATA(attribute), std::min<size_t>(sizeof value, RTA_PAYLOAD(attribute)));
  return value;
}

/// The attribute of one type among those that fill `size` bytes, or null.
const rtattr* find_attribute(const void* first, size_t size, uint16_t type) {
  auto left = static_cast<int>(size);
  for (const auto* at = static_cast<const rtattr*>(first); RTA_OK(at, left); at = RTA_NEXT(at, left)) {
    if ((at->rta_type & NLA_TYPE_MASK) == type) return at;
  }
  return nullptr;
}

const rtattr* find_within(const rtattr* outer, uint16_t type) {
  return outer != nullptr ? find_attribute(RTA_DATA(outer), RTA_PAYLOAD(outer), type) : nullptr;
}

std::string text_of(const rtattr* attribute) { return value_of<std::array<char, IFNAMSIZ + 1>>(attribute).data(); }

LinkState read_link(const nlmsghdr* header) {
  const auto* link = static_cast<const ifinfomsg*>(NLMSG_DATA(header));
  const auto find = [&](uint16_t type) { return find_attribute(IFLA_RTA(link), IFLA_PAYLOAD(header), type); };
  const rtattr* info = find(IFLA_LINKINFO);
  const std::string kind = text_of(find_within(info, IFLA_INFO_KIND));
  const rtattr* parent =
      kind == "vxlan" ? find_within(find_within(info, IFLA_INFO_DATA), IFLA_VXLAN_LINK) : find(IFLA_LINK);
  // These name the other end of their cable there.
  const bool is_paired = kind == "veth" || kind == "netkit";
  const int parent_index = is_paired ? 0 : value_of<int>(parent);
  const rtattr* elsewhere = find(IFLA_LINK_NETNSID);
  const auto counts = value_of<rtnl_link_stats64>(find(IFLA_STATS64));
  return {.name = text_of(find(IFLA_IFNAME)),
          .index = link->ifi_index,
          .hardware_type = link->ifi_type,
          .up = (link->ifi_flags & IFF_UP) != 0 && (link->ifi_flags & IFF_LOWER_UP) != 0,
          .mtu = value_of<uint32_t>(find(IFLA_MTU)),
          .carrier_changes = value_of<uint32_t>(find(IFLA_CARRIER_CHANGES)),
          .drops = {counts.rx_dropped, counts.rx_missed_errors, counts.rx_fifo_errors, counts.rx_over_errors,
                    counts.rx_errors},
          .parent_index = parent_index,
          .parent_is_elsewhere = parent_index != 0 && elsewhere != nullptr,
          .master_index = value_of<int>(find(IFLA_MASTER)),
          .kind = kind,
          .address = value_of<std::array<uint8_t, 6>>(find(IFLA_ADDRESS)),
          .frames_sent = counts.tx_packets,
          .has_xdp = value_of<uint8_t>(find_within(find(IFLA_XDP), IFLA_XDP_ATTACHED)) != XDP_ATTACHED_NONE,
          .frames_refused = counts.tx_dropped,
          .peer_index = kind == "veth" ? value_of<int>(parent) : 0,
          .peer_namespace = elsewhere != nullptr ? std::optional(value_of<int>(elsewhere)) : std::nullopt};
}

/// Sends the request that begins with `request`, and visits each answer of one type.
void ask_kernel(const Descriptor& netlink, const nlmsghdr* request, uint16_t answer_type, const auto& visit) {
  if (send(netlink.get(), request, request->nlmsg_len, 0) < 0) return;
  // The kernel answers within send(), and adds to a list within each recv(), so there is never a wait.
  alignas(nlmsghdr) std::array<char, 32768> reply;
  for (bool more = true; more;) {
    ssize_t left = recv(netlink.get(), reply.data(), reply.size(), MSG_DONTWAIT);
    more = false;
    for (const auto* header = reinterpret_cast<const nlmsghdr*>(reply.data()); NLMSG_OK(header, left);
         header = NLMSG_NEXT(header, left)) {
      if (header->nlmsg_type != answer_type) return;
      visit(header);
      more = (header->nlmsg_flags & NLM_F_MULTI) != 0;
    }
  }
}

std::optional<LinkState> only_one(std::vector<LinkState> links) {
  return links.empty() ? std::nullopt : std::optional(std::move(links.front()));
}

}  // namespace

const char* LinkState::risen_since(const LinkState& before) const {
  const size_t counter = std::ranges::mismatch(drops, before.drops).in1 - drops.begin();
  return counter < drops.size() ? drop_counters[counter] : nullptr;
}

Result<Interface> Interface::find(const std::string& name) {
  Descriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (!netlink) return fail("cannot ask the kernel about interfaces: {}", errno_text());
  Interface found(name, std::move(netlink));
  if (name.empty() || name.size() >= IFNAMSIZ || !found.link_state()) {
    return fail("there is no interface named \"{}\"; this machine has {}", name, interface_names());
  }
  return found;
}

std::vector<LinkState> Interface::ask_links(uint16_t flags, int index, uint16_t attribute, ByteView value) const {
  struct {
    nlmsghdr header;
    ifinfomsg link;
    rtattr attribute;
    std::array<uint8_t, IFNAMSIZ> value;
  } request{.header = {.nlmsg_type = RTM_GETLINK, .nlmsg_flags = static_cast<uint16_t>(NLM_F_REQUEST | flags)},
            .link = {.ifi_index = index},
            .attribute = {.rta_len = static_cast<uint16_t>(RTA_LENGTH(value.size())), .rta_type = attribute}};
  std::ranges::copy(value, request.value.begin());
  request.header.nlmsg_len = NLMSG_LENGTH(sizeof request.link + RTA_SPACE(value.size()));
  std::vector<LinkState> links;
  ask_kernel(netlink_, &request.header, RTM_NEWLINK,
             [&](const nlmsghdr* answer) { links.push_back(read_link(answer)); });
  return links;
}

std::optional<LinkState> Interface::with_peers_drops(std::optional<LinkState> link) const {
  if (!link || link->peer_index == 0) return link;
  const int place = link->peer_namespace.value_or(0);
  const auto peer = only_one(ask_links(0, link->peer_index, link->peer_namespace ? IFLA_TARGET_NETNSID : IFLA_UNSPEC,
                                       {reinterpret_cast<const uint8_t*>(&place), sizeof place}));
  link->hides_drops = !peer;
  if (peer) link->drops.back() = peer->frames_refused;
  return link;
}

std::optional<LinkState> Interface::link_state() const {
  return with_peers_drops(
      only_one(ask_links(0, 0, IFLA_IFNAME, {reinterpret_cast<const uint8_t*>(name_.c_str()), name_.size() + 1})));
}

std::optional<LinkState> Interface::link_state_of(int index) const {
  return with_peers_drops(only_one(ask_links(0, index, IFLA_UNSPEC, {})));
}

Beneath Interface::beneath() const {
  Beneath found;
  const auto add = [&](const LinkState& link) {
    if (std::ranges::count(found.links, link.index, &LinkState::index) == 0) found.links.push_back(link);
  };
  const std::optional<LinkState> own = link_state();
  if (!own) return found;
  add(*own);
  for (size_t next = 0; next < found.links.size(); ++next) {
    const LinkState upper = found.links[next];
    found.goes_on_elsewhere |= upper.parent_is_elsewhere;
    if (upper.parent_index != 0 && !upper.parent_is_elsewhere) {
      if (const auto parent = link_state_of(upper.parent_index)) add(*parent);
    }
    const ByteView master(reinterpret_cast<const uint8_t*>(&upper.index), sizeof upper.index);
    for (const LinkState& port : ask_links(NLM_F_DUMP, 0, IFLA_MASTER, master)) {
      if (port.master_index == upper.index) add(port);
    }
  }
  found.links.erase(found.links.begin());
  return found;
}

std::optional<std::string> Interface::first_above(const LinkState& own) const {
  const uint32_t mask = RTEXT_FILTER_SKIP_STATS;
  for (const LinkState& link :
       ask_links(NLM_F_DUMP, 0, IFLA_EXT_MASK, {reinterpret_cast<const uint8_t*>(&mask), sizeof mask})) {
    if (link.parent_index == own.index && !link.parent_is_elsewhere) return link.name;
  }
  return std::nullopt;
}

bool Interface::has_address(const LinkState& own, uint8_t family) const {
  const struct {
    nlmsghdr header;
    ifaddrmsg address;
  } request{
      .header = {.nlmsg_len = sizeof request, .nlmsg_type = RTM_GETADDR, .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
      .address = {.ifa_family = family}};
  bool found = false;
  ask_kernel(netlink_, &request.header, RTM_NEWADDR, [&](const nlmsghdr* answer) {
    found |= std::cmp_equal(static_cast<const ifaddrmsg*>(NLMSG_DATA(answer))->ifa_index, own.index);
  });
  return found;
}

bool Interface::has_route(const LinkState& own) {
  // Only a strict socket's lists are filtered. Without that, any route counts.
  const Descriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  const int strict = 1;
  setsockopt(netlink.get(), SOL_NETLINK, NETLINK_GET_STRICT_CHK, &strict, sizeof strict);
  const struct {
    nlmsghdr header;
    rtmsg route;
    rtattr attribute;
    int index;
  } request{
      .header = {.nlmsg_len = sizeof request, .nlmsg_type = RTM_GETROUTE, .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
      .route = {.rtm_family = AF_INET},
      .attribute = {.rta_len = RTA_LENGTH(sizeof(int)), .rta_type = RTA_OIF},
      .index = own.index};
  bool found = false;
  ask_kernel(netlink, &request.header, RTM_NEWROUTE, [&](const nlmsghdr* /*route*/) { found = true; });
  return found;
}

std::optional<uint32_t> Interface::speed_mbps() const {
  ethtool_cmd settings{.cmd = ETHTOOL_GSET};
  const uint32_t speed = ask_driver(SIOCETHTOOL, &settings) ? ethtool_cmd_speed(&settings) : 0;
  return speed == 0 || speed == static_cast<uint32_t>(SPEED_UNKNOWN) ? std::nullopt : std::optional(speed);
}

bool Interface::ask_driver(unsigned long request, void* answer) const {
  ifreq question{};
  name_.copy(question.ifr_name, IFNAMSIZ - 1);
  question.ifr_data = static_cast<char*>(answer);
  return ioctl(netlink_.get(), request, &question) == 0;
}

std::set<std::string> Interface::features() const {
  constexpr uint32_t most_blocks = 16;
  constexpr uint32_t per_block = 32;
  // Each request has its answer's array right behind it.
  alignas(ethtool_gfeatures)
      std::array<char, sizeof(ethtool_gfeatures) + most_blocks * sizeof(ethtool_get_features_block)>
          state_room{};
  alignas(ethtool_gstrings)
      std::array<char, sizeof(ethtool_gstrings) + size_t{most_blocks} * per_block * ETH_GSTRING_LEN>
          name_room{};
  auto* states = new (state_room.data()) ethtool_gfeatures{.cmd = ETHTOOL_GFEATURES, .size = most_blocks};
  auto* names = new (name_room.data()) ethtool_gstrings{.cmd = ETHTOOL_GSTRINGS, .string_set = ETH_SS_FEATURES};
  if (!ask_driver(SIOCETHTOOL, states) || states->size > most_blocks || !ask_driver(SIOCETHTOOL, names)) return {};
  std::set<std::string> on;
  for (size_t bit = 0; bit < names->len; ++bit) {
    const auto* name = reinterpret_cast<const char*>(names->data) + bit * ETH_GSTRING_LEN;
    if ((states->features[bit / per_block].active >> bit % per_block & 1) != 0)
      on.emplace(name, strnlen(name, ETH_GSTRING_LEN));
  }
  return on;
}

std::vector<Offload> Interface::own_offloads() const {
  const std::set<std::string> on = features();
  std::vector<Offload> found;
  if (on.contains("rx-gro")) found.push_back({"gro", true});
  if (on.contains("rx-gro-hw")) found.push_back({"rx-gro-hw", true});
  if (on.contains("rx-lro")) found.push_back({"lro", true});
  if (on.contains("tx-tcp-segmentation") || on.contains("tx-tcp6-segmentation")) found.push_back({"tso", false});
  if (on.contains("tx-udp-segmentation")) found.push_back({"tx-udp-segmentation", false});
  if (on.contains("tx-generic-segmentation")) found.push_back({"gso", false});
  for (Offload& offload : found) offload.device = name_;
  return found;
}

std::vector<Offload> Interface::offloads() const {
  std::vector<Offload> found = own_offloads();
  for (const LinkState& link : beneath().links) {
    if (const auto lower = find(link.name))
      std::ranges::copy_if(lower->own_offloads(), std::back_inserter(found), &Offload::on_receive);
  }
  return found;
}

Nanos Interface::counting_lag() const {
  // A NIC's driver may copy its counters on a timer, as ixgbe does every 2 s. Loopback has no driver to name.
  constexpr std::array<std::string_view, 4> prompt_drivers{"", "veth", "tun", "virtio_net"};
  ethtool_drvinfo about{.cmd = ETHTOOL_GDRVINFO};
  std::ignore = ask_driver(SIOCETHTOOL, &about);
  return std::ranges::count(prompt_drivers, about.driver) > 0 ? 0s : 2s;
}

std::optional<std::string> Interface::stamping_clock() const {
  hwtstamp_config stamping{};
  ethtool_ts_info clock{.cmd = ETHTOOL_GET_TS_INFO};
  if (!ask_driver(SIOCGHWTSTAMP, &stamping) || stamping.rx_filter != HWTSTAMP_FILTER_ALL) return std::nullopt;
  if (!ask_driver(SIOCETHTOOL, &clock) || clock.phc_index < 0) return std::nullopt;
  return fmt::format("/dev/ptp{}", clock.phc_index);
}

}  // namespace sojourn::packet
