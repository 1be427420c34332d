#include "packet/site_table.h"

#include <algorithm>

#include "config/routes.h"

namespace sojourn::packet {
namespace {

auto prefixes_of(const config::Network& network) {
  std::vector<std::pair<Prefix, SiteTable::Index>> prefixes;
  for (SiteTable::Index site = 0; site < network.sites.size(); ++site) {
    for (const Prefix& prefix : network.sites[site].prefixes) {
      if (!config::is_multicast(prefix)) prefixes.emplace_back(prefix, site);
    }
  }
  for (const char* group : {"224.0.0.0/4", "255.255.255.255", "ff00::/8"})
    prefixes.emplace_back(*parse_prefix(group), SiteTable::no_site);
  return prefixes;
}

}  // namespace

SiteTable::SiteTable(const config::Network& network) : SiteTable(prefixes_of(network)) {}

SiteTable::SiteTable(std::vector<std::pair<Prefix, Index>> prefixes) : nodes_(2) {
  for (Node& root : nodes_) root.fill(no_site);
  std::ranges::stable_sort(prefixes, {}, [](const auto& entry) { return entry.first.length; });
  for (const auto& [prefix, site] : prefixes) insert(prefix, site);
  stems_ = {stem_from(0), stem_from(1)};
}

SiteTable::Stem SiteTable::stem_from(size_t root) const {
  Stem stem{.node = &nodes_[root]};
  const auto in_use = [](uint32_t entry) { return entry != no_site; };
  for (; stem.bytes < sizeof stem.mask && std::ranges::count_if(*stem.node, in_use) == 1; ++stem.bytes) {
    const auto* const next = std::ranges::find_if(*stem.node, in_use);
    if (*next < branch) break;
    stem.mask |= uint64_t{UINT8_MAX} << 8 * stem.bytes;
    stem.value |= static_cast<uint64_t>(next - stem.node->data()) << 8 * stem.bytes;
    stem.node = &nodes_[*next - branch];
  }
  return stem;
}

std::optional<SiteTable::Index> SiteTable::find_whole(uint8_t first, uint8_t second) const {
  uint32_t entry = nodes_.front()[first];
  if (entry >= branch) entry = nodes_[entry - branch][second];
  return entry < no_site ? std::optional(entry) : std::nullopt;
}

QuickLanes::QuickLanes(const SiteTable& sites, SiteTable::Index home) {
  for (size_t lead = 0; lead < owners_.size(); ++lead) {
    if (const auto site = sites.find_whole(lead & 0xff, lead >> 8))
      owners_[lead] = *site == home ? uint32_t{own} : other + 2 * *site;
  }
}

void SiteTable::insert(const Prefix& prefix, Index site) {
  const bool ipv6 = !is_ipv4(prefix.address);
  size_t node = ipv6 ? 1 : 0;
  size_t byte = ipv6 ? 0 : 12;
  for (; prefix.length > 8 * (byte + 1); ++byte) {
    if (const uint32_t entry = nodes_[node][prefix.address[byte]]; entry < branch) {
      if (entry == site) return;
      nodes_[node][prefix.address[byte]] = branch + nodes_.size();
      nodes_.emplace_back().fill(entry);
    }
    node = nodes_[node][prefix.address[byte]] - branch;
  }
  std::fill_n(nodes_[node].begin() + prefix.address[byte], 1 << (8 * (byte + 1) - prefix.length), site);
}

}  // namespace sojourn::packet
