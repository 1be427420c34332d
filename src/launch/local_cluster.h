// A whole cluster as separate processes on this machine, for `up`, `demo` and the benchmark.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "config/network.h"

namespace sojourn::launch {

struct Process {
  std::string name;
  std::optional<pid_t> pid;
  std::string api;      ///< A collector's URL.
  std::string address;  ///< Where a collector or an etcd member takes connections, as HOST:PORT.
  std::filesystem::path data_dir;
  std::vector<std::string> command;
  std::string zone;  ///< A collector's or an etcd member's, if it has one.
};

/// Restarts nothing unasked. Destroying it stops what it started. Logs go to the folder's logs/.
class LocalCluster {
 public:
  /// Returns once every collector is ready. Resumes a folder that was used before.
  [[nodiscard]] static Result<std::unique_ptr<LocalCluster>> start(
      const std::filesystem::path& network_file, const std::filesystem::path& folder, std::optional<int> collectors,
      std::function<bool()> must_stop = [] { return false; }, std::optional<int> zones = std::nullopt,
      const std::vector<std::string>& collector_options = {});
  ~LocalCluster();

  /// Starts a probe with `--read -`, and returns the writing end of its input, which the caller closes. It
  /// dials `via` in place of the collectors, if given. The probe ends with the calling thread.
  [[nodiscard]] Result<int> start_probe(const std::string& name, const std::vector<Member>& via = {});
  /// Starts a collector or an etcd member again. It ends with the calling thread.
  [[nodiscard]] Result<> restart(const std::string& name);
  /// Starts the etcd members that have stopped in order to be started again.
  [[nodiscard]] Result<> restart_those_that_ask();
  /// A probe may show only after the start that the folder was put back in time. Runs `recover` then, unless some
  /// process has been stopped since, and so the folder is not to blame.
  [[nodiscard]] Result<> heed_late_witnesses();
  /// Writes cluster.json, which tells scripts that everything is ready. It goes when the cluster stops.
  [[nodiscard]] Result<> publish() const;

  [[nodiscard]] const std::vector<Process>& collectors() const;
  [[nodiscard]] const std::vector<Process>& etcd() const;
  [[nodiscard]] const std::vector<Process>& probes() const;
  [[nodiscard]] std::filesystem::path secrets() const;

 private:
  struct State;
  explicit LocalCluster(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::launch
