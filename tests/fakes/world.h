// Whole processes, their network and etcd, on one thread and in simulated time. A seed replays a run exactly.
#pragma once

#include <map>
#include <random>

#include "base/loop.h"
#include "base/registry.h"
#include "base/transport.h"
#include "fakes/fake_disk.h"

namespace sojourn::fakes {

struct Link {
  Nanos delay = 1ms;
  Nanos jitter{};
  uint64_t connection_rate = 0;  ///< If set, the bytes a second that a TCP window allows each connection.
  bool cut = false;              ///< Messages are held until it heals, as TCP holds them.
};

/// The name under which etcd appears in links.
inline const std::string etcd_name = "etcd";

/// The work that a host has done, as the time it would take at a slowness of 1. The prices are in `world_state.h`.
struct Effort {
  Nanos loop{};
  Nanos jobs{};  ///< In the compute and read pools.
};

/// How many times longer than its effort work takes. At 0 it takes no time.
struct Slowness {
  double loop = 0;
  double jobs = 0;
};

/// One run of a process. It listens under its identity's name, whatever address it gives.
class Host : public Loop, public Transport, public Registry {
 public:
  /// From now on nothing runs on this host, so its objects may be destroyed. A power loss tells peers nothing until
  /// they next send; a kill closes its connections.
  virtual void crash(bool power_loss) = 0;
  virtual void pause(Nanos duration) = 0;
  virtual void set_clock_offset(Nanos offset) = 0;
  /// Offloaded work takes a random time up to this.
  virtual void set_pool_delay(Pool pool, Nanos longest) = 0;
  /// Called from within one of its jobs, makes that job take so much longer. Otherwise it does nothing.
  virtual void take_time(Nanos time) = 0;
  /// The loop then does one task at a time, and the compute and read pools one job each. The rest wait their turn.
  /// Jobs pay for what they read from `disk`, which must last while the host runs.
  virtual void set_slowness(Slowness slowness, const FakeDisk& disk) = 0;
  [[nodiscard]] virtual Effort effort() const = 0;
};

struct EtcdState {
  Registry::Entries entries;
  bool available = true;
  /// The chance that a swap times out. It then lands at once, seconds later or never.
  double timeout_chance = 0;
  /// Raise it when etcd is built anew: requests that were on their way to the old one then never land.
  uint64_t build = 0;
};

class World {
 public:
  static constexpr Nanos start = 1'767'225'600s;

  explicit World(uint64_t seed);
  ~World();

  /// The host lives as long as the world. Boot the same identity again to restart it.
  Host& boot(const Identity& identity);

  /// One direction of the link between two names.
  Link& link(const std::string& from, const std::string& to);
  /// Cuts or heals both directions.
  void set_cut(const std::string& a, const std::string& b, bool cut);
  void heal_all();
  EtcdState& etcd();
  /// Called as each message, or each bare handshake, goes on the wire.
  void watch_wire(std::function<void(const std::string& from, const std::string& to, size_t wire_bytes)> watcher);
  /// From now on `wrapper` is given each host's tasks, and must run them.
  void wrap_tasks(std::function<void(Role, const Task&)> wrapper);

  [[nodiscard]] Nanos now() const;
  /// The name of the host whose task is running. Empty in the test's own steps.
  [[nodiscard]] std::string_view running() const;
  std::mt19937_64& random();
  /// For the test's own steps, which belong to no host.
  void schedule(Nanos delay, Task task);
  void run_for(Nanos duration);
  /// Returns false if `limit` passed first.
  bool run_until(const std::function<bool()>& condition, Nanos limit);

  struct State;

 private:
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::fakes
