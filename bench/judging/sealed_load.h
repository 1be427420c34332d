// All that the probes of an emulated load report, held in memory so that judging can be timed alone.
#pragma once

#include <map>

#include "batch/batch.h"
#include "emulator/scenario.h"

namespace sojourn::replay {

struct SealedLoad {
  config::NetworkPtr network;
  std::map<Slot, std::vector<batch::Report>> reports;  ///< By their first slot, and then in the order of the taps.
};

/// Places and seals each tap's capture as `analyze` does. A scenario and a seed always give the same reports.
[[nodiscard]] SealedLoad seal_load(const emulator::Scenario& scenario, uint64_t seed);

}  // namespace sojourn::replay
