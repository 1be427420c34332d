// A restore loses the versions of the network file that came after its backup. Until the file is applied again, the
// lanes that only they had are not judged, though their probes have spooled that time.
#pragma once

#include "cluster/charter/atlas.h"
#include "store/archive/archive.h"

namespace sojourn::cluster {

/// The seconds that `query` asks for in such lanes of the shard, from the hole's end until they were applied again.
[[nodiscard]] RangeSet seconds_of_lost_lanes(const Atlas& atlas, const store::Archive& archive, Shard shard,
                                             const results::Query& query);

}  // namespace sojourn::cluster
