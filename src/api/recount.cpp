#include "api/recount.h"

#include <algorithm>
#include <map>

#include "api/export/sla_report.h"
#include "api/json_values.h"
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
constexpr uint64_t least_beyond = 3;
constexpr uint64_t least_unavailable = 5;

/// The fewest of a row's timed packets that are beyond the limit, in hundredths.
uint64_t fewest_beyond(const auto& figures, double error_bound, std::optional<Nanos> limit, uint64_t packets) {
  if (!limit) return 0;
  const double bar = in_micros(*limit) + error_bound + figures.percentile_error.value_or(0);
  return packets * (figures.p50 > bar ? 50 : figures.p99 > bar ? 1 : 0);
}

/// The rows of one series, which has all of a carrier's probes.
struct Sum {
  config::Sla sla;
  results::Estimates packets;
  uint64_t lost = 0;
  uint64_t timed = 0;
  uint64_t timed_packets = 0;
  uint64_t slow = 0;  ///< This and the next are in hundredths of a packet.
  uint64_t varying = 0;
  uint64_t unavailable = 0;
  uint64_t suspected = 0;

  void add(const Row& row) {
    packets += row.estimates();
    lost += row.lost;
    unavailable += row.availability && row.segment == Segment::wan ? row.availability->unavailable : 0;
    for (const results::Episode& episode : row.episodes) {
      if (episode.trouble == results::Trouble::outage && episode.suspected) suspected += episode.end - episode.start;
    }
    if (!row.delay || !row.variation) return;
    const uint64_t own = row.delay->error_bound ? row.estimates().timed : row.delay->count * row.one_in;
    timed += row.delay->count;
    timed_packets += own;
    if (row.delay->error_bound) slow += fewest_beyond(*row.delay, *row.delay->error_bound, sla.max_p99_delay, own);
    varying += fewest_beyond(*row.variation, row.variation->error_bound, sla.max_p99_variation, own);
  }
};

/// The counters may have had a shared sum's packets in either of two series, so it takes the laxer of their thresholds.
config::Sla sla_for(const Row& row, const config::Network& network, const std::string& watch) {
  const auto under = [&](const std::string& carrier) {
    const config::Sla* sla = network.sla(config::id_of(row.src_site), config::id_of(row.dst_site), carrier, watch);
    return sla != nullptr ? *sla : config::Sla();
  };
  config::Sla sla = under(carrier_label_of(row.carrier, row.other_carriers));
  if (row.other_carriers.empty()) return sla;
  const config::Sla own = under(row.carrier);
  if (own.max_loss_percent > sla.max_loss_percent.value_or(usual_max_loss_percent))
    sla.max_loss_percent = own.max_loss_percent;
  for (const auto limit : {&config::Sla::max_p99_delay, &config::Sla::max_p99_variation}) {
    if (sla.*limit) sla.*limit = std::max(sla.*limit, own.*limit);
  }
  return sla;
}

Row without_trouble(Row row) {
  row.delivered += std::exchange(row.lost, 0);
  if (row.estimated) row.estimated->delivered += std::exchange(row.estimated->lost, 0);
  if (row.delay) row.delay->p50 = row.delay->p99 = 0;
  if (row.variation) row.variation = results::Variation();
  row.availability.reset();
  return row;
}

bool is_shared(const Row& row) { return !row.other_carriers.empty(); }

/// One sum at a time, since a query with a step has the cluster close idle time, which a scrape must not.
void read_minutes(ClusterReader& cluster, results::Query rest, results::Answer so_far,
                  const ClusterReader::Answered& done) {
  if (rest.start >= rest.end) return done(std::move(so_far));
  results::Query minute = rest;
  rest.start = minute.end = std::min<Second>(rest.start + 60, rest.end);
  cluster.query_all_pages(
      minute, std::nullopt, cluster.deadline(),
      [&cluster, rest, done](results::Answer all) { read_minutes(cluster, rest, std::move(all), done); },
      std::move(so_far));
}

}  // namespace

std::vector<Row> by_way(std::vector<Row> minutes) {
  std::vector<std::string> crossed;
  for (std::vector<std::string> last; Row & minute : minutes) {
    if (is_shared(minute)) crossed = minute.other_carriers;
    // Nothing arrives in an outage to show the way.
    const std::vector<std::string> before = minute.delivered > 0 ? std::exchange(last, minute.other_carriers) : last;
    const bool had_an_outage = minute.availability && minute.availability->unavailable > 0;
    if (!is_shared(minute) && (minute.delivered == 0 || had_an_outage)) minute.other_carriers = before;
  }
  if (std::ranges::all_of(minutes, is_shared) || crossed.empty()) return minutes;
  std::vector<Row> rows = minutes;
  for (const Row& minute : minutes)
    rows.emplace_back(without_trouble(minute)).other_carriers =
        is_shared(minute) ? std::vector<std::string>() : crossed;
  return rows;
}

std::vector<Breach> breaches_in(std::span<const Row> rows, const config::Network& network, const std::string& watch) {
  std::map<Breach, Sum> sums;
  for (const Row& row : rows) {
    if (!watch.empty() && row.segment != Segment::wan && row.segment != Segment::end_to_end) continue;
    const Breach series{"",           watch,       row.src_site,
                        row.dst_site, row.segment, carrier_label_of(row.carrier, row.other_carriers)};
    sums.try_emplace(series, Sum{sla_for(row, network, watch)}).first->second.add(row);
  }
  // `end_to_end` takes its carriers' highest threshold, and on a path answers only for what no other segment shows.
  struct Parts {
    uint64_t lost = 0;
    std::optional<double> max_loss_percent;
  };
  std::map<std::pair<std::string_view, std::string_view>, Parts> parts;
  for (const auto& [series, sum] : sums) {
    if (series.segment == Segment::end_to_end) continue;
    Parts& own = parts[{series.src_site, series.dst_site}];
    own = {own.lost + (watch.empty() ? sum.packets.lost : 0), std::max(own.max_loss_percent, sum.sla.max_loss_percent)};
  }

  std::vector<Breach> breaches;
  for (const auto& [series, sum] : sums) {
    const auto add_if = [&, &series = series](bool is_so, std::string_view kind) {
      if (is_so) breaches.emplace_back(series).kind = kind;
    };
    const config::Sla& sla = sum.sla;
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
    add_if(sum.suspected >= least_unavailable && static_cast<double>(sum.suspected) > max_loss * window, "suspected");
    if (!has_own || sum.timed_packets == 0) continue;
    const auto is_too_many = [&, &sum = sum](uint64_t hundredths) {
      const double percent = static_cast<double>(hundredths) / static_cast<double>(sum.timed_packets);
      return percent >= 1 && ((watch.empty() && sum.timed >= least_timed_on_a_path) ||
                              percent * static_cast<double>(sum.timed) >= 100 * least_beyond);
    };
    add_if(is_too_many(sum.slow), "delay");
    add_if(is_too_many(sum.varying), "variation");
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
    read_all(overview.network, paths);
  }
  return found_;
}

void Recount::read_all(const config::NetworkPtr& network, const results::Query& paths) {
  results::Query outages = paths;
  outages.segment = Segment::wan;
  outages.episodes = true;
  std::vector<Reading> readings{{"", outages}, {"", paths}};
  std::set<std::string> watches;
  for (const config::Watch& watch : network->watches) {
    if (watches.insert(watch.name).second) readings.push_back({watch.name, for_watch(paths, *network, watch.name)});
  }
  seldom_crossing_.clear();
  read(network, std::make_shared<std::vector<Reading>>(std::move(readings)), {});
}

void Recount::split_crossings(const Reading& reading, results::Answer sums, ClusterReader::Answered done) {
  std::set<results::SitePair> directions;
  for (Row& row : sums.rows) {
    // Episodes do not come by the minute.
    if (reading.query.episodes && seldom_crossing_.contains(crossing_key(row))) row.other_carriers.clear();
    if (is_shared(row)) directions.emplace(config::id_of(row.src_site), config::id_of(row.dst_site));
  }
  if (directions.empty() || reading.query.episodes) return done(std::move(sums));
  results::Query query = reading.query;
  query.directions.emplace(directions.begin(), directions.end());
  const bool is_of_paths = reading.watch.empty();
  read_minutes(cluster_, query, {}, [=, this](const results::Answer& answer) mutable {
    std::map<std::pair<std::array<std::string, 4>, Segment>, std::vector<Row>> by_path;
    for (const Row& minute : answer.rows) by_path[{crossing_key(minute), minute.segment}].push_back(minute);
    for (Row& sum : std::exchange(sums.rows, {})) {
      const std::vector<Row>& minutes = by_path[{crossing_key(sum), sum.segment}];
      const auto shared = std::ranges::count_if(minutes, is_shared);
      if (!is_shared(sum) || shared == std::ssize(minutes)) {
        sums.rows.push_back(std::move(sum));
        continue;
      }
      if (is_of_paths && 2 * shared < std::ranges::count_if(minutes, &Row::delivered))
        seldom_crossing_.insert(crossing_key(sum));
      std::ranges::move(by_way(minutes), std::back_inserter(sums.rows));
    }
    done(std::move(sums));
  });
}

void Recount::read(const config::NetworkPtr& network, const Readings& readings, std::set<Breach> so_far) {
  if (readings->empty()) {
    found_.assign(so_far.begin(), so_far.end());
    read_at_ = loop_.steady_now();
    reading_ = false;
    return;
  }
  const Reading reading = std::move(readings->back());
  readings->pop_back();
  auto judge = [=, this](results::Answer answer) mutable {
    // It would answer for the loss of the segments that are missing.
    const bool may_lack_any = !std::ranges::all_of(
        answer.unavailable, [](const std::string& note) { return note.starts_with(results::silent_seconds); });
    std::erase_if(answer.rows, [&](const Row& row) {
      return reading.watch.empty() && row.segment == Segment::end_to_end &&
             (may_lack_any || answer.silences.contains({config::id_of(row.src_site), config::id_of(row.dst_site)}));
    });
    for (Breach& breach : breaches_in(answer.rows, *network, reading.watch)) {
      // That query leaves out a carrier's other probes.
      if (reading.query.episodes == (breach.kind == "suspected")) so_far.insert(std::move(breach));
    }
    read(network, readings, std::move(so_far));
  };
  cluster_.query_all_pages(reading.query, std::nullopt, cluster_.deadline(),
                           [=, this](results::Answer sums) { split_crossings(reading, std::move(sums), judge); });
}

}  // namespace sojourn::api
