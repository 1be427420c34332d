// The answer of /api/v1/matrix: a cell for each direction between two sites (docs/api.md#the-matrix).
#pragma once

#include "reports/source.h"

namespace sojourn::api {

/// `answer` has one row for each path and probe over the query's whole window. `overview` is from before the query.
[[nodiscard]] std::string matrix_json(const results::Query& query, const results::Answer& answer,
                                      const reports::Overview& overview);

}  // namespace sojourn::api
