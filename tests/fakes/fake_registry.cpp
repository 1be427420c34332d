// etcd as one table that requests and replies reach over the world's links.
#include <algorithm>

#include "fakes/world_state.h"

namespace sojourn::fakes {
namespace {

constexpr Nanos request_timeout = 1s;

std::vector<bool> apply_swaps(Registry::Entries& entries, const std::vector<Swap>& swaps) {
  const auto holds = [&](const auto& expected) {
    const auto found = entries.find(expected.first);
    return found == entries.end() ? !expected.second : expected.second == found->second;
  };
  std::vector<bool> took_effect;
  took_effect.reserve(swaps.size());
  for (const Swap& swap : swaps) took_effect.push_back(std::ranges::all_of(swap.expected, holds));
  for (size_t i = 0; i < swaps.size(); ++i) {
    if (!took_effect[i]) continue;
    for (const auto& [key, value] : swaps[i].writes) {
      if (value) {
        entries[key] = *value;
      } else {
        entries.erase(key);
      }
    }
  }
  return took_effect;
}

/// Runs `serve` at etcd after `extra_delay`, and answers with its result or with a time-out, whichever comes first.
template <typename T>
void call(FakeHost& host, Nanos extra_delay, std::function<T()> serve, std::function<void(Result<T>)> done) {
  World::State& world = host.world;
  const std::string& name = host.identity.name;
  const auto answer = [waiting = std::make_shared<decltype(done)>(std::move(done))](Result<T> result) {
    if (*waiting) std::exchange(*waiting, nullptr)(std::move(result));
  };
  host.schedule(request_timeout, [answer] { answer(fail("etcd did not answer in time")); });
  world.schedule(nullptr, world.transit_time(name, etcd_name) + extra_delay,
                 [&world, &host, &name, serve, answer, build = world.etcd.build] {
                   if (!world.etcd.available || world.etcd.build != build || world.links[{name, etcd_name}].cut) return;
                   T value = serve();
                   if (world.links[{etcd_name, name}].cut) return;
                   host.schedule(world.transit_time(etcd_name, name),
                                 [answer, value = std::move(value)] { answer(value); });
                 });
}

}  // namespace

void FakeHost::read(const std::string& prefix, std::function<void(Result<Entries>)> done) {
  const auto serve = [&entries = world.etcd.entries, prefix] {
    Entries found;
    for (auto entry = entries.lower_bound(prefix); entry != entries.end() && entry->first.starts_with(prefix);
         ++entry) {
      found.insert(*entry);
    }
    return found;
  };
  call<Entries>(*this, 0ns, serve, std::move(done));
}

void FakeHost::read_keys(std::vector<std::string> keys, std::function<void(Result<Entries>)> done) {
  const auto serve = [&entries = world.etcd.entries, keys = std::move(keys)] {
    Entries found;
    for (const std::string& key : keys) {
      if (const auto entry = entries.find(key); entry != entries.end()) found.insert(*entry);
    }
    return found;
  };
  call<Entries>(*this, 0ns, serve, std::move(done));
}

void FakeHost::swap(std::vector<Swap> swaps, std::function<void(Result<std::vector<bool>>)> done) {
  const auto serve = [&entries = world.etcd.entries, swaps = std::move(swaps)] { return apply_swaps(entries, swaps); };
  if (!std::bernoulli_distribution(world.etcd.timeout_chance)(world.random)) {
    return call<std::vector<bool>>(*this, 0ns, serve, std::move(done));
  }
  schedule(request_timeout, [done = std::move(done)] { done(fail("etcd did not answer in time")); });
  const uint64_t fate = random() % 3;
  if (fate == 0) return;
  call<std::vector<bool>>(*this, fate == 1 ? 0ns : world.up_to(8s), serve, [](const auto&) {});
}

}  // namespace sojourn::fakes
