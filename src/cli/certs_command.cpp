#include <CLI/CLI.hpp>
#include <algorithm>

#include "cli/named_cluster.h"
#include "io/issued_keys.h"

namespace sojourn::cli {
namespace {

namespace fs = std::filesystem;

const Identity administrator{Role::admin, "admin"};

struct CertsOptions {
  std::string config;
  fs::path secrets;
  fs::path bundles;
  std::vector<std::string> collectors;
  std::vector<std::string> etcd;
  int days = io::usual_certificate_lifetime.count();
};

/// Everyone who needs a certificate, and the hosts that it must name.
io::Holders holders_in(const CertsOptions& options) {
  const config::NetworkPtr network = or_throw(config::load_network(options.config));
  io::Holders holders{{administrator, {}}};
  const auto add_server = [&](Role role, const Member& member) {
    std::vector<std::string>& hosts = holders[{role, member.name}];
    for (const std::string& host : {member.address.host, std::string("localhost"), std::string("127.0.0.1")}) {
      if (std::ranges::find(hosts, host) == hosts.end()) hosts.push_back(host);
    }
  };
  for (const config::Probe& probe : network->probes) holders[{Role::probe, probe.name}];
  for (const config::Collector& collector : network->collectors) add_server(Role::collector, collector.member);
  for (const Member& member : members_in(options.collectors)) add_server(Role::collector, member);
  for (const Member& member : members_in(options.etcd)) add_server(Role::etcd, member);
  // A probe that has left the file must still lose a key that was deleted.
  std::error_code absent;
  for (const fs::path& file : fs::directory_iterator(options.secrets / io::name_of(Role::probe), absent)) {
    const Identity probe{Role::probe, file.stem()};
    if (file.extension() == ".pem" && !exists(io::credentials_of(options.secrets, probe).key)) holders[probe];
  }
  // A renewal that left these out would end the warnings of expiry, and etcd would still stop on the old date.
  io::Holders earlier = or_throw(io::servers_in(options.secrets));
  holders.merge(earlier);
  // The file has one address for each collector, and readers may reach it by others.
  for (const Member& member : members_in(options.collectors)) earlier.erase({Role::collector, member.name});
  for (const auto& [server, hosts] : earlier) {
    if (server.role != Role::collector) continue;
    for (const std::string& host : hosts) add_server(server.role, {server.name, {host}});
  }
  return holders;
}

fs::path bundle_of(const CertsOptions& options, const Identity& holder) {
  return options.bundles / fmt::format("{}-{}", io::name_of(holder.role), holder.name);
}

void write_bundle(const CertsOptions& options, const Identity& holder) {
  const fs::path bundle = bundle_of(options, holder);
  fs::create_directories(bundle);
  fs::permissions(bundle, fs::perms::owner_all);
  for (const fs::path& file : io::files_needed_by(options.secrets, holder)) {
    const fs::path copy = bundle / fs::relative(file, options.secrets);
    fs::create_directories(copy.parent_path());
    fs::copy_file(file, copy, fs::copy_options::overwrite_existing);
  }
}

void run(const CertsOptions& options) {
  const auto holders = holders_in(options);
  const bool founding = !exists(io::credentials_of(options.secrets, administrator).authority);
  if (founding && !options.bundles.empty() && exists(bundle_of(options, administrator))) {
    throw std::runtime_error(
        fmt::format("{} has no authority, and a new one would not work with the bundles in {}; give the --secrets that "
                    "issued them, or new --bundles",
                    options.secrets.string(), options.bundles.string()));
  }
  or_throw(io::create_secrets(options.secrets));
  if (founding) fmt::print("Made a new authority. Its certificates work with none that were issued before.\n");
  if (or_throw(io::shut_replaced_keys_out_of_etcd(options.secrets, holders))) {
    fmt::print(
        "Replaced etcd's authority, which shuts the old keys out of etcd. Every collector and etcd member needs its "
        "new bundle now, and each member restarts once it has it.\n");
  }
  std::map<Role, int> issued;
  for (const auto& [holder, hosts] : holders) {
    const io::Credentials files = io::credentials_of(options.secrets, holder);
    if (exists(files.certificate) && !exists(files.key) && holder.role != Role::etcd) {
      fmt::print("Replaced the key of {} {}. Each collector shuts out the old one once it has its new bundle.\n",
                 io::name_of(holder.role), holder.name);
    }
    or_throw(io::issue_certificate(options.secrets, holder, hosts, std::chrono::days(options.days)));
    ++issued[holder.role];
  }
  // Only now is the list of keys complete.
  for (const auto& [holder, hosts] : holders) {
    if (!options.bundles.empty()) write_bundle(options, holder);
  }
  fmt::print(
      "Issued certificates for {} days in {}: {} probes, {} collectors, {} etcd members and the administrator.\n",
      options.days, options.secrets.string(), issued[Role::probe], issued[Role::collector], issued[Role::etcd]);
  if (options.bundles.empty()) {
    fmt::print("That folder can issue more, so keep it off the servers: --bundles writes what each one needs.\n");
  } else {
    fmt::print("Copy each folder in {} to its machine, as that machine's --secrets.\n", options.bundles.string());
  }
}

}  // namespace

void add_certs_command(CLI::App& app) {
  const auto options = std::make_shared<CertsOptions>();
  CLI::App* command = app.add_subcommand("certs", "Issue or renew the keys and certificates of a deployment");
  command->add_option("--config", options->config, "The network file, for its probes and collectors")->required();
  command->add_option("--secrets", options->secrets, "The folder of the authorities; made if absent")->required();
  command->add_option("--collector", options->collectors, "NAME=HOST:PORT of a collector that the file lacks");
  command->add_option("--etcd", options->etcd, "NAME=HOST:PORT of each etcd member that is new or has moved");
  command->add_option("--bundles", options->bundles,
                      "Also write here one folder for each machine, with only its files");
  command->add_option("--days", options->days, "How long the certificates last")
      ->check(CLI::Range(1, 3650))
      ->capture_default_str();
  command->callback([options] { run(*options); });
}

}  // namespace sojourn::cli
