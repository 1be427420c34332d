#include "packet/site_table.h"

#include <algorithm>

namespace sojourn::packet {

SiteTable::SiteTable(const config::Network& network) : nodes_(2) {
  for (Node& root : nodes_) root.fill(no_site);
  std::vector<std::pair<Prefix, Index>> prefixes;
  for (Index site = 0; site < network.sites.size(); ++site) {
    for (const Prefix& prefix : network.sites[site].prefixes) prefixes.emplace_back(prefix, site);
  }
  std::ranges::stable_sort(prefixes, {}, [](const auto& entry) { return entry.first.length; });
  for (const auto& [prefix, site] : prefixes) insert(prefix, site);
  for (const char* group : {"224.0.0.0/4", "255.255.255.255", "ff00::/8"}) insert(*parse_prefix(group), no_site);
}

void SiteTable::insert(const Prefix& prefix, Index site) {
  const bool ipv6 = !is_ipv4(prefix.address);
  size_t node = ipv6 ? 1 : 0;
  size_t byte = ipv6 ? 0 : 12;
  for (; prefix.length > 8 * (byte + 1); ++byte) {
    if (const uint32_t entry = nodes_[node][prefix.address[byte]]; entry < branch) {
      nodes_[node][prefix.address[byte]] = branch + nodes_.size();
      nodes_.emplace_back().fill(entry);
    }
    node = nodes_[node][prefix.address[byte]] - branch;
  }
  std::fill_n(nodes_[node].begin() + prefix.address[byte], 1 << (8 * (byte + 1) - prefix.length), site);
}

}  // namespace sojourn::packet
