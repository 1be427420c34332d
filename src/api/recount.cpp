#include "api/recount.h"

#include <algorithm>
#include <map>

#include "api/export/sla_report.h"
#include "api/packet_totals.h"

namespace sojourn::api {
namespace {

using results::Row;
using results::Segment;

constexpr Second window = 300;
constexpr Nanos between_readings = 15s;
/// Scrapes may be a minute apart.
constexpr Nanos longest_use = 150s;

// These are the rules' own.
constexpr double usual_max_loss_percent = 1;
constexpr uint64_t least_lost_on_a_path = 10;
constexpr uint64_t least_on_a_watch = 3;
constexpr uint64_t least_timed_on_a_path = 100;
constexpr uint64_t least_unavailable = 5;

/// The rows of one series, which has all of a carrier's probes.
struct Sum {
  results::Estimates packets;
  uint64_t lost = 0;
  uint64_t timed = 0;
  uint64_t unavailable = 0;
  /// The least among its probes, so that the percentile of all their packets is surely no lower.
  std::optional<double> p99_delay_us;
  std::optional<double> p99_variation_us;

  void add(const Row& row) {
    packets += row.estimates();
    lost += row.lost;
    unavailable += row.availability && row.segment == Segment::wan ? row.availability->unavailable : 0;
    if (!row.delay || !row.variation) return;
    timed += row.delay->count;
    const auto take_in = [](std::optional<double>& least, const auto& figures, double error) {
      const double own = figures.p99 - figures.percentile_error.value_or(0) - error;
      least = std::min(least.value_or(own), own);
    };
    if (row.delay->error_bound) take_in(p99_delay_us, *row.delay, *row.delay->error_bound);
    take_in(p99_variation_us, *row.variation, row.variation->error_bound);
  }
};

bool exceeds(std::optional<double> figure_us, std::optional<Nanos> limit) {
  return figure_us && limit && *figure_us > std::chrono::duration<double, std::micro>(*limit).count();
}

}  // namespace

std::vector<Breach> breaches_in(std::span<const Row> rows, const config::Network& network, const std::string& watch) {
  std::map<Breach, Sum> sums;
  for (const Row& row : rows) {
    if (watch.empty() || row.segment == Segment::wan || row.segment == Segment::end_to_end)
      sums[{"", watch, row.src_site, row.dst_site, row.segment, carrier_label_of(row.carrier, row.other_carriers)}].add(
          row);
  }
  const auto sla_of = [&](const Breach& series) {
    const config::Sla* sla =
        network.sla(config::id_of(series.src_site), config::id_of(series.dst_site), series.carrier, watch);
    return sla != nullptr ? *sla : config::Sla();
  };
  // `end_to_end` takes its carriers' highest threshold, and on a path answers only for what no other segment shows.
  struct Parts {
    uint64_t lost = 0;
    std::optional<double> max_loss_percent;
  };
  std::map<std::pair<std::string_view, std::string_view>, Parts> parts;
  for (const auto& [series, sum] : sums) {
    if (series.segment == Segment::end_to_end) continue;
    Parts& own = parts[{series.src_site, series.dst_site}];
    own = {own.lost + (watch.empty() ? sum.packets.lost : 0),
           std::max(own.max_loss_percent, sla_of(series).max_loss_percent)};
  }

  std::vector<Breach> breaches;
  for (const auto& [series, sum] : sums) {
    const auto add_if = [&, &series = series](bool is_so, std::string_view kind) {
      if (is_so) breaches.emplace_back(series).kind = kind;
    };
    const config::Sla sla = sla_of(series);
    const Parts others = series.segment == Segment::end_to_end ? parts[{series.src_site, series.dst_site}] : Parts();
    // A path's own thresholds are exported for `wan` alone.
    const bool has_own = !watch.empty() || series.segment == Segment::wan;
    const std::optional<double> own = has_own ? sla.max_loss_percent : std::nullopt;
    const double max_loss = own.value_or(others.max_loss_percent.value_or(usual_max_loss_percent)) / 100;
    const auto lost = static_cast<double>(sum.packets.lost - std::min(sum.packets.lost, others.lost));
    add_if((sum.lost >= (watch.empty() ? least_lost_on_a_path : least_on_a_watch) &&
            lost > max_loss * static_cast<double>(sum.packets.lost + sum.packets.delivered)) ||
               (sum.unavailable >= least_unavailable && static_cast<double>(sum.unavailable) > max_loss * window),
           "loss");
    // Beyond the 99th percentile of fewer lie under three packets.
    if (!has_own || sum.timed < (watch.empty() ? least_timed_on_a_path : 100 * least_on_a_watch)) continue;
    add_if(exceeds(sum.p99_delay_us, sla.max_p99_delay), "delay");
    add_if(exceeds(sum.p99_variation_us, sla.max_p99_variation), "variation");
  }
  return breaches;
}

Recount::Recount(Loop& loop, ClusterReader& cluster, Nanos started)
    : loop_(loop), cluster_(cluster), needed_until_(started + window * 1s), read_at_(started - longest_use) {}

std::vector<Breach> Recount::breaches(const Overview& overview) {
  const Nanos now = loop_.steady_now();
  std::set<std::string> reachable;
  for (const cluster::CollectorView& collector : overview.status.collectors) {
    if (collector.reachable) reachable.insert(collector.name);
  }
  if (!std::ranges::includes(reachable, reachable_)) needed_until_ = now + window * 1s;
  reachable_ = std::move(reachable);
  if (now >= needed_until_) return {};

  const Nanos age = now - read_at_;
  const results::Query paths{.start = overview.status.now / 1s - window,
                             .end = overview.newest(),
                             .step = 0,
                             .limit = results::no_limit,
                             .by_carrier = true};
  if (age >= longest_use || paths.end <= paths.start) found_.clear();
  if (paths.start < paths.end && age >= between_readings && !std::exchange(reading_, true)) {
    std::set<std::string> watches{""};
    for (const config::Watch& watch : overview.network->watches) watches.insert(watch.name);
    read(overview.network, paths, {watches.rbegin(), watches.rend()}, {});
  }
  return found_;
}

void Recount::read(const config::NetworkPtr& network, const results::Query& paths, std::vector<std::string> watches,
                   std::vector<Breach> so_far) {
  if (watches.empty()) {
    found_ = std::move(so_far);
    read_at_ = loop_.steady_now();
    reading_ = false;
    return;
  }
  const std::string watch = std::move(watches.back());
  watches.pop_back();
  const results::Query query = watch.empty() ? paths : for_watch(paths, *network, watch);
  cluster_.query_all_pages(query, std::nullopt, cluster_.deadline(), [=, this](results::Answer answer) mutable {
    // It would answer for the loss of the segments that are missing.
    if (watch.empty() && !answer.unavailable.empty())
      std::erase_if(answer.rows, [](const Row& row) { return row.segment == Segment::end_to_end; });
    std::ranges::move(breaches_in(answer.rows, *network, watch), std::back_inserter(so_far));
    read(network, paths, std::move(watches), std::move(so_far));
  });
}

}  // namespace sojourn::api
