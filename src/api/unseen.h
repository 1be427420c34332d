// Tells readers of `wan` whose own query cannot show it which paths have traffic that it cannot see. To them a tunnel
// would look like a path with no trouble.
#pragma once

#include "api/cluster_reader.h"
#include "results/row_sum.h"

namespace sojourn::api {

/// As in results::Answer.
using Unseen = std::map<results::Direction, double>;

/// Whether the query reads only `wan`, in a network that has edges to compare it with.
[[nodiscard]] bool may_miss_traffic(const results::Query& query, const config::Network& network);

/// Answers with the `unseen` of the query's sites and time.
void find_unseen(ClusterReader& cluster, const results::Query& query, ClusterReader::Answered done);

/// Gives `done` the answer to a query that may_miss_traffic(), with its `unseen` filled in.
void add_unseen(ClusterReader& cluster, const results::Query& query, results::Answer answer,
                ClusterReader::Answered done);

/// By path rows of single seconds, in all segments.
[[nodiscard]] Unseen unseen_in_egress(std::span<const results::Row> rows);

/// Those of the query's sites.
[[nodiscard]] Unseen part_for(const results::Query& query, Unseen all);

}  // namespace sojourn::api
