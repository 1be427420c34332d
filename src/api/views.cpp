#include "api/views.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/describe/enum_to_string.hpp>

#include "reports/json_values.h"
#include "reports/sla/sla_report.h"

namespace sojourn::api {
namespace {

namespace json = boost::json;
using reports::or_null;

/// A probe sends its status every second.
constexpr Nanos silent_after = 5s;

double start_in_seconds(Slot slot) { return static_cast<double>(slot) / slots_per_second; }

template <typename Items, typename Convert>
json::array array_of(const Items& items, Convert convert) {
  json::array array;
  for (const auto& item : items) array.emplace_back(convert(item));
  return array;
}

template <typename Item>
std::vector<Item> by_name(std::vector<Item> items) {
  std::ranges::sort(items, {}, &Item::name);
  return items;
}

json::value levels_json(bool is_known, Levels levels) {
  return is_known ? json::value{{"oldest", levels.oldest}, {"newest", levels.newest}} : json::value();
}

json::object level_json(const cluster::LevelView& level) {
  return {{"in_force", level.in_force},
          {"next", or_null(level.next)},
          {"lagging_collectors", json::value_from(level.lagging_collectors)},
          {"lagging_probes", json::value_from(level.lagging_probes)}};
}

json::object probe_json(const cluster::ProbeView& probe) {
  const batch::ProbeStatus& status = probe.status;
  const packet::FrameCounts& frames = status.frames;
  return {{"name", probe.name},
          {"site", probe.site},
          {"state", state_of(probe)},
          {"collector", or_null(probe.collector)},
          {"silent_seconds", or_null(probe.silent_for, reports::in_seconds)},
          {"reported_through", or_null(probe.reported_through, start_in_seconds)},
          {"network_version", status.network_version},
          {"version", or_null(status.release)},
          {"levels", levels_json(probe.silent_for.has_value(), status.levels)},
          {"unhealthy", or_null(status.unhealthy, [](Reason reason) { return name_of(reason); })},
          {"warnings", json::value_from(status.warnings)},
          {"frames",
           {{"seen", frames.seen},
            {"kept", frames.kept},
            {"not_ip", frames.not_ip},
            {"malformed", frames.malformed},
            {"unreadable", frames.unreadable},
            {"cut_short", frames.cut_short},
            {"merged", frames.merged},
            {"later_fragments", frames.later_fragments},
            {"off_lane", frames.off_lane}}},
          {"clock",
           {{"error_us", or_null(status.clock_error, reports::in_micros)},
            {"axis_error_us", reports::in_micros(status.axis_error)},
            {"problem", or_null(status.clock_problem)}}},
          {"spool",
           {{"bytes", status.spool_bytes},
            {"cap_bytes", status.spool_cap_bytes},
            {"unacknowledged_batches", status.unacknowledged_batches},
            {"oldest_unacknowledged", or_null(status.oldest_unacknowledged, start_in_seconds)}}},
          {"reports",
           {{"records", status.records_sent},
            {"wire_bytes", status.wire_bytes_sent},
            {"bits_per_second", status.report_bits_per_second},
            {"budget_bits_per_second", status.budget_bits_per_second},
            {"shed_bits", status.shed_bits}}}};
}

json::object etcd_member_json(const EtcdMember& member) {
  return {
      {"name", member.name}, {"address", member.address}, {"votes", member.votes}, {"fault", or_null(member.fault)}};
}

json::object margin_json(const cluster::Margin& margin) {
  return {{"collectors", or_null(margin.collectors)},
          {"etcd_members", or_null(margin.etcd_members)},
          {"shards_short_of_copies", json::value_from(margin.shards_short_of_copies)},
          {"problems", json::value_from(margin.problems)}};
}

/// Empty for none.
const char* name_of_shortage(cluster::Shortage shortage) {
  return shortage == cluster::Shortage::none ? "" : boost::describe::enum_to_string(shortage, "");
}

json::object overload_json(batch::Thinning thinning) {
  return {{"halvings", thinning.halvings()}, {"watch_halvings", thinning.watch_halvings()}};
}

json::object collector_json(const cluster::CollectorView& collector) {
  return {{"name", collector.name},
          {"address", format_endpoint(collector.address)},
          {"zone", or_null(collector.zone)},
          {"version", or_null(collector.release)},
          {"levels", levels_json(!collector.release.empty(), collector.levels)},
          {"reachable", collector.reachable},
          {"ready", collector.ready},
          {"reaches_etcd", collector.reaches_etcd},
          {"shards_held", collector.shards_held},
          {"shards_led", collector.shards_led},
          {"shards_catching_up", collector.shards_catching_up},
          {"input_bytes", collector.input_bytes},
          {"result_bytes", collector.result_bytes},
          {"free_bytes", collector.free_bytes},
          {"memory_bytes", collector.memory_bytes},
          {"memory_budget_bytes", collector.memory_budget_bytes},
          {"shards_without_memory", collector.shards_without_memory},
          {"overloaded_in", or_null(std::string(name_of_shortage(collector.load.shortage)))},
          {"batches_saved", collector.batches_saved},
          {"batches_refused", collector.batches_refused},
          {"batches_too_late", collector.batches_too_late},
          {"records_received", collector.records_received},
          {"blocks_committed", collector.blocks_committed},
          {"swaps_lost", collector.swaps_lost},
          {"certificate_expires", or_null(collector.certificate_expires)}};
}

}  // namespace

std::string_view state_of(const cluster::ProbeView& probe) {
  if (probe.retired) return "retired";
  if (!probe.silent_for) return "never_heard";
  if (*probe.silent_for > silent_after) return "silent";
  return probe.status.unhealthy ? "unhealthy" : "ok";
}

std::optional<double> lag_seconds(const cluster::Status& status) {
  if (!status.oldest_unfinished) return std::nullopt;
  return std::max(0.0, reports::in_seconds(status.now) - static_cast<double>(*status.oldest_unfinished + 1));
}

std::string status_json(const cluster::Status& status) {
  const auto holdup_json = [](const cluster::Holdup& holdup) {
    return json::object{{"site", holdup.site},
                        {"other_site", holdup.other_site},
                        {"since", holdup.since},
                        {"waiting_for", json::value_from(holdup.waiting_for)},
                        {"why", holdup.why}};
  };
  const auto degraded_json = [](const cluster::DegradedPath& path) {
    return json::object{{"src_site", path.src_site}, {"dst_site", path.dst_site}, {"blame", path.blame}};
  };
  return reports::write_json(json::object{{"answered_by", status.answered_by},
                                          {"version", SOJOURN_VERSION},
                                          {"time", reports::in_seconds(status.now)},
                                          {"network_version", status.network_version},
                                          {"newest_final", or_null(status.newest_final)},
                                          {"newest_row", or_null(status.newest_row)},
                                          {"oldest_unfinished", or_null(status.oldest_unfinished)},
                                          {"lag_seconds", or_null(lag_seconds(status))},
                                          {"probes", array_of(by_name(status.probes), probe_json)},
                                          {"collectors", array_of(by_name(status.collectors), collector_json)},
                                          {"etcd_members", array_of(status.etcd_members, etcd_member_json)},
                                          {"margin", margin_json(status.margin)},
                                          {"level", level_json(status.level)},
                                          {"overload", overload_json(status.thinning)},
                                          {"holdups", array_of(status.holdups, holdup_json)},
                                          {"degraded", array_of(status.degraded, degraded_json)},
                                          {"unlisted_holdups", status.unlisted_holdups},
                                          {"unlisted_degraded", status.unlisted_degraded},
                                          {"problems", json::value_from(status.problems)}});
}

std::string network_json(const config::Network& network) {
  const auto site_name = [&](config::SiteId id) { return network.site(id)->name; };
  const auto site_json = [&](const config::Site& site) {
    return json::object{{"name", site.name},
                        {"prefixes", array_of(site.prefixes, format_prefix)},
                        {"link_mbps", site.link_mbps},
                        {"via", array_of(site.via, site_name)}};
  };
  const auto tap_json = [&](const config::Probe& probe) {
    return json::object{{"name", probe.name},
                        {"site", site_name(probe.site)},
                        {"position", config::position_names.at(static_cast<size_t>(probe.position))},
                        {"carrier", or_null(probe.carrier)},
                        {"circuit", or_null(probe.circuit)},
                        {"clock_source", config::clock_source_names.at(static_cast<size_t>(probe.clock.source))}};
  };
  const auto ports_json = [](config::PortRange ports) {
    return ports.first == ports.last ? json::value(ports.first)
                                     : json::value(fmt::format("{}-{}", ports.first, ports.last));
  };
  const auto multicast_json = [&](const config::Multicast& table) {
    return json::object{{"groups", array_of(table.groups, format_prefix)},
                        {"receivers", array_of(table.receivers, site_name)}};
  };
  const auto watch_json = [&](const config::Watch& watch) {
    return json::object{{"name", watch.name},
                        {"one_in", watch.one_in},
                        {"src", or_null(watch.flows.src, format_prefix)},
                        {"dst", or_null(watch.flows.dst, format_prefix)},
                        {"proto", or_null(watch.flows.proto)},
                        {"src_port", or_null(watch.flows.src_port, ports_json)},
                        {"dst_port", or_null(watch.flows.dst_port, ports_json)},
                        {"dscp", or_null(watch.dscp)}};
  };
  const auto sla_json = [&](const config::Sla& sla) {
    return json::object{{"src_site", or_null(sla.src_site, site_name)},
                        {"dst_site", or_null(sla.dst_site, site_name)},
                        {"carrier", or_null(sla.carrier)},
                        {"max_loss_percent", or_null(sla.max_loss_percent)},
                        {"max_p99_delay_ms", or_null(sla.max_p99_delay, reports::in_millis)},
                        {"min_coverage_percent", or_null(sla.min_coverage_percent)},
                        {"min_availability_percent", or_null(sla.min_availability_percent)},
                        {"max_p99_variation_ms", or_null(sla.max_p99_variation, reports::in_millis)},
                        {"watch", or_null(sla.watch)}};
  };
  return reports::write_json(json::object{{"one_in", network.one_in},
                                          {"automatic", network.is_auto},
                                          {"loss_wait_ms", network.loss_wait / 1ms},
                                          {"sites", array_of(by_name(network.sites), site_json)},
                                          {"probes", array_of(by_name(network.probes), tap_json)},
                                          {"multicast", array_of(network.multicast, multicast_json)},
                                          {"watches", array_of(network.watches, watch_json)},
                                          {"slas", array_of(network.slas, sla_json)},
                                          {"maintenance", array_of(network.maintenance, reports::maintenance_json)}});
}

}  // namespace sojourn::api
