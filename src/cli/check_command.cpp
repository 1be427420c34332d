#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "cli/crossings.h"
#include "cluster/charter/zones.h"
#include "config/default_route.h"
#include "config/network.h"
#include "packet/unmeasured.h"
#include "probe/plan.h"

namespace sojourn::cli {
namespace {

void note_thin_budgets(const config::Network& network) {
  std::vector<std::string_view> thin;
  for (const probe::LinkPlan& plan : probe::plan_links(network, {})) {
    if (network.sites.size() > 1 && plan.records_per_second < plan.directions) thin.emplace_back(plan.site->name);
  }
  if (thin.empty()) return;
  fmt::print(
      "note: if every site talks to every other, or to those in its talks_to, 1% of link_mbps holds under one sample a "
      "second for each path, at any rate, at: {}\n",
      fmt::join(thin, ", "));
}

void check(const std::string& file) {
  const config::NetworkPtr network = or_throw(config::load_network(file));
  or_throw(probe::check_budgets(*network));
  fmt::print("{} is valid: {} sites, {} probes, {} watches, {}, loss wait {} ms\n", file, network->sites.size(),
             network->probes.size(), network->watches.size(),
             network->is_auto ? "automatic rates" : fmt::format("1 in {} sampled", network->one_in),
             network->loss_wait / 1ms);
  for (const config::Site& site : network->sites) {
    if (site.probes.empty())
      fmt::print("note: site \"{}\" has no probe, so no path to or from it is measured\n", site.name);
  }
  for (const config::Site& site : network->sites) {
    if (std::ranges::none_of(site.prefixes, config::is_default_route)) continue;
    fmt::print(
        "note: site \"{}\" lists a default route, but senders may reach the internet without it, so a packet that only "
        "that route covers is lost only amid arrivals of its flow; list the prefixes whose outages matter\n",
        site.name);
  }
  std::vector<std::string_view> assumed;
  for (const config::Site& site : network->sites) {
    if (site.link_assumed && !site.probes.empty()) assumed.emplace_back(site.name);
  }
  if (!assumed.empty()) {
    fmt::print("note: with no link_mbps, probes sample less to keep their reports within 1% of {:g} Mb/s at: {}\n",
               config::Site().link_mbps, fmt::join(assumed, ", "));
  }
  if (network->is_auto) note_thin_budgets(*network);
  print_crossing_notes(*network);
  for (const std::string& flaw : cluster::layout_flaws(*network)) fmt::print("note: {}\n", flaw);
  for (const config::Maintenance& window : network->maintenance) {
    if (!window.carrier.empty() && std::ranges::count(network->probes, window.carrier, &config::Probe::carrier) == 0)
      fmt::print("note: a maintenance window names the carrier \"{}\", which no probe has now\n", window.carrier);
    if (!window.site.empty() && network->site(config::id_of(window.site)) == nullptr)
      fmt::print("note: a maintenance window names the site \"{}\", which the file does not have now\n", window.site);
  }
  for (const Prefix& group : packet::multicast_in(*network))
    fmt::print("note: {} is multicast, which is not measured\n", format_prefix(group));
  const auto is_anchored = [](const config::Probe& probe) { return probe.clock.source != config::ClockSource::none; };
  if (std::ranges::none_of(network->probes, is_anchored)) {
    fmt::print("note: no probe has a clock source, so delays between sites will be degraded; loss is not affected\n");
  }
}

}  // namespace

void add_check_command(CLI::App& app) {
  auto file = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand("check", "Check a network file");
  command->add_option("file,--config", *file, "The network file")->required();
  command->callback([file] { check(*file); });
}

}  // namespace sojourn::cli
