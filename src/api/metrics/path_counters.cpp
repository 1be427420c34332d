#include "api/metrics/path_counters.h"

#include <algorithm>
#include <ranges>

namespace sojourn::api {
namespace {

/// Chance alone rarely runs up this many packets.
constexpr double troubling_debt = 8;
constexpr Second calm_after = 3600;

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

}  // namespace

bool PathCounters::is_troubled(const Key& key, Second time, const PacketTotals& added, uint32_t one_in,
                               double max_loss) {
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
    if (worst == troubling_debt && (troubled_at_.size() < most_troubled_paths || troubled_at_.contains(key)))
      troubled_at_[key] = time;
  }
  // `end_to_end` answers only for the loss that the path's other series lack, and takes their threshold.
  const Key whole{std::get<0>(key), std::get<1>(key), match::Segment::end_to_end, config::id_of("")};
  if (const auto found = troubled_at_.find(whole); found != troubled_at_.end()) {
    const Second since = found->second;
    Second& own = troubled_at_[key];
    own = std::max(own, since);
  }
  return troubled_at_.contains(key);
}

void PathCounters::pool_calm_paths(Second time) {
  next_sweep_ = time + calm_after / 10;
  boost::unordered::erase_if(troubled_at_, [&](const auto& path) {
    const bool calm = time - path.second > calm_after;
    if (calm) series_.erase(path.first);
    return calm;
  });
  for (const auto& [path, seconds] : std::exchange(unplaced_, {})) {
    const auto& [src, dst, segment, carrier] = path;
    series_.at({src, src, segment, carrier}).series.totals.down_seconds += seconds;
  }
}

void PathCounters::add(const match::Verdict& verdict, const config::Network& network) {
  newest_ = std::max(newest_, verdict.time);
  if (verdict.time >= next_sweep_) pool_calm_paths(verdict.time);
  // `end_to_end` first, since it takes the others out of the pool with it.
  for (const match::SegmentVerdict& segment : std::views::reverse(verdict.segments)) {
    if (!segment.settled) continue;
    for (const match::Entry& entry : segment.entries) add(verdict, segment.segment, entry, network);
  }
}

void PathCounters::add(const match::Verdict& verdict, match::Segment segment, const match::Entry& entry,
                       const config::Network& network) {
  const config::SiteId src = config::id_of(verdict.src_site);
  const config::SiteId dst = config::id_of(verdict.dst_site);
  const std::string carrier = carriers_.of(verdict, segment, entry, network);
  const config::Sla* sla = network.sla(src, dst, carrier);
  const uint32_t one_in = entry.circumstances.at(entry.path.circumstances).one_in;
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

  Key key{src, dst, segment, config::id_of(carrier)};
  const bool is_down = added.down_seconds > 0;
  if (const auto earlier = unplaced_.find(key); earlier != unplaced_.end()) {
    added.down_seconds += earlier->second;
    unplaced_.erase(earlier);
  }
  // A pool is held to its own threshold, which may be the stricter.
  const auto max_loss = [&] {
    return std::min(max_loss_of(sla), max_loss_of(network.sla(src, config::id_of(""), carrier)));
  };
  const bool pooled = network.sites.size() > most_sites_unpooled &&
                      !(sla != nullptr && sla->src_site && sla->dst_site) &&
                      !is_troubled(key, verdict.time, added, one_in, max_loss());
  if (pooled && is_down) unplaced_[key] = std::exchange(added.down_seconds, 0);
  if (pooled) std::get<1>(key) = src;
  const auto [found, is_new] = series_.try_emplace(key);
  if (is_new) found->second.series = {verdict.src_site, pooled ? "" : verdict.dst_site, segment, carrier};
  found->second.series.totals += added;
  if (results::is_in_the_wan(segment)) found->second.delays.add(verdict.time, entry, entry.path);
}

std::vector<Series> PathCounters::series(Second newest_final) const {
  std::vector<Series> all;
  all.reserve(series_.size());
  for (const auto& [key, one] : series_) all.push_back(one.as_of(std::max(newest_, newest_final)));
  return all;
}

}  // namespace sojourn::api
