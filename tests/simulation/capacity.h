// In an `overload` run, measures the load while work takes no time, and then slows the collectors until two of them
// only just carry it. So the run stays as tight whatever the product comes to cost.
#pragma once

#include "simulation/collector_machine.h"

namespace sojourn::simulation {

class Capacity {
 public:
  Capacity(Stage& stage, Collectors& collectors);

 private:
  /// Since the last call.
  [[nodiscard]] fakes::Effort take_effort(const Machine& machine);
  void fit_to_load();
  /// So that this many of them carry the load exactly.
  void slow_to(double collectors, fakes::Effort load);
  void check_recovery();
  void log_use();

  Stage& stage_;
  Collectors& collectors_;
  std::map<const fakes::Host*, fakes::Effort> taken_;
};

}  // namespace sojourn::simulation
