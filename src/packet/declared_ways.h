// The traffic that a tap reports only because the network file declares it: what passes through its site, and
// multicast (docs/routes.md).
//
// A [[multicast]] table counts as one more destination, whose index follows the sites'. So a source treats its groups
// as one lane, however many receivers they have.
#pragma once

#include "packet/sampler.h"
#include "packet/site_table.h"

namespace sojourn::packet {

using Filing = std::pair<Peer, Direction>;
[[nodiscard, gnu::always_inline]] inline Filing filing_of(const config::Network& network, Way way) {
  const size_t other = way / 2;
  if (other >= network.sites.size()) [[unlikely]]
    return {other - network.sites.size(), Direction::multicast};
  return {network.sites[other].id, way % 2 == 1 ? Direction::outbound : Direction::inbound};
}

class DeclaredWays {
 public:
  DeclaredWays(config::NetworkPtr network, SiteTable::Index home);

  /// For a multicast packet from the site `src`: the home site if that only receives it, or else its table. no_site
  /// if no site is owed it.
  [[nodiscard]] SiteTable::Index destination_of(IpPacket packet, SiteTable::Index src) const;
  [[nodiscard]] bool is_table(SiteTable::Index index) const { return index - sites_ < tables_.size(); }
  /// The table that has the group, or no_site.
  [[nodiscard]] SiteTable::Index table_of(const Address& group) const;
  [[nodiscard]] bool receives(SiteTable::Index table) const {
    return is_table(table) && tables_[table - sites_].is_received;
  }
  /// Whether the home site receives the table's groups, or may pass them on.
  [[nodiscard]] bool carries(SiteTable::Index table) const {
    return receives(table) || (is_table(table) && tables_[table - sites_].is_passed_on);
  }
  [[nodiscard]] config::SiteId id_of(SiteTable::Index site) const { return network_->sites[site].id; }
  /// Whether a receiver lists the home site in `via`.
  [[nodiscard]] bool serves_receivers(SiteTable::Index table) const { return tables_[table - sites_].is_served; }

  // These take a route that crosses, and is no lane of the home site.
  [[nodiscard, gnu::always_inline]] bool passes_through(Route route) const {
    if (route.dst >= sites_) return tables_[route.dst - sites_].parts[route.src] == Part::passes_on;
    return (lists_home_[route.src] | lists_home_[route.dst]) != 0;
  }
  [[nodiscard]] Filing filing_in_transit(Route route) const;

 private:
  /// What the home site does with one source's packets to a table's groups.
  enum class Part : uint8_t { none, owed_to_nobody, receives, passes_on };
  struct Table {
    bool is_received = false;
    bool is_served = false;
    bool is_passed_on = false;
    std::vector<Part> parts;  ///< By source.
  };

  config::NetworkPtr network_;
  SiteTable::Index home_;
  SiteTable::Index sites_;
  SiteTable groups_;
  std::vector<uint8_t> lists_home_;  // By site.
  std::vector<Table> tables_;
};

}  // namespace sojourn::packet
