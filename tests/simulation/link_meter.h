// Checks that each site's reports stay under 1% of its link in every 100 ms, measured outside the probes.
#pragma once

#include <deque>

#include "simulation/stage.h"

namespace sojourn::simulation {

class LinkMeter {
 public:
  explicit LinkMeter(Stage& stage);

 private:
  struct Window {
    std::deque<std::pair<Nanos, size_t>> messages;
    size_t bytes = 0;
  };

  void count(size_t site, size_t bytes);

  Stage& stage_;
  std::map<std::string, size_t> sites_;  // By probe.
  std::map<size_t, Window> windows_;
};

}  // namespace sojourn::simulation
