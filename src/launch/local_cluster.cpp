#include "launch/local_cluster.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>
#include <map>
#include <ranges>
#include <thread>

#include "api/client.h"
#include "io/folder_disk.h"
#include "launch/child.h"
#include "launch/layout.h"

namespace sojourn::launch {
namespace {

constexpr Nanos usual_start = 10s;
constexpr Nanos longest_start = 120s;

std::string last_line_of(const std::filesystem::path& file) {
  std::ifstream lines(file);
  std::string last;
  for (std::string line; std::getline(lines, line);) last = line;
  return last;
}

Result<> readiness_of(const Process& collector) {
  auto client = api::Client::open({.url = collector.api, .timeout = 2s});
  SOJOURN_TRY(client);
  SOJOURN_TRY(client->get("/healthz"));
  return {};
}

std::string status_of(const Process& collector) {
  auto client = api::Client::open({.url = collector.api, .timeout = 2s});
  return client ? client->get("/api/v1/status").value_or("") : "";
}

bool has_data(const Process& process) { return !std::filesystem::is_empty(process.data_dir); }

}  // namespace

struct LocalCluster::State {
  void start(Process& process) { process.pid = start(process.name, process.command, -1); }

  pid_t start(const std::string& name, const std::vector<std::string>& command, int input) {
    children.erase(name);
    return children.try_emplace(name, command, layout.log_of(name), input).first->second.pid();
  }

  /// True if there were any.
  bool restart_those_that_ask() {
    bool any = false;
    for (Process& member : layout.etcd) {
      std::error_code absent;
      if (children.at(member.name).running() || !remove(restart_request_in(member.data_dir), absent)) continue;
      start(member);
      any = true;
    }
    return any;
  }

  [[nodiscard]] Error failure_of(const std::string& name, std::string_view what) const {
    return {
        fmt::format("{} {}: {} (see {})", name, what, last_line_of(layout.log_of(name)), layout.log_of(name).string())};
  }

  /// Tries `attempt` until it succeeds, and says what holds it up once that has taken long.
  template <typename Attempt>
  Result<> await(const std::string& name, Attempt attempt) {
    const auto began = std::chrono::steady_clock::now();
    for (bool told = false;; std::this_thread::sleep_for(20ms)) {
      const Result<> outcome = attempt();
      if (outcome) return {};
      if (must_stop()) return fail("stopped while waiting for {}", name);
      const auto stopped = std::ranges::find_if(children, [](const auto& child) { return !child.second.running(); });
      if (stopped != children.end()) {
        const std::string stopped_name = stopped->first;
        if (!restart_those_that_ask()) return fail(failure_of(stopped_name, "stopped"));
      }
      const Nanos waited = std::chrono::steady_clock::now() - began;
      if (waited > longest_start) return fail(failure_of(name, "is not ready"));
      if (waited > usual_start && !std::exchange(told, true))
        spdlog::warn("still waiting for {}: {}", name, outcome.error().message);
    }
  }

  Result<> order(const std::string& command) {
    std::vector<std::string> words{program(),   command,         "--config", layout.network_file(),
                                   "--secrets", layout.secrets()};
    for (const Process& collector : layout.collectors)
      words.insert(words.end(), {"--collector", collector.name + "=" + collector.address});
    // Its file is applied in any case.
    if (command == "recover") words.emplace_back("--accept-config");
    const Child child(words, layout.log_of(command), -1);
    for (; child.running(); std::this_thread::sleep_for(20ms)) {
      if (must_stop()) return fail("stopped while waiting for {}", command);
    }
    if (!child.succeeds()) return fail(failure_of(command, "failed"));
    if (command == "recover") spdlog::warn(last_line_of(layout.log_of(command)));
    return {};
  }

  /// Without cluster.json the operator could not give the order that such a cluster waits for.
  Result<> await_ready(const Process& collector) {
    return await(collector.name, [&]() -> Result<> {
      Result<> ready = readiness_of(collector);
      if (ready) return ready;
      const std::string status = status_of(collector);
      const auto says = [&](const std::string& problem) { return status.find(problem) != std::string::npos; };
      // One that was removed is never ready, and runs so that it can be added again.
      if (says('"' + collector.name + " is not a member")) return {};
      if (!says("run `sojourn recover`")) return ready;
      SOJOURN_TRY(order("recover"));
      return readiness_of(collector);
    });
  }

  std::unique_ptr<Disk> lock;
  std::shared_ptr<void> ports;
  Layout layout;
  std::function<bool()> must_stop;
  std::map<std::string, Child> children;
  bool may_be_put_back = false;
  std::chrono::steady_clock::time_point next_look{};
};

Result<std::unique_ptr<LocalCluster>> LocalCluster::start(const std::filesystem::path& network_file,
                                                          const std::filesystem::path& folder,
                                                          std::optional<int> collectors,
                                                          std::function<bool()> must_stop, std::optional<int> zones,
                                                          const std::vector<std::string>& collector_options) {
  const auto network = config::load_network(network_file);
  SOJOURN_TRY(network);
  const std::filesystem::path home = std::filesystem::weakly_canonical(std::filesystem::absolute(folder));
  auto lock = io::open_folder(home);
  SOJOURN_TRY(lock);
  std::filesystem::remove(Layout{home}.cluster_file());
  const auto ports = claim_ports(home / "ports", collectors, zones, must_stop);
  SOJOURN_TRY(ports);
  auto layout = lay_out(**network, home, ports->ports, ports->zones);
  SOJOURN_TRY(layout);
  for (Process& collector : layout->collectors)
    std::ranges::copy(collector_options, std::back_inserter(collector.command));

  std::unique_ptr<LocalCluster> cluster(new LocalCluster(
      std::make_unique<State>(State{std::move(*lock), ports->hold, std::move(*layout), std::move(must_stop)})));
  State& state = *cluster->state_;
  const bool founding = std::ranges::none_of(state.layout.etcd, has_data);
  const bool etcd_lost = founding && std::ranges::any_of(state.layout.collectors, has_data);
  for (Process& member : state.layout.etcd) state.start(member);
  for (Process& collector : state.layout.collectors) state.start(collector);
  if (etcd_lost) {
    spdlog::warn("every etcd member's folder is empty; rebuilding etcd from the collectors");
    SOJOURN_TRY(state.await("recover", [&] { return state.order("recover"); }));
  }
  for (const Process& collector : state.layout.collectors) SOJOURN_TRY(state.await_ready(collector));
  // A founder that is late needs both others to let it in, so until then no member can be spared.
  for (const Process& member : state.layout.etcd) {
    const auto has_started = [&] { return !founding || has_data(member) ? Result<>() : fail("it has not started"); };
    SOJOURN_TRY(state.await(member.name, has_started));
  }
  // The cluster keeps its own copy of the network file, which the file may have moved on from since the last run.
  state.may_be_put_back = !founding || etcd_lost;
  if (state.may_be_put_back) SOJOURN_TRY(state.order("apply"));
  return cluster;
}

LocalCluster::LocalCluster(std::unique_ptr<State> state) : state_(std::move(state)) {}

LocalCluster::~LocalCluster() {
  // Its pids may soon be other processes', and a script would take it for the next run's.
  std::error_code ignored;
  std::filesystem::remove(state_->layout.cluster_file(), ignored);
  for (const auto& [name, child] : state_->children) child.ask_to_stop();
  // An etcd leader that is asked to stop waits seconds for a successor, and all that it acknowledged is on disk.
  for (const Process& member : etcd()) state_->children.at(member.name).signal(SIGKILL);
}

Result<int> LocalCluster::start_probe(const std::string& name, const std::vector<Member>& via) {
  const auto probe = std::ranges::find(state_->layout.probes, name, &Process::name);
  if (probe == state_->layout.probes.end()) return fail("the network has no probe named {}", name);
  std::vector<std::string> command = probe->command;
  if (!via.empty()) command.erase(std::ranges::find(command, "--collector"), command.end());
  for (const Member& member : via) {
    command.insert(command.end(), {"--collector", member.name + "=" + format_endpoint(member.address)});
  }
  command.insert(command.end(), {"--read", "-"});

  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail("cannot make a pipe for {}: {}", name, std::strerror(errno));
  probe->pid = state_->start("probe-" + name, command, ends[0]);
  close(ends[0]);
  return ends[1];
}

Result<> LocalCluster::restart(const std::string& name) {
  for (std::vector<Process>* processes : {&state_->layout.collectors, &state_->layout.etcd}) {
    if (const auto process = std::ranges::find(*processes, name, &Process::name); process != processes->end()) {
      state_->start(*process);
      return publish();
    }
  }
  return fail("the cluster has no collector or etcd member named {}", name);
}

Result<> LocalCluster::restart_those_that_ask() { return state_->restart_those_that_ask() ? publish() : Result<>(); }

Result<> LocalCluster::heed_late_witnesses() {
  State& state = *state_;
  const auto all_run = [&] { return std::ranges::all_of(state.children | std::views::values, &Child::running); };
  const auto now = std::chrono::steady_clock::now();
  if (now < state.next_look || !all_run()) {
    state.may_be_put_back &= all_run();
    return {};
  }
  state.next_look = now + 2s;
  const std::string status = status_of(collectors().front());
  const auto says = [&](std::string_view problem) { return status.find(problem) != std::string::npos; };
  const bool is_needed = (state.may_be_put_back && says("finds etcd rolled back")) || says("to take them over");
  return is_needed ? state.order("recover") : Result<>();
}

Result<> LocalCluster::publish() const { return write_cluster_file(state_->layout); }

const std::vector<Process>& LocalCluster::collectors() const { return state_->layout.collectors; }
const std::vector<Process>& LocalCluster::etcd() const { return state_->layout.etcd; }
const std::vector<Process>& LocalCluster::probes() const { return state_->layout.probes; }
std::filesystem::path LocalCluster::secrets() const { return state_->layout.secrets(); }

}  // namespace sojourn::launch
