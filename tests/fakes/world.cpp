#include "fakes/world_state.h"

namespace sojourn::fakes {

void World::State::schedule(FakeHost* host, Nanos delay, Task task) {
  events.emplace(now + std::max(delay, 0ns), Event{host, std::move(task)});
}

bool World::State::step(Nanos deadline) {
  if (events.empty() || events.begin()->first > deadline) {
    now = deadline;
    return false;
  }
  auto node = events.extract(events.begin());
  now = node.key();
  const FakeHost* host = node.mapped().host;
  if (host != nullptr && !host->alive) return true;
  if (host != nullptr && host->paused_until > now) {
    node.key() = host->paused_until;
    events.insert(std::move(node));
    return true;
  }
  running = host;
  node.mapped().task();
  running = nullptr;
  return true;
}

Nanos World::State::transit_time(const std::string& from, const std::string& to) {
  const Link& link = links[{from, to}];
  return link.delay + up_to(link.jitter);
}

Nanos FakeHost::steady_now() const { return world.now - World::start + 1h; }
Nanos FakeHost::wall_now() const { return world.now + clock_offset; }
uint64_t FakeHost::random() { return world.random(); }
void FakeHost::schedule(Nanos delay, Task task) { world.schedule(this, delay, std::move(task)); }

void FakeHost::offload(Pool pool, Task work, Task done) {
  const Nanos half = pool_delays.at(static_cast<size_t>(pool)) / 2;
  schedule(world.up_to(half), [this, half, work = std::move(work), done = std::move(done)]() mutable {
    work();
    schedule(world.up_to(half), std::move(done));
  });
}

void FakeHost::crash(bool power_loss) {
  alive = false;
  lost_power = power_loss;
  on_accept = nullptr;
}

void FakeHost::pause(Nanos duration) { paused_until = std::max(paused_until, world.now + duration); }

World::World(uint64_t seed) : state_(std::make_unique<State>()) { state_->random.seed(seed); }

World::~World() {
  for (const auto& host : state_->hosts) host->crash(true);
  // A task may own a connection, whose end schedules another task.
  while (!state_->events.empty()) std::exchange(state_->events, {}).clear();
}

Host& World::boot(const Identity& identity) {
  FakeHost& host = *state_->hosts.emplace_back(std::make_unique<FakeHost>(*state_, identity));
  state_->latest_hosts[identity.name] = &host;
  return host;
}

Link& World::link(const std::string& from, const std::string& to) { return state_->links[{from, to}]; }

void World::set_cut(const std::string& a, const std::string& b, bool cut) { link(a, b).cut = link(b, a).cut = cut; }

void World::heal_all() {
  for (auto& [ends, link] : state_->links) link.cut = false;
}

EtcdState& World::etcd() { return state_->etcd; }

void World::watch_wire(std::function<void(const std::string&, const std::string&, size_t)> watcher) {
  state_->wire_watcher = std::move(watcher);
}

Nanos World::now() const { return state_->now; }
std::string_view World::running() const {
  return state_->running != nullptr ? state_->running->identity.name : std::string_view();
}
std::mt19937_64& World::random() { return state_->random; }
void World::schedule(Nanos delay, Task task) { state_->schedule(nullptr, delay, std::move(task)); }

void World::run_for(Nanos duration) {
  run_until([] { return false; }, duration);
}

bool World::run_until(const std::function<bool()>& condition, Nanos limit) {
  const Nanos deadline = state_->now + limit;
  while (!condition()) {
    if (!state_->step(deadline)) return false;
  }
  return true;
}

}  // namespace sojourn::fakes
