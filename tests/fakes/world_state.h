// What the parts of a simulated world share.
#pragma once

#include <array>
#include <deque>

#include "fakes/world.h"

namespace sojourn::fakes {

/// Only the proportions matter. Simulated batches are far smaller than real ones, so bytes are dear.
namespace price {
inline constexpr Nanos task = 2us;
inline constexpr Nanos message = 10us;  ///< At each end, as are the next two.
inline constexpr Nanos message_byte = 50ns;
inline constexpr Nanos handshake = 500us;
inline constexpr Nanos job = 100us;
inline constexpr Nanos byte_read_by_job = 100ns;
}  // namespace price

class FakeHost final : public Host {
 public:
  FakeHost(World::State& world, Identity identity) : world(world), identity(std::move(identity)) {}

  [[nodiscard]] Nanos steady_now() const override;
  [[nodiscard]] Nanos wall_now() const override;
  uint64_t random() override;
  void schedule(Nanos delay, Task task) override;
  void offload(Pool pool, Task work, Task done) override;

  std::unique_ptr<Connection> connect(const Member& collector) override;
  Result<> listen(const Endpoint& address, std::function<void(std::unique_ptr<Connection>)> accept) override;
  void set_banner(uint32_t shown) override { banner = shown; }

  void read(const std::string& prefix, std::function<void(Result<Entries>)> done) override;
  void read_keys(std::vector<std::string> keys, std::function<void(Result<Entries>)> done) override;
  void swap(std::vector<Swap> swaps, std::function<void(Result<std::vector<bool>>)> done) override;

  void crash(bool power_loss) override;
  void pause(Nanos duration) override;
  void set_clock_offset(Nanos offset) override { clock_offset = offset; }
  void set_pool_delay(Pool pool, Nanos longest) override { pool_delays.at(static_cast<size_t>(pool)) = longest; }
  void take_time(Nanos time) override { time_taken_by_job_ += job_began_at_byte_ ? time : 0ns; }
  void set_slowness(Slowness slowness, const FakeDisk& disk) override;
  [[nodiscard]] Effort effort() const override { return effort_; }

  /// Runs a task of this host that has come due, or queues it behind the work in hand.
  void take(Task task);
  /// Destroys what still waits.
  void abandon_work();
  void charge_loop(Nanos effort);
  [[nodiscard]] bool loop_takes_time() const { return slowness_.loop > 0; }

  World::State& world;
  Identity identity;
  bool alive = true;
  bool lost_power = false;
  Nanos paused_until{};
  Nanos clock_offset{};
  std::array<Nanos, 4> pool_delays{2ms, 2ms, 2ms, 2ms};
  std::function<void(std::unique_ptr<Connection>)> on_accept;
  uint32_t banner = 0;

 private:
  struct Job {
    Task work;
    Task done;
  };

  void run(const Task& task);
  void run_waiting_task();
  /// Returns how long the work takes.
  Nanos run_job(const Task& work);
  [[nodiscard]] Nanos effort_of_job() const;
  [[nodiscard]] Nanos time_of_job() const;
  void run_waiting_job(std::deque<Job>& jobs);

  Slowness slowness_;
  std::optional<uint64_t> job_began_at_byte_;  // Of those read from the disk, while a job runs.
  Nanos time_taken_by_job_{};
  const FakeDisk* disk_ = nullptr;
  Effort effort_;
  Nanos busy_until_{};
  std::deque<Task> waiting_tasks_;
  std::array<std::deque<Job>, 4> waiting_jobs_;  // By Pool. The first of each is running.
};

struct World::State {
  struct Event {
    FakeHost* host = nullptr;
    Task task;
  };

  void schedule(FakeHost* host, Nanos delay, Task task);
  /// Runs the next event that is due by `deadline`. With none, moves on to the deadline and returns false.
  bool step(Nanos deadline);
  Nanos up_to(Nanos longest) { return Nanos(random() % (longest.count() + 1)); }
  Nanos transit_time(const std::string& from, const std::string& to);

  Nanos now = World::start;
  const FakeHost* running = nullptr;
  std::mt19937_64 random;
  std::map<std::pair<std::string, std::string>, Link> links;
  EtcdState etcd;
  std::function<void(const std::string&, const std::string&, size_t)> wire_watcher;
  std::function<void(Role, const Task&)> task_wrapper;
  std::map<std::string, FakeHost*> latest_hosts;
  std::vector<std::unique_ptr<FakeHost>> hosts;
  std::multimap<Nanos, Event> events;  // Events due together keep their order.
};

}  // namespace sojourn::fakes
