// Which site an address belongs to: longest prefix match, one byte of the address a step.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "config/network.h"
#include "packet/dissect.h"

namespace sojourn::packet {

class SiteTable {
 public:
  /// An index into the network's sites, or no_site.
  using Index = uint32_t;
  static constexpr Index no_site = INT32_MAX;

  /// Multicast and broadcast addresses belong to no site.
  explicit SiteTable(const config::Network& network);
  /// For any other set of prefixes. Of two equal ones, the later counts.
  explicit SiteTable(std::vector<std::pair<Prefix, Index>> prefixes);
  SiteTable(const SiteTable&) = delete;
  SiteTable& operator=(const SiteTable&) = delete;

  /// `address` is 4 or 16 bytes in network order.
  [[nodiscard, gnu::always_inline]] Index find(const uint8_t* address, bool ipv6) const {
    const Stem& stem = stems_[ipv6 ? 1 : 0];
    const uint64_t lead = ipv6 ? load<uint64_t>(address) : load<uint32_t>(address);
    if ((lead & stem.mask) != stem.value) [[unlikely]]
      return no_site;
    address += stem.bytes;
    uint32_t entry = (*stem.node)[*address];
    while (entry >= branch) entry = nodes_[entry - branch][*++address];
    return entry;
  }

  /// The site of all IPv4 addresses that start with these two bytes, if they have one and the same.
  [[nodiscard]] std::optional<Index> find_whole(uint8_t first, uint8_t second) const;

 private:
  /// An entry is a site's index, or this plus the index of the node for the next byte.
  static constexpr uint32_t branch = no_site + 1;
  using Node = std::array<uint32_t, 256>;

  /// The leading bytes that all of a family's prefixes share, which a look-up takes in one step.
  struct Stem {
    uint64_t mask = 0;
    uint64_t value = 0;
    size_t bytes = 0;
    const Node* node = nullptr;
  };

  [[nodiscard]] Stem stem_from(size_t root) const;
  /// Overrides all that was inserted within the prefix before.
  void insert(const Prefix& prefix, Index site);

  std::vector<Node> nodes_;  ///< Starts with the roots of IPv4 and IPv6.
  std::array<Stem, 2> stems_;
};

/// The sites of a packet's addresses.
struct Route {
  SiteTable::Index src;
  SiteTable::Index dst;

  [[nodiscard]] bool is_outside() const { return std::max(src, dst) == SiteTable::no_site; }
  [[nodiscard]] bool crosses() const { return src != dst && !is_outside(); }
  /// Half of the packets run each way, so a branch on the direction would often be mispredicted.
  [[nodiscard]] bool is_lane_of(SiteTable::Index site) const {
    const SiteTable::Index peer = src ^ dst ^ site;
    return std::min(src ^ site, dst ^ site) == 0 && peer != site && peer != SiteTable::no_site;
  }
};

/// One direction of one of a site's lanes: twice the other site's index, plus 1 if outbound.
using Way = uint32_t;
inline Way way_of(Route lane, SiteTable::Index home) {
  return 2 * (lane.src ^ lane.dst ^ home) + (lane.src == home ? 1 : 0);
}

/// Tells in two loads that an IPv4 packet is on a lane of `home`, where sites own whole /16 networks.
class QuickLanes {
 public:
  QuickLanes(const SiteTable& sites, SiteTable::Index home);

  /// False says nothing.
  [[nodiscard, gnu::always_inline]] bool surely_holds(const IpPacket& packet) const {
    return !packet.ipv6 && (owner_of(packet.src) | owner_of(packet.dst)) >= (own | other);
  }
  /// For a packet that it surely holds.
  [[nodiscard, gnu::always_inline]] Way way_of(const IpPacket& packet) const {
    return (owner_of(packet.src) | owner_of(packet.dst)) - (own | other) + owner_of(packet.src) / own;
  }

 private:
  /// Another site also has twice its index in the low bits.
  enum Owner : uint16_t { unclear = 0, other = 0x4000, own = 0x8000 };
  static_assert(2 * config::most_sites <= other);

  [[nodiscard, gnu::always_inline]] uint32_t owner_of(const uint8_t* address) const {
    return owners_[load<uint16_t>(address)];
  }

  std::array<uint16_t, 65536> owners_{};
};

}  // namespace sojourn::packet
