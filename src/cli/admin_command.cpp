// The commands that change a running cluster. They differ only in the order that they give.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "cli/administrator.h"
#include "launch/layout.h"
#include "probe/uplink/budget.h"

namespace sojourn::cli {
namespace {

namespace order = cluster::order;

constexpr Nanos patience = 15s;

struct AdminOptions {
  Administrator administrator;
  std::vector<std::string> probes;
  std::string added;
  std::string removed;
  std::string zone;
  std::vector<std::string> without;
  bool without_one = false;
  bool accepts_config = false;
  bool leaves_probes = false;
};

void give(const AdminOptions& options, const cluster::Order& order) {
  const Administrator& administrator = options.administrator;
  std::vector<Member> members = administrator.members();
  // One that is leaving does not see its own removal through, and may be the only one that was named.
  if (const auto* change = std::get_if<order::ChangeMembers>(&order);
      change != nullptr && change->add && change->remove)
    members.push_back(*change->add);
  fmt::print("{}\n", or_throw(administrator.give(members, order, patience)));
}

void apply(const AdminOptions& options) {
  const config::NetworkPtr network = or_throw(config::load_network(options.administrator.config));
  or_throw(probe::check_budgets(*network));
  give(options, order::Apply{options.administrator.config.string(), network->text});
}

void retire(const AdminOptions& options) {
  for (const std::string& probe : options.probes) give(options, order::Retire{probe});
}

void change_members(const AdminOptions& options) {
  order::ChangeMembers change{.zone = options.zone};
  if (!options.added.empty()) change.add = or_throw(parse_member(options.added));
  if (!options.removed.empty()) change.remove = options.removed;
  give(options, change);
}

void raise_level(const AdminOptions& options) { give(options, order::RaiseLevel{options.leaves_probes}); }

void recover(const AdminOptions& options) {
  const Administrator& administrator = options.administrator;
  order::Recover order{
      .without_one = options.without_one, .accepts_network = options.accepts_config, .without = options.without};
  if (!administrator.config.empty() || !administrator.dir.empty()) {
    const auto network = config::load_network(
        administrator.config.empty() ? launch::Layout{administrator.dir}.network_file() : administrator.config);
    const Result<> sound = network.and_then([](const auto& loaded) { return probe::check_budgets(*loaded); });
    // It is seldom needed, and must not stand in the way otherwise.
    sound ? void(order.network = (*network)->text) : spdlog::warn(sound.error().message);
  }
  give(options, order);
}

}  // namespace

void add_admin_command(CLI::App& app) {
  const auto options = std::make_shared<AdminOptions>();
  const auto add = [&](const std::string& name, const std::string& description, void (*run)(const AdminOptions&)) {
    CLI::App* command = app.add_subcommand(name, description);
    options->administrator.add_options(*command);
    command->callback([options, run] { run(*options); });
    return command;
  };
  add("apply", "Put a new version of the network file in force", apply)->get_option("--config")->required();
  add("retire", "Stop waiting for a dead probe, until it is next heard", retire)
      ->add_option("PROBE", options->probes, "Its name")
      ->required();
  CLI::App* addition = add("add-collector", "Add a collector, or change its address or zone", change_members);
  addition->add_option("NEW", options->added, "NAME=HOST:PORT")->required();
  addition->add_option("--zone", options->zone, "Its zone [default: as it is, or as in the cluster's network file]");
  add("remove-collector", "Move a collector's shards to the others, and take it out", change_members)
      ->add_option("OLD", options->removed, "Its name")
      ->required();
  CLI::App* replace =
      add("replace-collector", "Put a new collector in the place of another, alive or dead", change_members);
  replace->add_option("OLD", options->removed, "The name of the one that goes")->required();
  replace->add_option("NEW", options->added, "NAME=HOST:PORT of the one that comes")->required();
  replace->add_option("--zone", options->zone, "NEW's zone [default: as in the cluster's network file, or else OLD's]");
  add("raise-level", "End an upgrade: use the new release's formats and rules, with no way back", raise_level)
      ->add_flag("--leave-probes", options->leaves_probes,
                 "Go ahead though some probes are not upgraded, or not heard");
  CLI::App* recovery = add(
      "recover", "Resume after a loss: rebuild etcd, and name and write off results that no collector holds", recover);
  recovery->add_flag("--without-one", options->without_one, "Go ahead though one collector is gone for good");
  recovery->add_option("--without", options->without, "The same for several collectors, by name");
  recovery->add_flag("--accept-config", options->accepts_config,
                     "Go ahead though the probes follow a network file with other sites, prefixes, probes or carriers");
}

}  // namespace sojourn::cli
