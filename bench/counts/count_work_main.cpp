// Plays a scenario into real probes and collectors in simulated time, with no fault, and prints the work that they did
// as JSON (docs/testing.md, "Counted work"). The counts are the same on every machine, however busy it is.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "cluster/collector.h"
#include "emulator/site_feed.h"
#include "fakes/world.h"
#include "probe/probe.h"

namespace sojourn::work {

// Callgrind counts instructions only inside these two, and `check.py` tells them apart by name.
// NOLINTBEGIN(misc-use-internal-linkage)
[[gnu::noinline]] void as_collector(const Task& task, uint64_t& tasks) {
  task();
  ++tasks;
}
[[gnu::noinline]] void as_probe(uint64_t& tasks, const Task& task) {
  task();
  ++tasks;
}
// NOLINTEND(misc-use-internal-linkage)

namespace {

using emulator::Emulation;

constexpr packet::HashSecret secret{1, 2, 3};
constexpr Nanos traffic_begin = fakes::World::start - Emulation::capture_begin;
/// By then the first seconds have had their loss wait, and the work is steady.
constexpr Nanos warm_up = 4s;
constexpr Nanos capture_period = 100ms;
constexpr Nanos patience = 10s;

using Counts = std::map<std::string, uint64_t>;

class CountingRegistry final : public Registry {
 public:
  CountingRegistry(Registry& etcd, Counts& counts) : etcd_(etcd), counts_(counts) {}

  void read(const std::string& prefix, std::function<void(Result<Entries>)> done) override {
    etcd_.read(prefix, counted(std::move(done)));
  }

  void read_keys(std::vector<std::string> keys, std::function<void(Result<Entries>)> done) override {
    etcd_.read_keys(std::move(keys), counted(std::move(done)));
  }

  void swap(std::vector<Swap> swaps, std::function<void(Result<std::vector<bool>>)> done) override {
    ++counts_["etcd writes"];
    for (const Swap& swap : swaps) counts_["etcd keys written"] += swap.writes.size();
    etcd_.swap(std::move(swaps), std::move(done));
  }

 private:
  std::function<void(Result<Entries>)> counted(std::function<void(Result<Entries>)> done) {
    return [this, done = std::move(done)](Result<Entries> entries) {
      ++counts_["etcd reads"];
      if (entries) {
        uint64_t& bytes = counts_["etcd bytes read"];
        for (const auto& [key, value] : *entries) bytes += key.size() + value.size();
      }
      done(std::move(entries));
    };
  }

  Registry& etcd_;
  Counts& counts_;
};

struct CollectorMachine {
  CollectorMachine(fakes::Host& host, const cluster::CollectorSettings& settings, Counts& counts)
      : host(host),
        etcd(host, counts),
        collector(or_throw(cluster::Collector::start(host, disk, host, etcd, settings))) {
    disk.watch_changes([&changes = counts["disk changes"]] { ++changes; });
  }

  fakes::Host& host;
  fakes::FakeDisk disk;
  CountingRegistry etcd;
  std::unique_ptr<cluster::Collector> collector;
};

struct ProbeMachine {
  ProbeMachine(fakes::Host& host, const probe::ProbeSettings& settings)
      : host(host),
        probe(or_throw(probe::Probe::start(host, disk, host, settings, [](const Result<>& end) { or_throw(end); }))) {}

  fakes::Host& host;
  fakes::FakeDisk disk;
  std::unique_ptr<probe::Probe> probe;
};

class Run {
 public:
  explicit Run(const emulator::Scenario& scenario)
      : emulation_(or_throw(Emulation::create(scenario, 1, traffic_begin / 1s))),
        network_(or_throw(emulation_->network())) {
    if (emulation_->traffic_end() <= warm_up)
      throw std::runtime_error(fmt::format("`seconds` must be over {}, which are not counted", warm_up / 1s));
    start_collectors();
    start_probes();
    world_.watch_wire([this](const std::string& from, const std::string& to, size_t bytes) {
      const bool has_probe =
          network_->probe(config::id_of(from)) != nullptr || network_->probe(config::id_of(to)) != nullptr;
      ++counts_[has_probe ? "probe messages" : "peer messages"];
      counts_[has_probe ? "probe bytes" : "peer bytes"] += bytes;
    });
  }

  ~Run() {
    for (const CollectorMachine& machine : collectors_) machine.host.crash(true);
    for (const ProbeMachine& machine : probes_) machine.host.crash(true);
  }

  /// From the end of the warm-up to the end of the traffic.
  Counts count() {
    play_until(warm_up);
    Counts before = totals();
    is_counting_ = true;
    world_.wrap_tasks([this](Role role, const Task& task) { run_as(role, task); });
    play_until(emulation_->traffic_end());
    is_counting_ = false;
    Counts counts = totals();
    for (auto& [name, count] : counts) count -= before[name];
    counts["final path rows"] = final_path_rows();
    return counts;
  }

 private:
  void start_collectors() {
    const emulator::Cluster& size = emulation_->scenario().cluster;
    cluster::CollectorSettings settings{.network = network_};
    for (uint32_t index = 0; index < size.collectors; ++index) {
      const std::string name = fmt::format("c{}", index + 1);
      members_.push_back({name, {name, 7441}});
      if (size.zones > 0) settings.zones[name] = fmt::format("z{}", index % size.zones + 1);
    }
    settings.founders = members_;
    for (const Member& member : members_) {
      settings.self = member;
      collectors_.emplace_back(world_.boot({Role::collector, member.name}), settings, counts_);
    }
  }

  void start_probes() {
    for (const emulator::Site& site : emulation_->sites()) feeds_.emplace_back(emulation_, network_, secret, site.taps);
    for (const emulator::Tap& tap : emulation_->taps()) {
      for (const Member& member : members_) {
        world_.link(tap.name, member.name).delay = world_.link(member.name, tap.name).delay =
            emulation_->sites()[tap.site].report_round_trip / 2;
      }
      probes_.emplace_back(world_.boot({Role::probe, tap.name}),
                           probe::ProbeSettings{network_, tap.name, secret, members_, packet::CaptureKind::interface});
    }
  }

  void run_as(Role role, const Task& task) {
    if (!is_counting_) return task();
    role == Role::collector ? as_collector(task, collector_tasks_) : as_probe(probe_tasks_, task);
  }

  void play_until(Nanos end) {
    while (world_.now() < traffic_begin + end) {
      world_.run_for(capture_period);
      const Nanos time = world_.now() - traffic_begin;
      for (size_t index = 0; index < probes_.size(); ++index) {
        const emulator::Tap& tap = emulation_->taps()[index];
        const ProbeMachine& machine = probes_[index];
        machine.host.set_clock_offset(tap.clock.error_at(time));
        const packet::CaptureBlock block = or_throw(feeds_[tap.site].take(index, time));
        run_as(Role::probe, [&] {
          machine.probe->consume(block, {machine.host.steady_now(), machine.host.wall_now()});
        });
      }
    }
  }

  [[nodiscard]] Counts totals() const {
    Counts counts = counts_;
    for (const emulator::SiteFeed& feed : feeds_) counts["records"] += feed.records();
    for (const CollectorMachine& machine : collectors_) {
      counts["disk bytes read"] += machine.disk.bytes_read();
      counts["disk bytes written"] += machine.disk.bytes_written();
    }
    counts["blocks"] = collectors_.at(0).collector->milestone().value_or(batch::Milestone{}).blocks;
    return counts;
  }

  /// A cluster that has stalled does little work, so this shows that the work was done.
  uint64_t final_path_rows() {
    const results::Query query{
        .start = emulation_->start(), .end = world_.now() / 1s, .state = results::State::final, .limit = UINT32_MAX};
    const auto rows = std::make_shared<std::optional<uint64_t>>();
    collectors_.at(0).collector->query(query, [rows](const results::Answer& answer) { *rows = answer.rows.size(); });
    world_.run_until([&] { return rows->has_value(); }, patience);
    return rows->value_or(0);
  }

  Counts counts_;
  uint64_t& collector_tasks_ = counts_["collector tasks"];
  uint64_t& probe_tasks_ = counts_["probe tasks"];
  fakes::World world_{1};
  emulator::EmulationPtr emulation_;
  config::NetworkPtr network_;
  std::vector<Member> members_;
  std::deque<CollectorMachine> collectors_;
  std::deque<ProbeMachine> probes_;
  std::deque<emulator::SiteFeed> feeds_;
  bool is_counting_ = false;
};

int run(int argc, char** argv) {
  std::string scenario;
  CLI::App app("Counts the work of probes and collectors under an emulated load, in simulated time");
  app.add_option("scenario", scenario, "A scenario file")->required();
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::off);
  std::vector<std::string> fields;
  for (const auto& [name, count] : Run(or_throw(emulator::load_scenario(scenario))).count())
    fields.push_back(fmt::format("  {:?}: {}", name, count));
  fmt::print("{{\n{}\n}}\n", fmt::join(fields, ",\n"));
  return 0;
}

}  // namespace
}  // namespace sojourn::work

int main(int argc, char** argv) {
  try {
    return sojourn::work::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
