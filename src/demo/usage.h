// CPU time and memory of processes, as the kernel counts them.
#pragma once

#include <pthread.h>

#include <map>
#include <set>

#include "launch/local_cluster.h"

namespace sojourn::demo {

[[nodiscard]] Nanos cpu_of(pthread_t thread);
[[nodiscard]] Nanos cpu_of_process();
/// Of this process's threads that still run.
[[nodiscard]] Nanos cpu_of_threads_named(const std::set<std::string>& names);

/// Follows the processes of one role. One that has ended keeps its last reading.
class RoleUsage {
 public:
  void sample(const std::vector<launch::Process>& processes);
  /// CPU time counts from the last sample on.
  void restart_cpu() { cpu_before_ += cpu(); }

  /// Of all the processes together.
  [[nodiscard]] Nanos cpu() const;
  /// Of the largest process: ever, and at the last sample.
  [[nodiscard]] uint64_t peak_bytes() const { return peak_bytes_; }
  [[nodiscard]] uint64_t resident_bytes() const { return resident_bytes_; }

 private:
  std::map<pid_t, Nanos> cpu_;
  Nanos cpu_before_{};
  uint64_t peak_bytes_ = 0;
  uint64_t resident_bytes_ = 0;
};

}  // namespace sojourn::demo
