// Prefixes that stand for the whole internet, and say nothing of where any one host is (docs/network-file.md).
#pragma once

#include <algorithm>

#include "config/routes.h"

namespace sojourn::config {

/// 0.0.0.0/0, ::/0, and their parts as VPN clients write them, such as 128.0.0.0/1 or 2000::/3. No organisation has a
/// wider block than 10.0.0.0/8 or fc00::/7.
inline bool is_default_route(const Prefix& prefix) {
  constexpr uint8_t ipv4_offset = 96;
  return prefix.length < (is_ipv4(prefix.address) ? ipv4_offset + 8 : 7) && !is_multicast(prefix);
}

/// For an address that is the site's.
inline bool owns_only_by_default(const Site& site, const Address& address) {
  const auto names_it = [&](const Prefix& prefix) { return prefix.contains(address) && !is_default_route(prefix); };
  return !is_multicast({address, 128}) && std::ranges::none_of(site.prefixes, names_it);
}

}  // namespace sojourn::config
