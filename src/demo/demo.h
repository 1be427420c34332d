// `sojourn demo`: an emulated network on a local cluster, shown live and then checked.
#pragma once

#include <filesystem>

#include "demo/players/recordings.h"
#include "emulator/scenario.h"

namespace sojourn::demo {

struct RunSettings {
  emulator::Scenario scenario;
  uint64_t seed = 1;
  std::filesystem::path folder;  ///< Empty: a temporary one.
  size_t readers = 50;
  int64_t flow_seconds = 60;  ///< Flow rows are checked for this much of the end of the run.
  RecordingSettings recording;
};

/// Prints to standard output. Fails if any answer was wrong.
[[nodiscard]] Result<> run_demo(const RunSettings& settings);
/// `sojourn bench`: the same, measured and not shown.
[[nodiscard]] Result<> run_bench(const RunSettings& settings);

}  // namespace sojourn::demo
