#pragma once

#include <sched.h>

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

namespace sojourn::demo {

/// The cores that this process may run on.
inline size_t core_count() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return static_cast<size_t>(CPU_COUNT(&cores));
}

/// Calls `work` with each number below `count`, on `threads` threads, and returns when all are done.
inline void for_each_in_parallel(size_t count, size_t threads, const std::function<void(size_t)>& work) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> workers(threads);
  for (std::jthread& worker : workers) {
    worker = std::jthread([&] {
      for (size_t number = next++; number < count; number = next++) work(number);
    });
  }
}

}  // namespace sojourn::demo
