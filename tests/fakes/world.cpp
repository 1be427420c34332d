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
  FakeHost* host = node.mapped().host;
  if (host != nullptr && !host->alive) return true;
  if (host != nullptr && host->paused_until > now) {
    node.key() = host->paused_until;
    events.insert(std::move(node));
    return true;
  }
  host != nullptr ? host->take(std::move(node.mapped().task)) : node.mapped().task();
  return true;
}

Nanos World::State::transit_time(const std::string& from, const std::string& to) {
  const Link& link = links[{from, to}];
  return link.delay + up_to(link.jitter);
}

World::World(uint64_t seed) : state_(std::make_unique<State>()) { state_->random.seed(seed); }

World::~World() {
  for (const auto& host : state_->hosts) host->crash(true);
  for (const auto& host : state_->hosts) host->abandon_work();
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

void World::wrap_tasks(std::function<void(Role, const Task&)> wrapper) { state_->task_wrapper = std::move(wrapper); }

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
