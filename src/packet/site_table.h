// Which site an address belongs to: longest prefix match, one byte of the address a step.
#pragma once

#include <array>
#include <vector>

#include "config/network.h"

namespace sojourn::packet {

class SiteTable {
 public:
  /// An index into the network's sites, or no_site.
  using Index = uint32_t;
  static constexpr Index no_site = INT32_MAX;

  explicit SiteTable(const config::Network& network);

  /// `address` is 4 or 16 bytes in network order. Multicast and broadcast addresses belong to no site.
  [[nodiscard]] Index find(const uint8_t* address, bool ipv6) const {
    uint32_t entry = nodes_[ipv6 ? 1 : 0][*address];
    while (entry >= branch) entry = nodes_[entry - branch][*++address];
    return entry;
  }

 private:
  /// An entry is a site's index, or this plus the index of the node for the next byte.
  static constexpr uint32_t branch = no_site + 1;
  using Node = std::array<uint32_t, 256>;

  /// Overrides all that was inserted within the prefix before.
  void insert(const Prefix& prefix, Index site);

  std::vector<Node> nodes_;  ///< Starts with the roots of IPv4 and IPv6.
};

}  // namespace sojourn::packet
