#include "api/metrics/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <boost/describe/enum_to_string.hpp>

#include "api/views.h"
#include "reports/json_values.h"
#include "store/inventory.h"

namespace sojourn::api {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

/// Gathers samples under their families. A name that ends in _total is a counter's, and any other a gauge's.
class Exposition {
 public:
  void add(const std::string& name, std::string_view help, Labels labels, double value) {
    const auto [place, fresh] = places_.try_emplace(name, families_.size());
    if (fresh) {
      const auto type = name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
      families_.push_back({fmt::format("sojourn_{}", name), std::string(help), type});
    }
    prometheus::ClientMetric& sample = families_[place->second].metric.emplace_back();
    sample.label = std::move(labels);
    sample.counter.value = sample.gauge.value = value;
  }

  [[nodiscard]] std::string text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::map<std::string, size_t> places_;
  std::vector<prometheus::MetricFamily> families_;
};

bool is_reporting(const cluster::ProbeView& probe) { return state_of(probe) == "ok" || state_of(probe) == "unhealthy"; }

void add_collector(Exposition& out, const cluster::CollectorView& self) {
  const auto add = [&, labels = Labels{{"collector", self.name}}](auto name, auto help, double value) {
    out.add(name, help, labels, value);
  };
  out.add("build_info", "The release that is running.", {{"version", SOJOURN_VERSION}}, 1);
  add("collector_ready", "1 if this collector can answer for its shards.", self.ready);
  add("collector_reaches_etcd", "1 if this collector reaches etcd.", self.reaches_etcd);
  add("collector_shards_held", "Shards of which it holds a replica.", self.shards_held);
  add("collector_shards_led", "Shards for which it is the preferred proposer.", self.shards_led);
  add("collector_shards_catching_up", "Shards whose history it is still copying.", self.shards_catching_up);
  add("collector_input_bytes", "Saved batches on its disk.", self.input_bytes);
  add("collector_result_bytes", "Results on its disk.", self.result_bytes);
  add("collector_free_bytes", "Free space on its disk.", self.free_bytes);
  add("collector_memory_bytes", "Its resident memory.", self.memory_bytes);
  add("collector_memory_budget_bytes", "The memory that it keeps within.", self.memory_budget_bytes);
  add("collector_shards_without_memory", "Shards whose joins it has no room to keep.", self.shards_without_memory);
  using enum cluster::Shortage;
  for (const cluster::Shortage shortage : {matching, saving, memory}) {
    out.add("collector_overloaded", "1 if live work does not fit, so that it asks probes to sample less.",
            {{"collector", self.name}, {"in", boost::describe::enum_to_string(shortage, "")}},
            self.load.shortage == shortage);
  }
  add("collector_batches_saved_total", "Batches acknowledged to probes.", self.batches_saved);
  add("collector_batches_refused_total", "Batches that probes must send again.", self.batches_refused);
  add("collector_batches_too_late_total", "Batches whose seconds were final before they came.", self.batches_too_late);
  add("collector_records_received_total", "Records received from probes.", self.records_received);
  add("collector_blocks_committed_total", "Result blocks that it made final.", self.blocks_committed);
  add("collector_swaps_lost_total", "Proposals that another collector's beat.", self.swaps_lost);
  if (self.certificate_expires) {
    add("collector_certificate_expiry_timestamp_seconds", "When the first of its certificates and authorities expires.",
        *self.certificate_expires);
  }
}

/// Of the oldest overdue second that waits for no silent probe. With `excuses_backlogs`, nor may it wait for a probe
/// that has a backlog, or lie on a path of that probe's site, where the backlog may be waiting to be matched.
double unexplained_lag_of(const cluster::Status& status, bool excuses_backlogs) {
  constexpr uint64_t least_backlog = 30 * slots_per_second;  // As in the rules.
  std::set<std::string_view> probes;
  std::set<std::string_view> sites;
  for (const cluster::ProbeView& probe : status.probes) {
    if (probe.retired) continue;
    const bool is_behind =
        excuses_backlogs && is_reporting(probe) && probe.status.unacknowledged_batches > least_backlog;
    if (is_behind) sites.insert(probe.site);
    if (is_behind || !is_reporting(probe)) probes.insert(probe.name);
  }
  Second lag = 0;
  for (const cluster::Holdup& holdup : status.holdups) {
    if (sites.contains(holdup.site) || sites.contains(holdup.other_site)) continue;
    if (std::ranges::none_of(holdup.waiting_for, [&](const std::string& probe) { return probes.contains(probe); }))
      lag = std::max<Second>(lag, status.now / 1s - holdup.since - 1);
  }
  return static_cast<double>(lag);
}

void add_cluster(Exposition& out, const cluster::Status& status) {
  out.add("cluster_network_version", "The newest version of the network file.", {}, status.network_version);
  out.add("cluster_finality_lag_seconds", "Age of the oldest second that is not final.", {},
          lag_seconds(status).value_or(0));
  out.add("cluster_unexplained_lag_seconds", "The same for overdue seconds that wait for no silent probe.", {},
          unexplained_lag_of(status, false));
  out.add("cluster_lag_apart_from_backlogs_seconds", "The same for those that no probe's backlog holds up either.", {},
          unexplained_lag_of(status, true));
  if (status.newest_final) {
    out.add("cluster_newest_final_timestamp_seconds", "The newest final second on any path.", {}, *status.newest_final);
  }
  out.add("cluster_held_up_lanes", "Pairs of sites with overdue seconds.", {},
          status.holdups.size() + status.unlisted_holdups);
  out.add("cluster_degraded_paths", "Paths whose error bound exceeds 200 microseconds.", {},
          status.degraded.size() + status.unlisted_degraded);
  out.add("cluster_overload_halvings", "How often probes are asked to halve their sampling.", {},
          status.thinning.halvings());
  out.add("cluster_overload_watch_halvings", "The same for watched flows.", {}, status.thinning.watch_halvings());
  out.add("cluster_problems", "Problems that the status lists.", {}, status.problems.size());
  for (const cluster::CollectorView& collector : status.collectors) {
    Labels labels{{"collector", collector.name}};
    if (!collector.zone.empty()) labels.push_back({"zone", collector.zone});
    out.add("cluster_collector_reachable", "1 if this collector reaches that one.", labels, collector.reachable);
  }
  out.add("cluster_level", "The level in force.", {}, status.level.in_force);
  out.add("cluster_lagging_collectors", "Those that an upgrade has yet to reach.", {},
          status.level.lagging_collectors.size());
  out.add("cluster_lagging_probes", "Those that an upgrade has yet to reach.", {}, status.level.lagging_probes.size());
}

void add_margin(Exposition& out, const cluster::Status& status) {
  const cluster::Margin& margin = status.margin;
  for (const EtcdMember& member : status.etcd_members) {
    out.add("cluster_etcd_member_up", "1 if that member votes, has a leader and answers this collector.",
            {{"member", member.name}}, member.fault.empty());
  }
  if (margin.etcd_members)
    out.add("cluster_spare_etcd_members", "How many more may fail. Below 0 too many have.", {}, *margin.etcd_members);
  if (margin.collectors)
    out.add("cluster_spare_collectors", "How many more may fail. Below 0 too many have.", {}, *margin.collectors);
  out.add("cluster_shards_short_of_copies",
          "Shards with a replica that is out of reach, cannot save or is catching up, or with too few that reach etcd.",
          {}, margin.shards_short_of_copies.size());
}

void add_probe(Exposition& out, const cluster::ProbeView& probe) {
  const auto add = [&, labels = Labels{{"probe", probe.name}, {"site", probe.site}}](
                       auto name, auto help, double value) { out.add(name, help, labels, value); };
  if (probe.retired) return add("cluster_probe_retired", "1 for a retired probe that is still in the network file.", 1);
  const bool reporting = is_reporting(probe);
  add("cluster_probe_reporting", "1 if a collector hears from the probe. Absent for a retired probe.", reporting);
  // What a dead probe last said must not raise further alerts.
  if (!reporting) return;
  const batch::ProbeStatus& status = probe.status;
  add("cluster_probe_capture_healthy", "1 if the probe vouches for its capture.", !status.unhealthy);
  add("cluster_probe_clock_trusted", "0 if its clock source is distrusted.", status.clock_problem.empty());
  if (status.clock_error) {
    add("cluster_probe_clock_error_seconds", "The bound on its clock's error.",
        reports::in_seconds(*status.clock_error));
  }
  add("cluster_probe_spool_bytes", "The size of its spool.", status.spool_bytes);
  add("cluster_probe_spool_cap_bytes", "The limit on its spool.", status.spool_cap_bytes);
  add("cluster_probe_backlog_seconds", "The time that its unacknowledged batches cover.",
      static_cast<double>(status.unacknowledged_batches) / slots_per_second);
  add("cluster_probe_report_bytes_per_second", "The rate of its reports.", status.report_bits_per_second / 8.0);
  add("cluster_probe_budget_bytes_per_second", "Its share of the link.", status.budget_bits_per_second / 8.0);
  add("cluster_probe_sampling_halvings",
      "How often it has halved its sampling to fit its share, or for overloaded collectors.", status.shed_bits);
}

void add_path(Exposition& out, const Series& path, const config::Network& network) {
  const PacketTotals& totals = path.totals;
  Labels labels{{"src_site", path.src_site},
                {"dst_site", path.dst_site},
                {"segment", results::name_of(path.segment)},
                {"carrier", path.carrier}};
  if (!path.watch.empty()) labels.push_back({"watch", path.watch});
  if (!path.hub.empty()) labels.push_back({"hub", path.hub});
  for (const auto& [name, counter] : alerting_counters) {
    if (path.recently_pooled.*counter == 0) continue;
    Labels own = labels;
    own.push_back({"counter", name});
    out.add("path_recently_pooled", "What its pool's counter took of this path in the last 5 minutes.", std::move(own),
            path.recently_pooled.*counter);
  }
  if (path.awaits_recount)
    out.add("path_awaits_recount", "Its counters may lack part of the last 5 minutes, so only its rows raise alerts.",
            labels, 1);
  const auto add = [&, family = std::string(path.watch.empty() ? "path_" : "watch_")](
                       auto name, auto help, double value) { out.add(family + name, help, labels, value); };
  add("delivered_packets_total", "Sampled packets finally delivered.", totals.delivered);
  add("lost_packets_total", "Sampled packets finally lost.", totals.lost);
  add("unknown_packets_total", "Sampled packets whose fate is unknown.", totals.unknown);
  add("repeats_total", "Sampled sightings that may be copies, or packets of their own.", totals.repeats);
  add("estimated_delivered_packets_total", "All packets delivered: samples weighed by their rate.",
      totals.estimated_delivered);
  add("estimated_lost_packets_total", "All packets lost: samples weighed by their rate.", totals.estimated_lost);
  add("estimated_unknown_packets_total", "All packets of unknown fate: samples weighed by their rate.",
      totals.estimated_unknown);
  if (path.watch.empty() && path.segment == results::Segment::egress)
    add("unseen_packets_total", "All packets that passed no hand-off's tap, and so are in no figure of wan.",
        totals.unseen);
  if (path.watch.empty()) {
    add("packets_total", "All packets that entered the segment, as its probes counted them.", totals.packets);
    add("bytes_total", "Their IP bytes, headers included.", totals.bytes);
    add("up_seconds_total", "Seconds in which at least a quarter of the packets got through.", totals.up_seconds);
    add("down_seconds_total", "Seconds in which fewer did.", totals.down_seconds);
    add("unknown_seconds_total", "Seconds of which the taps could not tell.", totals.unknown_seconds);
  }
  const config::Sla* sla =
      network.sla(config::id_of(path.src_site), config::id_of(path.dst_site), path.carrier, path.watch);
  // The rules give a path's `end_to_end` the highest of its other segments'.
  if (sla != nullptr && sla->max_loss_percent && (!path.watch.empty() || path.segment != results::Segment::end_to_end))
    add("max_loss_ratio", "Its max_loss_percent, as a ratio.", *sla->max_loss_percent / 100);
  if (path.watch.empty() && !results::is_in_the_wan(path.segment)) return;
  if (path.watch.empty())
    add("vanished_packets_total", "Packets that did not come out, in down seconds with no sample.", totals.vanished);
  add("timed_packets_total", "Packets with a measured delay, weighed by their rate.", totals.timed);
  add("compared_packets_total", "Timed packets but for a second's lone sample, which shows no variation.",
      totals.compared);
  add("variation_seconds_total", "Compared packets' delay above their second's minimum.", totals.variation_us / 1e6);
  add("degraded_packets_total", "Timed packets whose error bound exceeds 200 microseconds.", totals.degraded);
  add("bounded_packets_total", "Timed packets with a finite error bound.", totals.bounded);
  add("delay_seconds_total", "The sum of bounded packets' delays.", totals.delay_us / 1e6);
  add("delay_error_seconds_total", "The sum of bounded packets' error bounds.", totals.error_us / 1e6);
  if (const auto& recent = path.percentiles) {
    add("delay_p50_seconds", "The median delay of this minute and the last.", recent->p50_us / 1e6);
    add("delay_p99_seconds", "The 99th percentile of the same.", recent->p99_us / 1e6);
    add("delay_percentile_error_seconds", "How far those two can be off.", recent->error_us / 1e6);
  }
  // A counter outlasts its threshold, since the rules would take all of one that came back for new.
  if (totals.slow > 0 || (sla != nullptr && sla->max_p99_delay)) {
    add("slow_packets_total", "Packets certainly slower than its max_p99_delay_ms.", totals.slow);
  }
  if (totals.varying > 0 || (sla != nullptr && sla->max_p99_variation)) {
    add("varying_packets_total", "Packets that certainly vary by more than its max_p99_variation_ms.", totals.varying);
  }
}

/// Whether another collector, or an earlier process, may have committed some of the seconds that its percentiles should
/// cover.
bool lacks_recent_seconds(const Series& path, const cluster::Status& status) {
  const auto lane = config::Lane::between(config::id_of(path.src_site), config::id_of(path.dst_site));
  return status.is_out_of_touch ||
         (!path.dst_site.empty() && status.shards_lately_led_elsewhere.contains(store::shard_of(lane)));
}

}  // namespace

std::string metrics_text(const Overview& overview, std::vector<Series> paths, Nanos uptime,
                         std::span<const Breach> recounted) {
  Exposition out;
  out.add("collector_uptime_seconds", "For how long its counters have run.", {{"collector", overview.self.name}},
          reports::in_seconds(uptime));
  add_collector(out, overview.self);
  add_cluster(out, overview.status);
  add_margin(out, overview.status);
  for (const cluster::ProbeView& probe : overview.status.probes) add_probe(out, probe);
  std::ranges::sort(paths, {}, [](const Series& path) {
    return std::tie(path.watch, path.src_site, path.dst_site, path.segment, path.carrier, path.hub);
  });
  for (Series& path : paths) {
    if (lacks_recent_seconds(path, overview.status)) path.percentiles.reset();
    add_path(out, path, *overview.network);
  }
  for (const Breach& breach : recounted) {
    Labels labels{{"kind", std::string(breach.kind)},
                  {"watch", breach.watch},
                  {"src_site", breach.src_site},
                  {"dst_site", breach.dst_site},
                  {"segment", results::name_of(breach.segment)},
                  {"carrier", breach.carrier}};
    if (!breach.hub.empty()) labels.push_back({"hub", breach.hub});
    out.add("cluster_recounted_breach",
            "1 if the last 5 minutes' rows are beyond a threshold. Only after a collector has gone or started.",
            std::move(labels), 1);
  }
  return out.text();
}

}  // namespace sojourn::api
