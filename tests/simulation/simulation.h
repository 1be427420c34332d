// Real probes and collectors under faults, in simulated time, with every promise checked (docs/testing.md).
#pragma once

#include <functional>

#include "simulation/stage.h"

namespace sojourn::simulation {

/// The same arguments give the same outcome, on any thread. It logs through spdlog.
[[nodiscard]] Outcome simulate(uint64_t seed, const Options& options = {});

/// Runs the seeds from `first` through `last`. `take` is called for one at a time, and returns false to stop early.
void simulate_all(uint64_t first, uint64_t last, const Options& options, unsigned threads,
                  const std::function<bool(uint64_t seed, const Outcome&)>& take);

/// The run that this thread is in, for log lines and for a last word after a failed assertion.
struct Whereabouts {
  uint64_t seed = 0;
  Nanos time{};  ///< Since the run began.
  std::string_view host;
};
[[nodiscard]] std::optional<Whereabouts> whereabouts();

/// A line for each broken promise.
[[nodiscard]] std::string describe(uint64_t seed, const Outcome& outcome);

}  // namespace sojourn::simulation
