// How the collector's parts wake each other.
#pragma once

#include <vector>

#include "base/loop.h"

namespace sojourn::cluster {

class Signal {
 public:
  void listen(Task listener) { listeners_.push_back(std::move(listener)); }
  void raise() const {
    for (const Task& listener : listeners_) listener();
  }

 private:
  std::vector<Task> listeners_;
};

/// Runs a task as soon as it is asked for, but no more often than every `spacing`, so that load makes larger groups.
class Paced {
 public:
  Paced(Loop& loop, Nanos spacing, Task task) : loop_(loop), spacing_(spacing), task_(std::move(task)) {}

  void request() {
    if (timer_) return;
    timer_ = loop_.after(std::max(0ns, next_ - loop_.steady_now()), [this] {
      timer_ = nullptr;
      next_ = loop_.steady_now() + spacing_;
      task_();
    });
  }

 private:
  Loop& loop_;
  Nanos spacing_;
  Task task_;
  Nanos next_{};
  Timer timer_;
};

/// Runs `task` now and then every `period`, for as long as the loop runs.
inline void repeat(Loop& loop, Nanos period, Task task, Nanos first = {}) {
  loop.schedule(first, [&loop, period, task = std::move(task)] {
    task();
    repeat(loop, period, task, period);
  });
}

}  // namespace sojourn::cluster
