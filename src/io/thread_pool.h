// Threads for blocking or heavy work. The first idle one takes a task, where Asio's pool wakes the one that has slept
// longest. So work keeps to as few threads as it needs, whose caches are warm, and only they come to hold the scratch
// memory of the largest jobs.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/loop.h"

namespace sojourn::io {

class ThreadPool {
 public:
  /// Threads start as they are needed, and each runs `prepare` first.
  ThreadPool(unsigned most_threads, Task prepare) : most_threads_(most_threads), prepare_(std::move(prepare)) {}
  ~ThreadPool() { drain(); }

  /// Any thread may call this. Tasks start in the order given.
  void post(Task task);
  /// Waits for every task, and for any that they post, and ends the threads. A later post() starts them again.
  void drain();
  /// Each thread ends once it is idle, which frees its thread-local memory. Later tasks start new ones.
  void retire_threads();

 private:
  struct Hand {
    std::condition_variable woken;
    bool idle = false;
    bool retires = false;
    bool has_retired = false;
    std::thread thread;
  };

  void work(Hand& hand);

  unsigned most_threads_;
  Task prepare_;

  std::mutex mutex_;  // Guards the rest.
  std::deque<Task> tasks_;
  std::deque<Hand> hands_;
  std::condition_variable rested_;
  bool ending_ = false;
};

}  // namespace sojourn::io
