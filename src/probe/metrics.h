// A probe's /metrics and /healthz (docs/probe.md).
#pragma once

#include "probe/probe.h"

namespace sojourn::probe {

/// In Prometheus's text format.
[[nodiscard]] std::string format_metrics(const ProbeView& view);
/// Why the probe needs attention, or nothing.
[[nodiscard]] std::optional<std::string> health_problem(const ProbeView& view);

}  // namespace sojourn::probe
