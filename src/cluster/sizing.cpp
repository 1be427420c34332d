#include "cluster/sizing.h"

#include "cluster/charter/charter.h"
#include "config/stated_traffic.h"

namespace sojourn::cluster {
namespace {

// Fitted to profiles of three collectors, over all three (journal/links-between-collectors.md).
constexpr double idle_cores = 0.5;
constexpr double seconds_a_batch = 185e-6;
constexpr double seconds_a_direction = 700e-6;
constexpr double seconds_a_record = 580e-9;
// For each record, and one copy.
constexpr double input_bytes = 17;
constexpr double result_bytes = 4;
// With the reference load's flows, and with the shortcuts (journal/dense-minutes.md).
constexpr double minute_bytes_a_record = 0.38;
constexpr double minute_bytes_a_direction = 2200;
constexpr double hour_bytes_a_direction = 18e3;
constexpr double hour_bytes_a_pool = 1600;
/// The default cap's share of the disk.
constexpr double usable_share = 0.8;
// Between two collectors, each way and each second (journal/bugs/K83.md).
constexpr double upkeep_bytes_a_probe = 1400;
constexpr double most_etcd_bytes = 55e3;

constexpr double seconds_of_input_kept = 30;
constexpr double catch_up = 2;

/// The most that zones put on one collector, as a share of all shards. With up to three, each zone has a whole copy,
/// and with more, its share of three. A collector that fails leaves its shards to the rest of its zone.
double share_by_zones(const config::Network& network, size_t collectors) {
  std::map<std::string_view, size_t> sizes;
  for (const config::Collector& one : network.collectors) {
    if (!one.zone.empty()) ++sizes[one.zone];
  }
  double share = 0;
  for (const auto& [zone, listed] : sizes) {
    // Another number of collectors than the file's is dealt out evenly.
    const size_t size = collectors == network.collectors.size() ? listed : collectors / sizes.size();
    const double of_zone =
        sizes.size() <= replicas_per_shard
            ? 1
            : std::min(1.0, static_cast<double>(replicas_per_shard * size) / static_cast<double>(collectors));
    share = std::max(share, of_zone / static_cast<double>(std::max<size_t>(size, 2) - 1));
  }
  return share;
}

}  // namespace

Sizing size_collectors(const config::Network& network, double records_per_second, size_t collectors) {
  const auto sites = static_cast<double>(network.sites.size());
  const auto batches = static_cast<double>(network.probes.size() * slots_per_second);
  double directions = 0;
  for (const auto& [site, traffic] : config::stated_traffic_of(network))
    directions += static_cast<double>(traffic.peers);
  directions = std::min(directions, records_per_second);
  const auto working = static_cast<double>(collectors > 2 ? collectors - 1 : collectors);
  const double copies = std::min<double>(working, replicas_per_shard);
  const double share = std::max(copies / working, share_by_zones(network, collectors));
  const double held = records_per_second * share;
  const double cores =
      idle_cores + batches * seconds_a_batch + directions * seconds_a_direction + records_per_second * seconds_a_record;
  // A batch may arrive at a collector that holds none of its shards. A block is made by one that holds it.
  const double sent = input_bytes * copies * (1 - 1 / working) + result_bytes * (copies - 1);
  const auto kept = [&](double bytes_a_second, Nanos age) {
    return bytes_a_second * static_cast<double>(age / 1s) * share / usable_share;
  };
  std::map<std::string_view, double> watched_directions;
  for (const config::Watch& watch : network.watches)
    watched_directions[watch.name] += (watch.flows.src ? 1 : sites) * (watch.flows.dst ? 1 : sites);
  double pools = 0;
  for (const auto& [name, count] : watched_directions) pools += std::min(count, directions);
  return {.cores = catch_up * cores / working,
          .disk_bytes_written = catch_up * held * (input_bytes + 2 * result_bytes),
          .input_bytes = held * input_bytes * seconds_of_input_kept,
          .second_bytes = kept(records_per_second * result_bytes, network.retention.flow_seconds),
          .minute_bytes = kept(records_per_second * minute_bytes_a_record + directions * minute_bytes_a_direction / 60,
                               network.retention.flow_minutes),
          .hour_bytes = kept((directions * hour_bytes_a_direction + pools * hour_bytes_a_pool) / 3600,
                             network.retention.path_hours),
          .bytes_to_peers = catch_up * records_per_second / working * sent};
}

std::vector<Crossing> size_crossings(const config::Network& network, double records_per_second) {
  const auto all = static_cast<double>(network.collectors.size());
  const double upkeep = upkeep_bytes_a_probe * static_cast<double>(network.probes.size());
  std::vector<Crossing> crossings;
  for (const config::Site& site : network.sites) {
    Crossing crossing{&site};
    for (const config::Collector& collector : network.collectors) {
      if (collector.site == site.id) crossing.collectors.push_back(collector.member.name);
    }
    const auto inside = static_cast<double>(crossing.collectors.size());
    const double outside = all - inside;
    if (inside == 0 || outside == 0) continue;
    const double copies = std::min<double>(all, replicas_per_shard) * std::max(inside, outside) / all;
    crossing.bytes_per_second = inside * outside * upkeep + std::max(inside, outside) * most_etcd_bytes +
                                catch_up * records_per_second * copies * (input_bytes + result_bytes);
    crossings.push_back(std::move(crossing));
  }
  return crossings;
}

}  // namespace sojourn::cluster
