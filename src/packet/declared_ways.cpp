#include "packet/declared_ways.h"

#include "packet/membership.h"

namespace sojourn::packet {
namespace {

auto groups_of(const config::Network& network) {
  std::vector<std::pair<Prefix, SiteTable::Index>> groups;
  // Routers and service discovery use these within a link or a site, so a wider prefix does not take them in.
  for (const char* local : {"224.0.0.0/24", "239.255.255.0/24"})
    groups.emplace_back(*parse_prefix(local), SiteTable::no_site);
  constexpr unsigned site_scope = 5;
  for (unsigned flags_and_scope = 0; flags_and_scope <= UINT8_MAX; ++flags_and_scope) {
    if (flags_and_scope % 16 <= site_scope)
      groups.emplace_back(Prefix{{UINT8_MAX, static_cast<uint8_t>(flags_and_scope)}, 16}, SiteTable::no_site);
  }
  for (size_t table = 0; table < network.multicast.size(); ++table) {
    for (const Prefix& prefix : network.multicast[table].groups)
      groups.emplace_back(prefix, network.sites.size() + table);
  }
  return groups;
}

}  // namespace

DeclaredWays::DeclaredWays(config::NetworkPtr network, SiteTable::Index home)
    : network_(std::move(network)), home_(home), sites_(network_->sites.size()), groups_(groups_of(*network_)) {
  const config::SiteId home_id = home < sites_ ? network_->sites[home].id : 0;
  const auto lists_home = [&](config::SiteId id) { return std::ranges::count(network_->site(id)->via, home_id) > 0; };
  for (const config::Site& site : network_->sites) lists_home_.push_back(lists_home(site.id) ? 1 : 0);
  for (const config::Multicast& multicast : network_->multicast) {
    const std::vector<config::SiteId>& receivers = multicast.receivers;
    const ptrdiff_t served = std::ranges::count_if(receivers, lists_home);
    Table& table = tables_.emplace_back(Table{std::ranges::binary_search(receivers, home_id), served > 0});
    for (const config::Site& source : network_->sites) {
      const size_t owed = receivers.size() - (std::ranges::binary_search(receivers, source.id) ? 1 : 0);
      const bool is_owed = table.is_received && source.id != home_id;
      Part part = is_owed ? Part::receives : Part::none;
      if (lists_home(source.id) ? owed > (is_owed ? 1 : 0) : served > 0) part = Part::passes_on;
      table.is_passed_on |= part == Part::passes_on;
      table.parts.push_back(owed == 0 ? Part::owed_to_nobody : part);
    }
  }
}

SiteTable::Index DeclaredWays::destination_of(IpPacket packet, SiteTable::Index src) const {
  const SiteTable::Index table = groups_.find(packet.dst, packet.ipv6);
  if (table == SiteTable::no_site || src == SiteTable::no_site || is_about_membership(packet))
    return SiteTable::no_site;
  const Part part = tables_[table - sites_].parts[src];
  if (part == Part::owed_to_nobody) return SiteTable::no_site;
  return part == Part::receives ? home_ : table;
}

SiteTable::Index DeclaredWays::table_of(const Address& group) const {
  return is_ipv4(group) ? groups_.find(&group[12], false) : groups_.find(group.data(), true);
}

Filing DeclaredWays::filing_in_transit(Route route) const {
  const config::SiteId source = network_->sites[route.src].id;
  if (is_table(route.dst)) return {peer_between(source, route.dst - sites_), Direction::multicast};
  return {peer_between(source, network_->sites[route.dst].id), Direction::through};
}

}  // namespace sojourn::packet
