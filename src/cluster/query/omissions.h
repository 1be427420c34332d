// Names the lanes that an answer could not cover.
#pragma once

#include "cluster/charter/network_timeline.h"
#include "results/query.h"

namespace sojourn::cluster {

[[nodiscard]] std::vector<config::Lane> lanes_of(const NetworkTimeline& timeline, ShardSet shards);

/// Its text lists the lanes, first those that the query asks about, for the caller to put in a sentence.
[[nodiscard]] results::Omission omit_lanes(results::Omission::Kind kind, const NetworkTimeline& timeline,
                                           std::vector<config::Lane> lanes, const results::Query& query);

/// Adds entries for the answer's `silences`.
void name_silences(results::Answer& answer, const NetworkTimeline& timeline);

/// Fills in the lanes of the archive's entries, which give only a shard.
void name_lanes_of_shards(results::Omissions& omissions, const NetworkTimeline& timeline, const results::Query& query);

/// Whether the timeline has every version of the network file that was in force during the query's rows.
[[nodiscard]] bool remembers_time_of(const NetworkTimeline& timeline, const results::Query& query);

}  // namespace sojourn::cluster
