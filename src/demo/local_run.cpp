#include "demo/local_run.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <boost/json.hpp>
#include <csignal>
#include <cstring>
#include <fstream>

#include "demo/clock_files.h"
#include "demo/real_time.h"
#include "io/secrets.h"
#include "launch/layout.h"

namespace sojourn::demo {
namespace {

using emulator::Emulation;

constexpr uint32_t most_collectors = 48;
constexpr Nanos step = 100ms;
/// How long a probe that is behind at the end gets to read the rest of its capture.
constexpr Nanos slow_probe_patience = 30s;
constexpr Nanos starting_patience = 120s;

/// A thousand probes take a while to start and connect, which is no part of the load.
Result<> await_probes(const Apis& apis, size_t count) {
  ClusterClient client(apis, 0, 10s);
  size_t connected = 0;
  for (const Nanos deadline = wall_now() + starting_patience; wall_now() < deadline;
       std::this_thread::sleep_for(step)) {
    if (abandoned()) return fail("interrupted");
    const Result<std::string> text = client.get(api::Target("/api/v1/status"));
    if (!text) continue;
    const boost::json::value status = boost::json::parse(*text);
    connected = std::ranges::count_if(status.at("probes").as_array(),
                                      [](const auto& probe) { return !probe.at("collector").is_null(); });
    if (connected >= count) return {};
  }
  return fail("only {} of {} probes reached a collector in {} s", connected, count, starting_patience / 1s);
}

}  // namespace

void raise_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // The kernel stops a thread for tens of milliseconds to enlarge the table of descriptors. In the relay that would
  // read as a burst of reports, so it is enlarged now.
  constexpr rlim_t ample = 1 << 14;
  if (const int high = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(std::min(limit.rlim_cur, ample) - 1));
      high >= 0)
    close(high);
}

Result<std::unique_ptr<LocalRun>> LocalRun::start(const RunSettings& settings) {
  const std::filesystem::path& folder = settings.folder;
  const uint32_t collectors = settings.scenario.cluster.collectors;
  if (collectors == 0 || collectors > most_collectors) return fail("there must be 1 to {} collectors", most_collectors);
  const auto emulation = Emulation::create(settings.scenario, settings.seed);
  SOJOURN_TRY(emulation);
  for (const emulator::KillRule& rule : settings.scenario.kill) {
    if (rule.collector < 1 || rule.collector > collectors)
      return fail("there is no collector {} to kill", rule.collector);
  }
  const Result<ProbeKinds> kinds = choose_players(**emulation, settings.recording);
  SOJOURN_TRY(kinds);
  raise_file_limit();
  std::string home =
      folder.empty() ? std::filesystem::temp_directory_path() / "sojourn-XXXXXX" : std::filesystem::absolute(folder);
  if (folder.empty() && mkdtemp(home.data()) == nullptr) return fail("cannot make {}: {}", home, std::strerror(errno));

  std::unique_ptr<LocalRun> run(new LocalRun());
  run->emulation_ = *emulation;
  run->folder_ = home;
  run->log_ = spdlog::default_logger();
  run->killed_.resize(collectors);
  SOJOURN_TRY(run->launch(settings.recording, *kinds));
  run->temporary_ = folder.empty();
  return run;
}

Result<> LocalRun::launch(const RecordingSettings& recording, const ProbeKinds& kinds) {
  const auto network = emulation_->network(folder_);
  SOJOURN_TRY(network);
  std::filesystem::create_directories(folder_);
  const bool emulated_before = std::filesystem::exists(folder_ / "emulated.toml");
  for (const char* name : {"network.toml", "data", "secrets"}) {
    if (emulated_before || !std::filesystem::exists(folder_ / name)) continue;
    return fail("{} may be a real cluster's, and emulated rows would be mixed into it; give --dir an empty folder",
                (folder_ / name).string());
  }
  std::ofstream(folder_ / "emulated.toml") << (*network)->text;
  const emulator::Cluster& size = emulation_->scenario().cluster;
  auto cluster = launch::LocalCluster::start(folder_ / "emulated.toml", folder_, size.collectors, abandoned,
                                             size.zones > 0 ? std::optional<int>(size.zones) : std::nullopt,
                                             {"--memory-gib", fmt::to_string(size.memory_gib)});
  SOJOURN_TRY(cluster);
  cluster_ = std::move(*cluster);
  if (!kinds.played.empty()) SOJOURN_TRY(share_hash_secret(recording, cluster_->secrets()));
  const auto secret = io::load_hash_secret(cluster_->secrets());
  SOJOURN_TRY(secret);
  std::optional<Recordings> recordings;
  if (!kinds.played.empty()) {
    auto found = Recordings::find(*emulation_, recording, *secret);
    const auto outcome = found.and_then([&](const Recordings& own) { return own.complete(kinds.played); });
    SOJOURN_TRY(outcome);
    fmt::print("{}", *outcome);
    recordings = std::move(*found);
  }

  std::vector<Member> members;
  for (const launch::Process& collector : cluster_->collectors())
    members.push_back({collector.name, *parse_endpoint(collector.address)});
  std::map<size_t, int> pipes;
  relay_ = std::make_unique<Relay>(emulation_, members);
  for (const size_t tap : kinds.real) {
    const Result<int> pipe = cluster_->start_probe(emulation_->taps()[tap].name, relay_->collectors_for(tap));
    SOJOURN_TRY(pipe);
    pipes[tap] = *pipe;
  }
  if (recordings) SOJOURN_TRY(start_players(*recordings, kinds.played, *network));
  SOJOURN_TRY(await_probes(apis(), emulation_->taps().size()));
  SOJOURN_TRY(cluster_->publish());
  emulation_->start_at((wall_now() - Emulation::capture_begin + 1200ms) / 1s);
  feeder_ = std::make_unique<Feeder>(emulation_, *network, *secret, pipes);
  if (players_) players_->play(emulation_->start());
  return {};
}

Result<> LocalRun::start_players(const Recordings& recordings, const std::vector<size_t>& taps,
                                 const config::NetworkPtr& network) {
  const launch::Layout layout{folder_};
  auto players =
      Players::start(*emulation_, recordings,
                     {.taps = taps,
                      .network = network,
                      .secrets = cluster_->secrets(),
                      .log = layout.log_of("players"),
                      .data_folder = [&](size_t tap) { return layout.data_of("probe", emulation_->taps()[tap].name); },
                      .collectors = [&](size_t tap) { return relay_->collectors_for(tap); }});
  SOJOURN_TRY(players);
  players_ = std::move(*players);
  return {};
}

LocalRun::~LocalRun() {
  feeder_.reset();
  players_.reset();
  cluster_.reset();
  std::error_code ignored;
  if (temporary_) std::filesystem::remove_all(folder_, ignored);
}

Result<FeedFigures> LocalRun::play(const std::function<void()>& on_step) {
  for (; !feeder_->done() || played().playing > 0; std::this_thread::sleep_for(step)) {
    const Nanos time = time_into(*emulation_);
    if (abandoned()) return fail("interrupted");
    if (time > emulation_->capture_end() + slow_probe_patience) break;
    if (interrupted() && time + 2 * step < emulation_->traffic_end()) {
      log_->info("ending the traffic and waiting for its last rows; interrupt again to quit");
      emulation_->end_traffic_by(time + 2 * step);
    }
    refresh_clock_files(*emulation_, folder_);
    SOJOURN_TRY(apply_faults(time));
    on_step();
  }
  return feeder_->stop();
}

Result<> LocalRun::apply_faults(Nanos time) {
  const emulator::Scenario& scenario = emulation_->scenario();
  for (size_t tap = 0; tap < emulation_->taps().size() && !scenario.cut.empty(); ++tap) {
    const auto cuts = [&](const emulator::CutRule& rule) {
      return rule.covers(time) && emulator::name_matches(rule.probe, emulation_->taps()[tap].name);
    };
    relay_->set_cut(tap, time < emulation_->traffic_end() && std::ranges::any_of(scenario.cut, cuts));
  }
  for (size_t index = 0; index < killed_.size(); ++index) {
    const auto kills = [&](const emulator::KillRule& rule) { return rule.collector == index + 1 && rule.covers(time); };
    const bool dead = std::ranges::any_of(scenario.kill, kills);
    if (dead == killed_[index]) continue;
    killed_[index] = dead;
    std::vector<const launch::Process*> victims{&cluster_->collectors()[index]};
    if (index < cluster_->etcd().size()) victims.push_back(&cluster_->etcd()[index]);
    for (const launch::Process* victim : victims) {
      log_->info("{} {}", dead ? "killing" : "restarting", victim->name);
      if (dead) kill(*victim->pid, SIGKILL);
      if (!dead) SOJOURN_TRY(cluster_->restart(victim->name));
    }
  }
  return {};
}

Apis LocalRun::apis() const {
  Apis apis;
  for (const launch::Process& collector : cluster_->collectors()) apis.push_back({.url = collector.api});
  return apis;
}

}  // namespace sojourn::demo
