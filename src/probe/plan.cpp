#include "probe/plan.h"

#include <algorithm>

#include "probe/spool/spool.h"

namespace sojourn::probe {
namespace {

/// Hop samples take up to a tenth of a batch.
constexpr double least_header_bytes = 300;
constexpr double most_header_bytes = 620;

LinkPlan plan_link(const config::Network& network, const config::Site& site, const Load& load) {
  const Budget budget = budget_of(network, site);
  const double record_bytes = load.wire_bytes_per_record * budget.report_rate / budget.paced_rate;
  const double batch_header_bytes =
      std::clamp(static_cast<double>(budget.batch_bytes) / 10, least_header_bytes, most_header_bytes);
  const auto rate_at = [&](uint32_t one_in) {
    const double records = load.packets_per_second / one_in + load.watched_per_second;
    return records * record_bytes + batch_header_bytes * slots_per_second;
  };
  const auto live_limit = static_cast<double>(budget.batch_bytes * slots_per_second);
  const auto probes = static_cast<double>(site.probes.size());
  const double wanted = rate_at(network.one_in);
  const double sent = std::min(wanted, live_limit);  // The rest is shed.

  LinkPlan plan{.site = &site,
                .budget_bits_per_second = budget.share * probes * 8,
                .load_bits_per_second = wanted / budget.report_rate * budget.paced_rate * probes * 8,
                .fits = wanted <= live_limit,
                .catch_up = std::chrono::ceil<Nanos>(load.outage * (sent / (budget.report_rate - sent))),
                .spool_bytes =
                    static_cast<uint64_t>(sent / record_bytes * load.spool_bytes_per_record * (least_spool_time / 1s))};
  for (uint32_t one_in = config::largest_one_in; one_in > 0 && rate_at(one_in) <= live_limit; one_in /= 2) {
    plan.densest_one_in = one_in;
  }
  return plan;
}

}  // namespace

std::vector<LinkPlan> plan_links(const config::Network& network, const Load& load) {
  std::vector<LinkPlan> plans;
  for (const config::Site& site : network.sites) {
    if (!site.probes.empty()) plans.push_back(plan_link(network, site, load));
  }
  std::ranges::sort(plans, {}, [](const LinkPlan& plan) { return plan.site->name; });
  return plans;
}

}  // namespace sojourn::probe
