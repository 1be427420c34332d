#include "probe/plan.h"

#include <algorithm>
#include <cmath>

#include "batch/auto_rates.h"
#include "batch/witnesses.h"
#include "config/stated_traffic.h"
#include "probe/spool/spool.h"

namespace sojourn::probe {
namespace {

/// Hop samples take up to a tenth of a batch.
constexpr double least_header_bytes = 300;
constexpr double most_header_bytes = 620;

/// The least that headers leave of a record's size on the wire. A thin link's heavier ones are in its budget already.
constexpr double least_report_part = 0.88;
constexpr double slice_bytes = 24;
/// A direction's first records are mostly of different flows, and each flow's run of them has a head.
constexpr double run_bytes = 2;
constexpr double flows_per_direction = 8;
constexpr double place_bytes_per_direction = 8;
/// Witnesses, places and slices with no record each take no more than this part of a batch.
constexpr double evidence_part = 1.0 / 16;
/// A direction with more packets in a slot has no witnesses, and a batch has about this many at most.
constexpr double witnessed_packets = 1024;

/// What a batch spends on its lanes, beside its records. Traffic that is spread evenly over all of them costs most.
double lane_bytes(double directions, double packets, double records, double batch_bytes) {
  const auto reached_by = [directions](double count) { return directions * -std::expm1(-count / directions); };
  const double most = batch_bytes * evidence_part;
  const double witnesses =
      packets <= witnessed_packets * directions ? std::clamp(packets - records, 0.0, witnessed_packets) : 0;
  const double without_records = std::max(reached_by(packets) - reached_by(records), 0.0);
  return reached_by(records) * slice_bytes + std::min(records, directions * flows_per_direction) * run_bytes +
         std::min(most, without_records * slice_bytes) +
         std::min(most, reached_by(packets) * place_bytes_per_direction) +
         std::min(most, witnesses * batch::witness_bytes);
}

LinkPlan plan_link(const config::Network& network, const config::Site& site, const config::StatedTraffic& stated,
                   Load load) {
  load.packets_per_second = stated.packets_per_second.value_or(load.packets_per_second);
  load.watched_per_second = stated.watched_per_second.value_or(load.watched_per_second);
  const Budget budget = budget_of(network, site);
  const double record_bytes =
      load.wire_bytes_per_record * std::max(budget.report_rate / budget.paced_rate, least_report_part);
  const double directions = 2 * static_cast<double>(std::max<size_t>(stated.peers, 1));
  const double batch_header_bytes =
      std::clamp(static_cast<double>(budget.batch_bytes) / 10, least_header_bytes, most_header_bytes);
  const auto records_at = [&](uint32_t one_in) { return load.packets_per_second / one_in + load.watched_per_second; };
  const auto rate_for = [&](double records) {
    const double lanes = lane_bytes(directions, load.packets_per_second / slots_per_second, records / slots_per_second,
                                    static_cast<double>(budget.batch_bytes));
    return records * record_bytes + (batch_header_bytes + lanes) * slots_per_second;
  };
  const auto live_limit = static_cast<double>(budget.batch_bytes * slots_per_second);
  const auto probes = static_cast<double>(site.probes.size());
  double records = network.is_auto ? load.packets_per_second : records_at(network.one_in);
  const auto aim_of = [](size_t bytes) { return static_cast<double>(batch::aimed_bytes(bytes) * slots_per_second); };
  while (network.is_auto && records > 1 && rate_for(records) > aim_of(budget.batch_bytes)) records *= 0.99;
  const double wanted = rate_for(records);
  // During an outage, and until its backlog has gone. The rest is shed.
  const double sent =
      std::min(wanted, network.is_auto ? aim_of(batch::budget_when_behind(budget.batch_bytes)) : live_limit);

  LinkPlan plan{.site = &site,
                .budget_bits_per_second = budget.share * probes * 8,
                .load_bits_per_second = wanted / budget.report_rate * budget.paced_rate * probes * 8,
                .directions = directions,
                .records_per_second = records,
                .fits = wanted <= live_limit,
                .catch_up = std::chrono::ceil<Nanos>(load.outage * (sent / (budget.report_rate - sent))),
                .spool_bytes =
                    static_cast<uint64_t>(sent / record_bytes * load.spool_bytes_per_record * (least_spool_time / 1s))};
  for (uint32_t one_in = config::largest_one_in; one_in > 0 && rate_for(records_at(one_in)) <= live_limit;
       one_in /= 2) {
    plan.densest_one_in = one_in;
  }
  return plan;
}

}  // namespace

std::vector<LinkPlan> plan_links(const config::Network& network, const Load& load) {
  const auto traffic = config::stated_traffic_of(network);
  std::vector<LinkPlan> plans;
  for (const config::Site& site : network.sites) {
    if (!site.probes.empty()) plans.push_back(plan_link(network, site, traffic.at(site.id), load));
  }
  std::ranges::sort(plans, {}, [](const LinkPlan& plan) { return plan.site->name; });
  return plans;
}

}  // namespace sojourn::probe
