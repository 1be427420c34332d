// A probe's /metrics and /healthz (docs/probe.md).
#pragma once

#include "probe/probe.h"

namespace sojourn::probe {

/// In Prometheus's text format.
[[nodiscard]] std::string format_metrics(const ProbeView& view);
/// Why the probe needs attention, or nothing.
[[nodiscard]] std::optional<std::string> health_problem(const ProbeView& view);

/// Serves on threads of its own, from the view last published, so a scrape never holds up the probe.
class MetricsServer {
 public:
  [[nodiscard]] static Result<std::unique_ptr<MetricsServer>> start(const Endpoint& address);
  ~MetricsServer();

  void publish(ProbeView view);

 private:
  class State;
  explicit MetricsServer(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::probe
