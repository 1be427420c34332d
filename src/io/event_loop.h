// The real loop, on Boost.Asio.
#pragma once

#include <string>

#include "base/loop.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming): Asio names it.
}

namespace sojourn::io {

/// How a loop shares the machine.
struct Manners {
  bool gives_way = false;  ///< It gets a third of the usual share of a busy core.
  /// Whenever it has run out of work it sleeps until the Unix clock reaches a multiple of this, so that a trickle on
  /// many sockets costs few wake-ups.
  Nanos beat{};
};

class EventLoop : public Loop {
 public:
  /// Each pool starts threads as it needs them.
  explicit EventLoop(unsigned threads_per_pool);
  ~EventLoop() override;

  /// Runs on the calling thread until stop(), then waits for the work given to the pools. May be called again.
  void run();
  /// Any thread may call this.
  void stop();
  /// Another loop, which runs on a thread of its own whenever this one runs, and lives as long. Call before run().
  [[nodiscard]] EventLoop& add_loop(std::string name, Manners manners = {});
  /// Runs `task` on the loop at SIGINT or SIGTERM.
  void on_shutdown_signal(Task task);
  [[nodiscard]] boost::asio::io_context& context();

  [[nodiscard]] Nanos steady_now() const override;
  [[nodiscard]] Nanos wall_now() const override;
  [[nodiscard]] uint64_t random() override;
  void schedule(Nanos delay, Task task) override;
  void offload(Pool pool, Task work, Task done) override;
  void free_scratch() override;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::io
