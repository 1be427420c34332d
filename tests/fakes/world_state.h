// What the parts of a simulated world share.
#pragma once

#include <array>

#include "fakes/world.h"

namespace sojourn::fakes {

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

  void read(const std::string& prefix, std::function<void(Result<Entries>)> done) override;
  void swap(std::vector<Swap> swaps, std::function<void(Result<std::vector<bool>>)> done) override;

  void crash(bool power_loss) override;
  void pause(Nanos duration) override;
  void set_clock_offset(Nanos offset) override { clock_offset = offset; }
  void set_pool_delay(Pool pool, Nanos longest) override { pool_delays.at(static_cast<size_t>(pool)) = longest; }

  World::State& world;
  Identity identity;
  bool alive = true;
  bool lost_power = false;
  Nanos paused_until{};
  Nanos clock_offset{};
  std::array<Nanos, 3> pool_delays{2ms, 2ms, 2ms};
  std::function<void(std::unique_ptr<Connection>)> on_accept;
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
  std::map<std::string, FakeHost*> latest_hosts;
  std::vector<std::unique_ptr<FakeHost>> hosts;
  std::multimap<Nanos, Event> events;  // Events due together keep their order.
};

}  // namespace sojourn::fakes
