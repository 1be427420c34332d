// Adds to an answer with rows how much each of them covers (docs/api.md#coverage).
#pragma once

#include "api/cluster_reader.h"

namespace sojourn::api {

/// Rows of one second have none by default, since their readers pull a million a second.
enum class CoverageDetail : uint8_t { none, of_rows, full };

/// Makes the members `coverage` and `gaps` of a page of that answer. Call it on any thread.
using CoverageWriter = std::function<std::string(const results::Answer&)>;

/// Reads the path rows that `answer` rests on, if it is of flows or classes. `overview` must be from before the query.
void prepare_coverage(ClusterReader& cluster, CoverageDetail detail, const reports::OverviewPtr& overview,
                      const results::Query& query, results::Answer answer,
                      std::function<void(results::Answer, CoverageWriter)> done);

}  // namespace sojourn::api
