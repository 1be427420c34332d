#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>

#include "cli/crossings.h"
#include "cluster/sizing.h"
#include "config/stated_traffic.h"
#include "probe/plan.h"

namespace sojourn::cli {
namespace {

struct PlanOptions {
  std::string config;
  probe::Load load;
  int outage_seconds = probe::Load().outage / 1s;
  size_t collectors = 0;
};

std::string rate_name(std::optional<uint32_t> one_in) { return one_in ? fmt::format("1 in {}", *one_in) : "none"; }

std::string describe_packet_rates(const config::Network& network, const probe::Load& load) {
  const auto traffic = config::stated_traffic_of(network);
  const auto states_none = [&](const config::Site& site) {
    return !site.probes.empty() && !traffic.at(site.id).packets_per_second;
  };
  const bool any_states =
      std::ranges::any_of(traffic, [](auto& site) { return site.second.packets_per_second.has_value(); });
  if (std::ranges::none_of(network.sites, states_none)) return "Each site's own packets/s";
  return fmt::format("{:.0f} packets/s at each probe{}", load.packets_per_second,
                     any_states ? " whose site states no rate" : "");
}

void print_table(const std::vector<probe::LinkPlan>& plans, bool is_auto) {
  size_t width = 4;
  for (const probe::LinkPlan& plan : plans) width = std::max(width, plan.site->name.size());
  fmt::print("{:<{}}  probes  link Mb/s  budget Mb/s  load Mb/s  of link  catch-up s  6 h spool GiB  {}\n", "site",
             width, is_auto ? "samples/s a probe" : "highest rate");
  for (const probe::LinkPlan& plan : plans) {
    fmt::print("{:<{}}  {:>6}  {:>9g}  {:>11.3f}  {:>9.3f}  {:>6.2f}%  {:>10}  {:>13.2f}  {}{}\n", plan.site->name,
               width, plan.site->probes.size(), plan.site->link_mbps, plan.budget_bits_per_second / 1e6,
               plan.load_bits_per_second / 1e6, plan.load_bits_per_second / plan.site->link_mbps / 1e4,
               std::chrono::ceil<std::chrono::seconds>(plan.catch_up).count(),
               static_cast<double>(plan.spool_bytes) / (1 << 30),
               is_auto ? fmt::format("{:.0f}", plan.records_per_second) : rate_name(plan.densest_one_in),
               plan.fits ? "" : "  does not fit");
  }
}

void print_collectors(const config::Network& network, const PlanOptions& options, double records) {
  const size_t listed = network.collectors.empty() ? 3 : network.collectors.size();
  const size_t count = options.collectors > 0 ? options.collectors : listed;
  const cluster::Sizing each = cluster::size_collectors(network, records, count);
  fmt::print(
      "\nFor {:.0f} records/s and catching up, each of {} collectors needs about:\n"
      "  {:.1f} cores\n  {:.0f} Mb/s each way to the other collectors\n  {:.0f} MB/s of disk writes\n"
      "  {:.1f} GB for input, and {:.1f} GB for results over their whole retention:\n"
      "    {:.1f} for seconds, {:.1f} for minutes and {:.1f} for hours\n",
      records, count, each.cores, each.bytes_to_peers * 8 / 1e6, each.disk_bytes_written / 1e6, each.input_bytes / 1e9,
      (each.second_bytes + each.minute_bytes + each.hour_bytes) / 1e9, each.second_bytes / 1e9, each.minute_bytes / 1e9,
      each.hour_bytes / 1e9);
}

Result<> run(PlanOptions& options) {
  const config::NetworkPtr network = or_throw(config::load_network(options.config));
  SOJOURN_TRY(probe::check_budgets(*network));
  if (std::isnan(options.load.packets_per_second + options.load.watched_per_second +
                 options.load.wire_bytes_per_record))
    return fail("a rate or a size is nan; give a number");
  options.load.outage = std::chrono::seconds(options.outage_seconds);
  const std::vector<probe::LinkPlan> plans = probe::plan_links(*network, options.load);
  fmt::print("{}, {} kept, {:g} bytes a record, an outage of {} s\n\n", describe_packet_rates(*network, options.load),
             network->is_auto ? "as many as fit" : rate_name(network->one_in), options.load.wire_bytes_per_record,
             options.outage_seconds);
  print_table(plans, network->is_auto);
  double records = 0;
  for (const probe::LinkPlan& plan : plans)
    records += plan.records_per_second * static_cast<double>(plan.site->probes.size());
  print_collectors(*network, options, records);
  Result<> crossings_fit = plan_crossings(*network, records);
  const auto tight = std::ranges::find(plans, false, &probe::LinkPlan::fits);
  if (tight == plans.end()) return crossings_fit;
  return fail("the reports of site \"{}\" do not fit in 1% of a measured link: {}, or {}", tight->site->name,
              tight->densest_one_in ? fmt::format("set one_in = {}", *tight->densest_one_in) : "watch fewer flows",
              probe::remedy_for(*network, *tight->site));
}

}  // namespace

void add_plan_command(CLI::App& app) {
  const auto options = std::make_shared<PlanOptions>();
  probe::Load& load = options->load;
  CLI::App* command = app.add_subcommand("plan", "Size the reports and the collectors, and refuse what cannot fit");
  command->option_defaults()->always_capture_default();
  command->add_option("file,--config", options->config, "The network file")->required();
  command->add_option("--packets-per-second", load.packets_per_second, "At each probe whose site states no rate")
      ->check(CLI::Range(0.0, 1e10));
  command->add_option("--watched-per-second", load.watched_per_second, "Records that watch lists add at each probe")
      ->check(CLI::Range(0.0, 1e10));
  command->add_option("--record-bytes", load.wire_bytes_per_record, "A record's size on the wire")
      ->check(CLI::Range(1.0, 100.0));
  command->add_option("--outage", options->outage_seconds, "Seconds of outage to catch up")
      ->check(CLI::Range(0, 604800));
  command->add_option("--collectors", options->collectors, "How many (default: the file's, or 3)")
      ->check(CLI::Range(1, 48))
      ->default_str("");
  command->callback([options] { or_throw(run(*options)); });
}

}  // namespace sojourn::cli
