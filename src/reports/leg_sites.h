// Between which sites a leg runs. Its rows bear the names of the whole path's ends (docs/routes.md).
#pragma once

#include <set>

#include "config/network.h"
#include "results/row.h"

namespace sojourn::reports {

struct LegSites {
  std::string near;
  std::set<std::string> far;  ///< Several if neither the network file nor the row's deliveries single one out.
};

/// For a row of a leg or a transit. If `network` lacks its probe, they are the path's ends.
[[nodiscard]] LegSites sites_of_step(const results::Row& step, const config::Network& network);

/// The hand-offs with a carrier by which the network file lets a path leave its hubs.
[[nodiscard]] std::vector<const config::Probe*> exits_of_hubs(const config::Network& network, config::SiteId src_site,
                                                              config::SiteId dst_site);

}  // namespace sojourn::reports
