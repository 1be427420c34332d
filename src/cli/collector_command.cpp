#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "api/server.h"
#include "cli/named_cluster.h"
#include "cluster/charter/zones.h"
#include "cluster/collector.h"
#include "cluster/schedule/scheduler.h"
#include "cluster/upkeep/disk_upkeep.h"
#include "etcd/etcd_registry.h"
#include "etcd/gateway.h"
#include "etcd/member_watch.h"
#include "io/cores.h"
#include "io/expiry.h"
#include "io/folder_disk.h"
#include "io/process_memory.h"
#include "io/tls_transport.h"
#include "io/watched_disk.h"
#include "probe/uplink/budget.h"

namespace sojourn::cli {
namespace {

constexpr double gibi = 1 << 30;

struct CollectorOptions {
  std::filesystem::path config;
  std::filesystem::path data_dir;
  std::string listen;
  std::string api_address = "127.0.0.1:8441";
  std::vector<std::string> etcd;
  std::vector<std::string> collectors;
  std::vector<std::string> zones;
  std::vector<std::string> trusted_proxies;
  double memory_gib = 1;
  api::Settings api;
};

std::map<std::string, std::string> zones_in(std::span<const std::string> texts, std::span<const Member> founders) {
  std::map<std::string, std::string> zones;
  for (const std::string& text : texts) {
    const std::string name = text.substr(0, text.find('='));
    if (name == text || std::ranges::count(founders, name, &Member::name) == 0)
      throw std::runtime_error(fmt::format("--zone {}: give NAME=ZONE, with the name of a founding collector", text));
    or_throw(cluster::check_zone_name(zones[name] = text.substr(name.size() + 1)));
  }
  return zones;
}

cluster::CollectorSettings settings_of(const CollectorOptions& options) {
  cluster::CollectorSettings settings{{options.api.collector, {}}, {}, or_throw(config::load_network(options.config))};
  or_throw(probe::check_budgets(*settings.network));
  settings.cores = io::core_count();
  settings.memory = {static_cast<size_t>(options.memory_gib * gibi)};
  settings.founders = collectors_in(options.collectors, settings.network);
  if (settings.founders.empty())
    throw std::runtime_error("list the collectors as [[collector]] in the network file, or with --collector");
  settings.zones = zones_in(options.zones, settings.founders);
  const auto own = std::ranges::find(settings.founders, settings.self.name, &Member::name);
  if (options.listen.empty() && own == settings.founders.end()) {
    throw std::runtime_error(
        fmt::format("{} is not among the collectors listed, so it needs --listen", settings.self.name));
  }
  settings.self.address = options.listen.empty() ? own->address : or_throw(parse_endpoint(options.listen));
  return settings;
}

io::SideLoops add_side_loops(io::EventLoop& loop, const config::Network& network, size_t collectors) {
  io::SideLoops sides{&loop.add_loop("handshakes", {.gives_way = true}),
                      &loop.add_loop("probes", {.beat = cluster::input_beat(network)})};
  // With fewer probes to a collector the loop has time for this, and is spared a wake-up for each message.
  constexpr size_t many_probes = 42;
  if (network.probes.size() >= many_probes * collectors) sides.collectors = &loop.add_loop("collectors");
  return sides;
}

/// Looks once a second, until `on_vanished` has been called.
void watch_files(Loop& loop, io::WatchedDisk& disk, const Task& on_vanished) {
  const auto note = [&loop, &disk, on_vanished](const std::optional<std::string>& name) {
    if (!name) return watch_files(loop, disk, on_vanished);
    spdlog::error("{} has vanished from the data folder, so the collector starts afresh and catches up", *name);
    on_vanished();
  };
  loop.schedule(1s, [&loop, &disk, note] {
    loop.compute(
        Pool::disk, [&disk] { return disk.look_for_vanished(); }, note);
  });
}

enum class Ending : uint8_t { asked_to_stop, files_vanished };

Ending serve(CollectorOptions options, cluster::CollectorSettings settings, io::WatchedDisk& disk) {
  const auto gauge = or_throw(io::open_memory_gauge(cluster::memory_ceiling(cluster::Work::queries, settings.memory)));
  api::Settings& api = options.api;
  api.memory = settings.memory;
  api.gauge = settings.gauge = gauge.get();
  api.address = or_throw(parse_endpoint(options.api_address));
  for (const std::string& prefix : options.trusted_proxies)
    api.trusted_proxies.push_back(or_throw(parse_prefix(prefix)));
  std::vector<Endpoint> etcd;
  etcd.reserve(options.etcd.size());
  for (const std::string& member : options.etcd) etcd.push_back(or_throw(parse_endpoint(member)));

  // Input, results, the ledger and housekeeping may each be waiting for the disk, even on a small machine.
  io::EventLoop loop(std::max(std::clamp(settings.cores, 6U, 8U), cluster::matching_threads(settings) + 1));
  const io::SideLoops sides = add_side_loops(loop, *settings.network, settings.founders.size());
  settings.probe_loop = sides.probes;
  const Identity self{Role::collector, api.collector};
  const auto transport = or_throw(io::open_tls_transport(loop, api.secrets, self, sides));
  const auto registry = or_throw(etcd::open_registry(loop, etcd, api.secrets, api.collector));
  const auto collector = or_throw(cluster::Collector::start(loop, disk, *transport, *registry, settings));
  const auto server = or_throw(api::Server::start(loop, *collector, api));
  const io::Credentials for_etcd = io::etcd_client_credentials(api.secrets, api.collector);
  const auto gateway = or_throw(etcd::Gateway::open(loop, etcd, for_etcd));
  const io::ExpiryWatch expiry_watch(
      loop, {io::credentials_of(api.secrets, self), for_etcd},
      [&collector](const io::Expiry& expiry) { collector->note_certificate(expiry.at, expiry.warning); },
      [&gateway](auto done) { gateway->ask_certificates(std::move(done)); });
  etcd::MemberWatch member_watch(loop, etcd, for_etcd, [&collector](std::vector<EtcdMember> members) {
    collector->note_etcd_members(std::move(members));
  });
  spdlog::info("collector {} listens at {}, with its API at {}", api.collector, format_endpoint(settings.self.address),
               options.api_address);
  std::optional<Ending> ending;
  const auto end = [&](Ending why) {
    if (ending != Ending::asked_to_stop) ending = why;
    loop.stop();
  };
  loop.on_shutdown_signal([end] { end(Ending::asked_to_stop); });
  watch_files(loop, disk, [end] { end(Ending::files_vanished); });
  loop.run();
  return ending.value_or(Ending::asked_to_stop);
}

void allow_for_lost_folders(Disk& disk) {
  for (const FileInfo& file : disk.list("").value_or(std::vector<FileInfo>())) {
    if (!file.name.ends_with(io::lost_folder_note)) continue;
    or_throw(cluster::doubt_disk(disk));
    or_throw(disk.remove(file.name));
  }
}

/// What a collector vouches for rests on what it read at its start, so it starts again if files vanish.
void run(const CollectorOptions& options) {
  const cluster::CollectorSettings settings = settings_of(options);
  for (;;) {
    std::unique_ptr<Disk> folder = or_throw(io::open_folder(options.data_dir));
    allow_for_lost_folders(*folder);
    io::WatchedDisk disk(std::move(folder), cluster::holds_saved_data);
    if (serve(options, settings, disk) == Ending::asked_to_stop) return;
    or_throw(cluster::doubt_disk(disk));
  }
}

}  // namespace

void add_collector_command(CLI::App& app) {
  const auto options = std::make_shared<CollectorOptions>();
  CLI::App* command = app.add_subcommand("collector", "Run one collector");
  command->add_option("--config", options->config, "The network file that founds the cluster; `apply` changes it later")
      ->required();
  command->add_option("--name", options->api.collector, "This collector's name")->required();
  command->add_option("--data-dir", options->data_dir, "Its data folder")->required();
  command->add_option("--secrets", options->api.secrets, "The folder of certificates")->required();
  command->add_option("--etcd", options->etcd, "HOST:PORT of each etcd member, the nearest first")->required();
  command->add_option("--collector", options->collectors,
                      "NAME=HOST:PORT of each founding collector [default: the file's]");
  command->add_option("--zone", options->zones, "NAME=ZONE of each founding collector [default: the file's]");
  command->add_option("--listen", options->listen,
                      "HOST:PORT for probes, peers and administrators [default: its listed address]");
  command->add_option("--memory-gib", options->memory_gib, "The memory that it keeps within")
      ->check(CLI::Range(MemoryBudget::least_bytes / gibi, 4096.0))
      ->capture_default_str();
  command->add_option("--api", options->api_address, "HOST:PORT of the HTTP API and the console")
      ->capture_default_str();
  command->add_option("--api-token-file", options->api.token_file, "Readers must show this token, over TLS");
  command->add_option("--api-trusted-proxy", options->trusted_proxies, "The prefix of a proxy that signs readers in");
  command->add_option("--api-certificate", options->api.certificate,
                      "A PEM certificate for the API, in place of the collector's");
  command->add_option("--api-key", options->api.key, "Its PEM key");
  command->callback([options] { run(*options); });
}

}  // namespace sojourn::cli
