// A ranking of sums leaves out those that lack provisional seconds, so one dead probe would hide all of its site.
#pragma once

#include "api/cluster_reader.h"

namespace sojourn::api {

/// Adds to the `answer` to `query` each flow or path that it left out, as the worst of its final parts: the time before
/// the holdup, or a row since. Any other answer is handed on as it is, and at once.
void add_final_parts(ClusterReader& cluster, const results::Query& query, results::Answer answer,
                     ClusterReader::Answered done);

}  // namespace sojourn::api
