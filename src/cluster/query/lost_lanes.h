// A restore loses the versions of the network file that came after its backup. Until the file is applied again, the
// lanes that only they had are not judged, though their probes have spooled that time.
#pragma once

#include "cluster/charter/atlas.h"
#include "cluster/input/ledger.h"
#include "store/archive/archive.h"

namespace sojourn::cluster {

/// Such sites, each with the version that brought it. One whose probes began only after `recover` is simply new.
using LostSites = std::vector<std::pair<config::SiteId, const Era*>>;
[[nodiscard]] LostSites lost_sites(const Atlas& atlas, const Ledger& ledger);

/// The seconds that `query` asks for in their lanes of the shard, from the hole's end until they were applied again.
[[nodiscard]] RangeSet seconds_of_lost_lanes(const Atlas& atlas, const LostSites& sites, const store::Archive& archive,
                                             Shard shard, const results::Query& query);

}  // namespace sojourn::cluster
