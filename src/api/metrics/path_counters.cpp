#include "api/metrics/path_counters.h"

#include <algorithm>

namespace sojourn::api {
namespace {

/// Chance alone rarely runs up this many packets.
constexpr double troubling_debt = 8;
constexpr Second calm_after = 3600;
constexpr Second alerting_seconds = 300;

double max_loss_of(const config::Sla* sla) {
  return (sla != nullptr ? sla->max_loss_percent : std::nullopt).value_or(1) / 100;
}

void add_second(PacketTotals& totals, match::Segment segment, const match::Entry& entry) {
  using enum results::Health;
  const match::Counts& counts = entry.path.counts;
  const results::Health health =
      results::health_of(results::Fates{.sent = counts.sent(),
                                        .delivered = counts.delivered,
                                        .lost = counts.lost,
                                        .vanished = entry.vanished,
                                        .passed = entry.passed,
                                        .is_inside_a_site = results::is_inside_a_site(segment)});
  ++(health == good                           ? totals.up_seconds
     : health == failed || health == vanished ? totals.down_seconds
                                              : totals.unknown_seconds);
}

/// Whether five minutes come near an alert. On a thin path they can do so before any debt has built up.
bool nears_an_alert(const PacketTotals& recent, uint32_t one_in, double max_loss) {
  const auto nears = [](uint64_t bad, double least, uint64_t all, double alerting_share) {
    return static_cast<double>(bad) >= std::max(least, static_cast<double>(all) * alerting_share * 0.8);
  };
  return nears(recent.lost, 10, recent.lost + recent.delivered, max_loss) ||
         nears(recent.slow, 2.0 * one_in, recent.bounded, 0.01) ||
         nears(recent.varying, 2.0 * one_in, recent.compared, 0.01);
}

}  // namespace

bool PathCounters::is_troubled(const Addition& addition, Second time, const config::Network& network) {
  const auto& [key, entry, sla, series] = addition;
  const PacketTotals& added = series.totals;
  const uint32_t one_in = entry->circumstances.at(entry->path.circumstances).one_in;
  // A pool is held to its own threshold, which may be the stricter.
  const double max_loss =
      std::min(max_loss_of(sla), max_loss_of(network.sla(std::get<0>(key), config::id_of(""), series.carrier)));
  const auto debt = [](uint64_t bad, uint64_t all, double alerting_share) {
    return static_cast<double>(bad) - static_cast<double>(all) * alerting_share / 2;
  };
  const uint64_t decided = added.delivered + added.lost;
  const Debts more{added.down_seconds >= results::least_proof ? troubling_debt : debt(added.lost, decided, max_loss),
                   debt(added.unknown, decided + added.unknown, 0.2), debt(added.slow, added.bounded, 0.01) / one_in,
                   debt(added.varying, added.compared, 0.01) / one_in};
  if (std::ranges::max(more) > 0 || debts_.contains(key)) {
    Debts& debts = debts_[key];
    for (size_t i = 0; i < debts.size(); ++i) debts[i] = std::clamp(debts[i] + more[i], 0.0, troubling_debt);
    const double worst = std::ranges::max(debts);
    if (worst == 0) debts_.erase(key);
    if (worst == troubling_debt) return true;
  }
  const auto earlier = added.lost + added.slow + added.varying > 0 ? pooled_.find(key) : pooled_.end();
  return earlier != pooled_.end() && nears_an_alert(earlier->second->as_of(time) += added, one_in, max_loss);
}

void PathCounters::pool_calm_paths(Second time) {
  next_sweep_ = time + calm_after / 10;
  const auto is_calm = [time](const auto& path) { return time - path.second.end > calm_after; };
  boost::unordered::erase_if(series_, [&](const auto& one) {
    const auto path = troubled_.find({std::get<0>(one.first), std::get<1>(one.first)});
    return path != troubled_.end() && is_calm(*path) && !named_.contains(one.first);
  });
  boost::unordered::erase_if(troubled_, is_calm);
  boost::unordered::erase_if(pooled_, [time](const auto& path) { return path.second->is_over(time); });
  for (const auto& [path, seconds] : std::exchange(unplaced_, {})) {
    const auto& [src, dst, segment, carrier, hub] = path;
    series_.at({src, src, segment, carrier, hub}).series.totals.down_seconds += seconds;
  }
}

void PathCounters::add(const match::Verdict& verdict, const config::Network& network) {
  newest_ = std::max(newest_, verdict.time);
  if (verdict.time >= next_sweep_) pool_calm_paths(verdict.time);
  std::vector<Addition> additions;
  for (const match::SegmentVerdict& segment : verdict.segments) {
    if (!segment.settled) continue;
    for (const match::Entry& entry : segment.entries)
      additions.push_back(addition_of(verdict, segment.segment, entry, network));
  }
  const bool has_pools = network.sites.size() > most_sites_unpooled;
  const std::pair path{config::id_of(verdict.src_site), config::id_of(verdict.dst_site)};
  for (const Addition& one : additions) {
    if (has_pools && is_troubled(one, verdict.time, network) &&
        (troubled_.size() < most_troubled_paths || troubled_.contains(path)))
      troubled_.try_emplace(path, SlotRange{newest_, newest_}).first->second.end = newest_;
  }
  for (Addition& one : additions) {
    const bool is_named = one.sla != nullptr && one.sla->src_site && one.sla->dst_site;
    if (is_named) named_.insert(one.key);
    count(std::move(one), verdict.time, has_pools && !is_named && !troubled_.contains(path));
  }
}

PathCounters::Addition PathCounters::addition_of(const match::Verdict& verdict, match::Segment segment,
                                                 const match::Entry& entry, const config::Network& network) {
  const config::SiteId src = config::id_of(verdict.src_site);
  const config::SiteId dst = config::id_of(verdict.dst_site);
  const std::string carrier = carriers_.of(verdict, segment, entry, network);
  const config::Sla* sla = network.sla(src, dst, carrier);
  PacketTotals added = counts_of(entry, entry.path);
  if (results::is_in_the_wan(segment)) {
    add_delays(added, entry, entry.path, sla);
    added.vanished = entry.vanished;
  }
  if (entry.traffic) {
    added.packets = entry.traffic->packets;
    added.bytes = entry.traffic->bytes;
  }
  add_second(added, segment, entry);

  std::string hub = hub_label_of(segment, entry.from, verdict.src_site, network);
  const Key key{src, dst, segment, config::id_of(carrier), config::id_of(hub)};
  if (const auto earlier = unplaced_.find(key); earlier != unplaced_.end()) {
    added.down_seconds += earlier->second;
    unplaced_.erase(earlier);
  }
  return {key, &entry, sla, {verdict.src_site, verdict.dst_site, segment, carrier, "", added, {}, std::move(hub)}};
}

void PathCounters::count(Addition addition, Second time, bool is_pooled) {
  auto& [key, entry, sla, series] = addition;
  PacketTotals added = std::exchange(series.totals, {});
  if (is_pooled) {
    const bool is_down = added.up_seconds + added.unknown_seconds == 0;
    if (is_down) unplaced_[key] = std::exchange(added.down_seconds, 0);
    std::unique_ptr<RecentTotals>& recent = pooled_[key];
    if (!recent) recent = std::make_unique<RecentTotals>();
    recent->add(time, added);
    std::get<1>(key) = std::get<0>(key);
    series.dst_site.clear();
  }
  KeptSeries& kept = series_[key];
  if (kept.series.src_site.empty()) kept.series = std::move(series);
  kept.series.totals += added;
  if (results::is_in_the_wan(kept.series.segment)) kept.delays.add(time, *entry, entry->path);
}

std::vector<Series> PathCounters::series(Second newest_final) const {
  std::vector<Series> all;
  all.reserve(series_.size());
  for (const auto& [key, one] : series_) {
    const Second now = std::max(newest_, newest_final);
    all.push_back(one.as_of(now));
    if (const auto earlier = pooled_.find(key); earlier != pooled_.end())
      all.back().recently_pooled = earlier->second->as_of(now);
    const auto trouble = troubled_.find({std::get<0>(key), std::get<1>(key)});
    all.back().has_just_left_its_pool =
        trouble != troubled_.end() && !named_.contains(key) && now - trouble->second.begin < alerting_seconds;
  }
  return all;
}

}  // namespace sojourn::api
