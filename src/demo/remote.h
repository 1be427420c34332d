// The two halves of a run on several machines (docs/emulator.md). They share only the scenario, the seed and the
// start time, and rely on the machines' clocks agreeing to within a few milliseconds.
#pragma once

#include "base/transport.h"
#include "demo/cluster_client.h"
#include "demo/players/recordings.h"
#include "emulator/emulation.h"

namespace sojourn::demo {

struct FeedSettings {
  /// This machine plays every site whose number leaves `part` when divided by `parts`.
  size_t part = 0;
  size_t parts = 1;
  std::filesystem::path folder;  ///< For the probes' data and logs.
  std::filesystem::path secrets;
  std::vector<std::string> collectors;  ///< As NAME=HOST:PORT.
  RecordingSettings recording;
};

/// Records the reports that those sites' players lack.
[[nodiscard]] Result<> run_record(const emulator::Emulation& emulation, const FeedSettings& settings);

/// Starts those sites' probes and feeds them, or plays their recorded reports. Returns when they have all exited, and
/// fails if one of them did.
[[nodiscard]] Result<> run_feed(const emulator::EmulationPtr& emulation, const FeedSettings& settings);

struct CheckSettings {
  Apis apis;
  size_t readers = 50;
  int64_t flow_seconds = 60;
  Nanos patience =
      180s;  ///< For the last rows to become final, once the captures have ended, or longer while they come.
  std::filesystem::path history;  ///< If not empty, gets every path row that a reader is given.
  std::filesystem::path secrets;  ///< If not empty, holds the hash secret.
  std::vector<std::string> dead;  ///< Probes that are killed from outside.
  double dead_from_s = 0;         ///< From when in the run their records may be missing.
};

/// Reads the cluster during the run, and then checks it. Prints to standard output. Fails if any answer was wrong.
[[nodiscard]] Result<> run_check(const emulator::EmulationPtr& emulation, const CheckSettings& settings);

}  // namespace sojourn::demo
