// Time, threads and chance, as handed to logic. `io` has the real loop, and the tests have a seeded one.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/time.h"

namespace sojourn {

using Task = std::function<void()>;

/// Dropping or reassigning a timer cancels it.
using Timer = std::shared_ptr<Task>;

/// Separate sets of threads, so that neither a slow disk nor a greedy reader delays matching.
enum class Pool : uint8_t { disk, compute, read, survey };

/// Runs every callback on one thread, and never inside the call that registered it. A loop is stopped, and its pools
/// drained, before the objects that use it are destroyed.
class Loop {
 public:
  virtual ~Loop() = default;

  /// Never steps. Any thread may call this.
  [[nodiscard]] virtual Nanos steady_now() const = 0;
  /// This machine's Unix time, which may be wrong and may step. Any thread may call this.
  [[nodiscard]] virtual Nanos wall_now() const = 0;
  [[nodiscard]] virtual uint64_t random() = 0;

  /// Any thread may call this. Tasks with no delay run in the order given.
  virtual void schedule(Nanos delay, Task task) = 0;
  /// Runs `work` on a thread of `pool`, in no set order with other work, then `done` on the loop.
  virtual void offload(Pool pool, Task work, Task done) = 0;
  /// Frees the scratch memory that the pools' threads have kept from their largest work, as each next falls idle.
  virtual void free_scratch() {}

  void post(Task task) { schedule(0ns, std::move(task)); }

  [[nodiscard]] Timer after(Nanos delay, Task task) {
    auto timer = std::make_shared<Task>(std::move(task));
    schedule(delay, [weak = std::weak_ptr(timer)] {
      if (const Timer alive = weak.lock()) (*alive)();
    });
    return timer;
  }

  /// Like offload(), and hands what `work` returns to `done`.
  template <typename Work, typename Done>
  void compute(Pool pool, Work work, Done done) {
    auto outcome = std::make_shared<std::optional<std::invoke_result_t<Work&>>>();
    offload(
        pool, [outcome, work = std::move(work)]() mutable { outcome->emplace(work()); },
        [outcome, done = std::move(done)]() mutable { done(std::move(**outcome)); });
  }
};

}  // namespace sojourn
