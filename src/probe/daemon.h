// A probe as a process: the real loop, disk and network, and a thread that captures.
#pragma once

#include <filesystem>

#include "io/event_loop.h"
#include "packet/live_capture.h"
#include "probe/probe.h"

namespace sojourn::probe {

struct DaemonSettings {
  ProbeSettings probe;  ///< Its secret and kind of capture are filled in.
  std::filesystem::path data_dir;
  std::filesystem::path secrets;
  /// Optionally opens a server on the loop, which is kept until the probe ends.
  std::function<Result<std::shared_ptr<void>>(io::EventLoop&, const Probe&)> serve;
  packet::TapSettings tap;  ///< If it has no interface, `file` is read.
  std::filesystem::path file;
};

/// Returns when the input has ended and all is acknowledged, or after SIGINT or SIGTERM.
[[nodiscard]] Result<> run_daemon(DaemonSettings settings);

}  // namespace sojourn::probe
