#include "io/event_loop.h"

#include <unistd.h>

#include <array>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <csignal>
#include <mutex>
#include <random>

namespace sojourn::io {

namespace asio = boost::asio;

namespace {

/// On a busy machine the loop must still answer in time, or peers take it for dead and their retries add to the load.
/// Linux keeps a nice value for each thread.
void give_way_to_the_loop() {
  constexpr int steps = 5;  // A third of the loop's share of a core.
  [[maybe_unused]] thread_local const int niceness = nice(steps);
}

}  // namespace

struct EventLoop::State {
  explicit State(unsigned threads) : threads_per_pool(threads) {
    std::random_device device;
    std::seed_seq seed{device(), device(), device(), device()};
    random.seed(seed);
  }

  asio::thread_pool& pool(Pool which) {
    const std::lock_guard lock(pools_mutex);
    auto& pool = pools.at(static_cast<size_t>(which));
    if (!pool) pool.emplace(threads_per_pool);
    return *pool;
  }

  void drain_pools() {
    for (auto& pool : pools) {
      if (pool) pool->join();
    }
    for (auto& pool : pools) pool.reset();
  }

  void await_signal() {
    signals->async_wait([this](boost::system::error_code error, int) {
      if (error) return;
      await_signal();
      on_signal();
    });
  }

  asio::io_context context{1};
  unsigned threads_per_pool;
  std::mutex pools_mutex;
  std::array<std::optional<asio::thread_pool>, 3> pools;
  std::optional<asio::signal_set> signals;
  Task on_signal;
  std::mt19937_64 random;
};

EventLoop::EventLoop(unsigned threads_per_pool) : state_(std::make_unique<State>(std::max(threads_per_pool, 1U))) {}
EventLoop::~EventLoop() = default;

void EventLoop::run() {
  try {
    const auto keep_running = asio::make_work_guard(state_->context);
    state_->context.run();
  } catch (...) {
    state_->drain_pools();  // Unwinding is about to destroy what their work uses.
    throw;
  }
  state_->drain_pools();
  state_->context.restart();
}

void EventLoop::stop() { state_->context.stop(); }

void EventLoop::on_shutdown_signal(Task task) {
  state_->on_signal = std::move(task);
  if (state_->signals) return;
  std::signal(SIGPIPE, SIG_IGN);  // A closed log must not end a service.
  state_->signals.emplace(state_->context, SIGINT, SIGTERM);
  state_->await_signal();
}

asio::io_context& EventLoop::context() { return state_->context; }

Nanos EventLoop::steady_now() const { return std::chrono::steady_clock::now().time_since_epoch(); }
Nanos EventLoop::wall_now() const { return std::chrono::system_clock::now().time_since_epoch(); }
uint64_t EventLoop::random() { return state_->random(); }

void EventLoop::schedule(Nanos delay, Task task) {
  if (delay <= 0ns) return asio::post(state_->context, std::move(task));
  auto timer = std::make_unique<asio::steady_timer>(state_->context, delay);
  asio::steady_timer& waiting = *timer;
  waiting.async_wait([timer = std::move(timer), task = std::move(task)](boost::system::error_code) { task(); });
}

void EventLoop::offload(Pool pool, Task work, Task done) {
  asio::post(state_->pool(pool), [this, pool, work = std::move(work), done = std::move(done)]() mutable {
    if (pool != Pool::disk) give_way_to_the_loop();
    work();
    work = nullptr;  // So that `done`, on the loop, holds the last reference to anything that the two share.
    if (done) post(std::move(done));
  });
}

}  // namespace sojourn::io
