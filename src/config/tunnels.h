// Reads [[tunnel]] tables, whose outer addresses become prefixes of their sites. Private to this module.
#pragma once

#include <map>

#include "config/network.h"
#include "config/section.h"

namespace sojourn::config {

/// Which site each prefix was given to, and on what line.
class PrefixOwners {
 public:
  /// Adds the prefix to the site's. One that it has already is refused unless `may_repeat`, and another site's always.
  void give(Site& site, const Section::PrefixAt& given, bool may_repeat);
  /// The site with the longest prefix that holds all of this one. A default route does not count.
  [[nodiscard]] std::optional<SiteId> owner_of(Prefix prefix) const;

 private:
  struct Owner {
    std::string site;
    size_t line = 0;
  };
  std::map<Prefix, Owner> owners_;
};

struct TunnelEnd {
  Site* site = nullptr;
  Section::PrefixAt outer;
};
using TunnelEnds = std::array<TunnelEnd, 2>;

/// Pairs the table's `outer` with `sites`, which are those that it names. `listed` has the sites' own `prefixes`.
[[nodiscard]] TunnelEnds read_tunnel_ends(const Section& section, std::span<Site* const> sites,
                                          const PrefixOwners& listed);

/// `circuits` are those that hand-offs name, in order.
void check_tunnel_circuit(const Section& section, std::span<const std::string_view> circuits);

}  // namespace sojourn::config
