#include "io/event_loop.h"

#include <pthread.h>
#include <unistd.h>

#include <array>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <random>
#include <thread>

#include "io/thread_pool.h"

namespace sojourn::io {

namespace asio = boost::asio;

namespace {

/// On a busy machine the loop must still answer in time, or peers take it for dead and their retries add to the load.
/// Linux keeps a nice value for each thread.
void give_way_to_the_loop() {
  constexpr int steps = 5;  // A third of the loop's share of a core.
  [[maybe_unused]] thread_local const int niceness = nice(steps);
}

/// As `top -H` and `perf` show it.
void name_this_thread(const char* name) { pthread_setname_np(pthread_self(), name); }

/// The scheduler bounds its work. It may fill every core, so it gets a tenth of the share that matching does.
ThreadPool survey_pool() {
  constexpr unsigned most_threads = 32;
  return {most_threads, [] {
            name_this_thread("survey");
            [[maybe_unused]] const int niceness = nice(15);
          }};
}

ThreadPool pool_named(const char* name, unsigned threads, Manners manners) {
  return {threads, [name, manners] {
            name_this_thread(name);
            if (manners.gives_way) give_way_to_the_loop();
          }};
}

struct SideLoop {
  std::unique_ptr<EventLoop> loop;
  std::string name;
  std::thread thread;
};

}  // namespace

struct EventLoop::State {
  explicit State(unsigned threads)
      : pools{pool_named("disk", threads, {}), pool_named("compute", threads, {.gives_way = true}),
              pool_named("read", threads, {.gives_way = true}), survey_pool()} {
    std::random_device device;
    std::seed_seq seed{device(), device(), device(), device()};
    random.seed(seed);
  }

  void start_sides() {
    for (SideLoop& side : sides) {
      side.thread = std::thread([&side] {
        name_this_thread(side.name.c_str());
        side.loop->run();
      });
    }
  }

  void end_other_threads() {
    for (SideLoop& side : sides) {
      side.loop->stop();
      side.thread.join();
    }
    for (ThreadPool& pool : pools) pool.drain();
  }

  void await_signal() {
    signals->async_wait([this](boost::system::error_code error, int) {
      if (error) return;
      await_signal();
      on_signal();
    });
  }

  std::vector<SideLoop> sides;  // First, since a task that is left on this loop may own a socket of theirs.
  asio::io_context context{1};
  std::array<ThreadPool, 4> pools;  // In the order of Pool.
  std::optional<asio::signal_set> signals;
  Task on_signal;
  std::mt19937_64 random;
  Manners manners;
};

EventLoop::EventLoop(unsigned threads_per_pool) : state_(std::make_unique<State>(std::max(threads_per_pool, 1U))) {}
EventLoop::~EventLoop() = default;

void EventLoop::run() {
  state_->start_sides();
  try {
    const auto keep_running = asio::make_work_guard(state_->context);
    if (state_->manners.gives_way) give_way_to_the_loop();
    while (state_->manners.beat > 0ns && state_->context.run_one() > 0) {
      state_->context.poll();
      std::this_thread::sleep_for(state_->manners.beat - wall_now() % state_->manners.beat);
    }
    state_->context.run();
  } catch (...) {
    state_->end_other_threads();  // Unwinding is about to destroy what their work uses.
    throw;
  }
  state_->end_other_threads();
  state_->context.restart();
}

void EventLoop::stop() { state_->context.stop(); }

EventLoop& EventLoop::add_loop(std::string name, Manners manners) {
  EventLoop& added = *state_->sides.emplace_back(SideLoop{std::make_unique<EventLoop>(1), std::move(name)}).loop;
  added.state_->manners = manners;
  return added;
}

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

void EventLoop::free_scratch() {
  for (ThreadPool& pool : state_->pools) pool.retire_threads();
}

void EventLoop::schedule(Nanos delay, Task task) {
  if (delay <= 0ns) return asio::post(state_->context, std::move(task));
  // Long delays are time limits, which nearly always lapse unneeded. Those may as well share a wake-up.
  constexpr Nanos long_delay = 4s;
  constexpr Nanos grain = 100ms;
  Nanos due = EventLoop::steady_now() + delay;
  if (delay >= long_delay) due += grain - due % grain;
  auto timer = std::make_unique<asio::steady_timer>(state_->context, asio::steady_timer::time_point(due));
  asio::steady_timer& waiting = *timer;
  waiting.async_wait([timer = std::move(timer), task = std::move(task)](boost::system::error_code) { task(); });
}

void EventLoop::offload(Pool pool, Task work, Task done) {
  state_->pools.at(static_cast<size_t>(pool)).post([this, work = std::move(work), done = std::move(done)]() mutable {
    work();
    work = nullptr;  // So that `done`, on the loop, holds the last reference to anything that the two share.
    if (done) post(std::move(done));
  });
}

}  // namespace sojourn::io
