// A process that this one started.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <future>
#include <vector>

#include "base/result.h"

namespace sojourn::launch {

/// Replaces this process with `command`. Returns only on failure.
[[nodiscard]] Error exec(const std::vector<std::string>& command);

/// A process that has to stop in order to start afresh leaves this file, which asks `up` to do as systemd would.
[[nodiscard]] std::filesystem::path restart_request_in(const std::filesystem::path& data_dir);

/// Has a session of its own, so that Ctrl-C reaches only its parent. It is ended if the thread that started it ends.
class Child {
 public:
  /// Its output is added to `log`. It reads `input`, or nothing if that is negative.
  Child(const std::vector<std::string>& command, const std::filesystem::path& log, int input);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  /// Asks it to stop, and kills it if it takes over 10 s.
  ~Child();

  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] bool running() const;
  /// Waits for it to end.
  [[nodiscard]] bool succeeds() const { return reaped_.get() == 0; }
  void ask_to_stop() const;
  void signal(int number) const;

 private:
  pid_t pid_;
  int handle_;                      // Unlike the pid, it never comes to mean another process.
  std::shared_future<int> reaped_;  // Reaping at once means that whoever kills the child sees it go.
};

}  // namespace sojourn::launch
