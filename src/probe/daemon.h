// A probe as a process: the real loop, disk and network, and a thread that captures.
#pragma once

#include <filesystem>

#include "probe/probe.h"

namespace sojourn::probe {

struct DaemonSettings {
  ProbeSettings probe;  ///< Its secret and kind of capture are filled in.
  std::filesystem::path data_dir;
  std::filesystem::path secrets;
  std::optional<Endpoint> metrics;
  std::string interface;  ///< If empty, `file` is read.
  std::filesystem::path file;
};

/// Returns when the input has ended and all is acknowledged, or after SIGINT or SIGTERM.
[[nodiscard]] Result<> run_daemon(DaemonSettings settings);

}  // namespace sojourn::probe
