#include "launch/local_cluster.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>
#include <map>
#include <thread>

#include "api/client.h"
#include "io/folder_disk.h"
#include "launch/child.h"
#include "launch/layout.h"

namespace sojourn::launch {
namespace {

constexpr Nanos longest_start = 120s;

std::string last_line_of(const std::filesystem::path& file) {
  std::ifstream lines(file);
  std::string last;
  for (std::string line; std::getline(lines, line);) last = line;
  return last;
}

bool is_ready(const Process& collector) {
  auto client = api::Client::open({.url = collector.api, .timeout = 2s});
  return client && client->get("/healthz");
}

}  // namespace

struct LocalCluster::State {
  void start(Process& process) { process.pid = start(process.name, process.command, -1); }

  pid_t start(const std::string& name, const std::vector<std::string>& command, int input) {
    children.erase(name);
    return children.try_emplace(name, command, layout.log_of(name), input).first->second.pid();
  }

  [[nodiscard]] Error failure_of(const std::string& name, std::string_view what) const {
    return {
        fmt::format("{} {}: {} (see {})", name, what, last_line_of(layout.log_of(name)), layout.log_of(name).string())};
  }

  Result<> await_collectors() {
    const auto deadline = std::chrono::steady_clock::now() + longest_start;
    for (const Process& collector : layout.collectors) {
      while (!is_ready(collector)) {
        for (const auto& [name, child] : children) {
          if (!child.running()) return fail(failure_of(name, "stopped"));
        }
        if (std::chrono::steady_clock::now() > deadline) return fail(failure_of(collector.name, "is not ready"));
        std::this_thread::sleep_for(20ms);
      }
    }
    return {};
  }

  /// The cluster keeps its own copy of the network file, which the file may have moved on from since the last run.
  Result<> apply_network() {
    const Process& collector = layout.collectors.front();
    const Child apply({program(), "apply", "--config", layout.network_file(), "--secrets", layout.secrets(),
                       "--collector", collector.name + "=" + collector.address},
                      layout.log_of("apply"), -1);
    if (!apply.succeeds()) return fail(failure_of("apply", "failed"));
    return {};
  }

  std::unique_ptr<Disk> lock;
  Layout layout;
  std::map<std::string, Child> children;
};

Result<std::unique_ptr<LocalCluster>> LocalCluster::start(const std::filesystem::path& network_file,
                                                          const std::filesystem::path& folder, int collectors) {
  const auto network = config::load_network(network_file);
  SOJOURN_TRY(network);
  const std::filesystem::path home = std::filesystem::weakly_canonical(std::filesystem::absolute(folder));
  auto lock = io::open_folder(home);
  SOJOURN_TRY(lock);
  const bool resuming = std::filesystem::exists(home / "ports");
  const auto ports = claim_ports(home / "ports", collectors);
  SOJOURN_TRY(ports);
  std::filesystem::remove(Layout{home}.cluster_file());
  auto layout = lay_out(**network, home, *ports);
  SOJOURN_TRY(layout);

  std::unique_ptr<LocalCluster> cluster(
      new LocalCluster(std::make_unique<State>(State{std::move(*lock), std::move(*layout)})));
  State& state = *cluster->state_;
  for (Process& member : state.layout.etcd) state.start(member);
  for (Process& collector : state.layout.collectors) state.start(collector);
  SOJOURN_TRY(state.await_collectors());
  if (resuming) SOJOURN_TRY(state.apply_network());
  return cluster;
}

LocalCluster::LocalCluster(std::unique_ptr<State> state) : state_(std::move(state)) {}

LocalCluster::~LocalCluster() {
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

Result<> LocalCluster::publish() const { return write_cluster_file(state_->layout); }

const std::vector<Process>& LocalCluster::collectors() const { return state_->layout.collectors; }
const std::vector<Process>& LocalCluster::etcd() const { return state_->layout.etcd; }
const std::vector<Process>& LocalCluster::probes() const { return state_->layout.probes; }
std::filesystem::path LocalCluster::secrets() const { return state_->layout.secrets(); }

}  // namespace sojourn::launch
