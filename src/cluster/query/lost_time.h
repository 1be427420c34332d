// Names in answers the seconds that lie below the probes' floors (charter/reign.h).
#pragma once

#include "cluster/charter/network_timeline.h"
#include "store/archive/archive.h"

namespace sojourn::cluster {

/// Those that `query` reads in its lanes of `shards`, unless a shard's chain names them itself. What the chains
/// have named in `answer` is narrowed down to the lanes and segments that lost it.
void name_lost_time(results::Answer& answer, const results::Query& query, std::span<const Shard> shards,
                    const NetworkTimeline& timeline, const store::Archive& archive);

}  // namespace sojourn::cluster
