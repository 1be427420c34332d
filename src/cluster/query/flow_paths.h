// A packet's addresses decide its sites, so a search for addresses need read only a few directions.
#pragma once

#include "cluster/charter/network_timeline.h"
#include "results/query.h"

namespace sojourn::cluster {

/// For the query's `directions`. Prefixes move between sites, so every revision counts. Nothing if the filters rule out
/// too little, or if the query reaches back to a revision that is forgotten.
[[nodiscard]] std::optional<std::vector<results::SitePair>> directions_of_flows(const NetworkTimeline& timeline,
                                                                                const results::Query& query);

}  // namespace sojourn::cluster
