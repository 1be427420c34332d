// The JSON of the routes that do not answer with rows (docs/api.md).
#pragma once

#include "api/cluster_reader.h"

namespace sojourn::api {

/// "ok", "unhealthy", "silent", "never_heard" or "retired".
[[nodiscard]] std::string_view state_of(const cluster::ProbeView& probe);
/// How far the oldest second that is not final lies behind. Unset if there is none.
[[nodiscard]] std::optional<double> lag_seconds(const cluster::Status& status);

[[nodiscard]] std::string status_json(const cluster::Status& status);
[[nodiscard]] std::string network_json(const config::Network& network);

}  // namespace sojourn::api
