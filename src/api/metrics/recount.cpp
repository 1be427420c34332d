#include "api/metrics/recount.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "api/metrics/packet_totals.h"
#include "reports/json_values.h"
#include "reports/sla/report_queries.h"
#include "results/sketch.h"
#include "store/inventory.h"

namespace sojourn::api {
namespace {

using reports::in_micros;

using results::Row;
using results::Segment;

constexpr Second window = 300;
constexpr Nanos between_readings = 15s;
/// Scrapes may be a minute apart.
constexpr Nanos longest_use = 150s;
/// What the sums show waits for this.
constexpr Nanos longest_looking = 10s;

// These are the rules' own.
constexpr double usual_max_loss_percent = 1;
constexpr uint64_t least_lost_on_a_path = 10;
constexpr uint64_t least_on_a_watch = 3;
constexpr uint64_t least_timed_on_a_path = 100;
constexpr uint64_t least_beyond = 3;
constexpr uint64_t least_unavailable = 5;
constexpr size_t least_counts_of_an_outage = 8;

/// The fewest of a sum's timed packets that are beyond the limit, in hundredths.
uint64_t fewest_beyond(const auto& figures, double error_bound, std::optional<Nanos> limit, uint64_t packets) {
  if (!limit) return 0;
  const double bar = in_micros(*limit) + error_bound + figures.percentile_error.value_or(0);
  return packets * (figures.p50 > bar ? 50 : figures.p99 > bar ? 1 : 0);
}

/// The fewest of one second's samples that its exact figures allow to lie above `bar`.
uint64_t fewest_above(const results::Delay& delay, double bar) {
  if (delay.max <= bar) return 0;
  if (delay.min > bar) return delay.count;
  const uint64_t middle = results::rank_of(50, delay.count);
  const uint64_t by_rank = delay.p50 > bar   ? delay.count - middle
                           : delay.p99 > bar ? delay.count - results::rank_of(99, delay.count)
                                             : 1;
  if (delay.p50 > bar) return by_rank;
  // What the mean has beyond the most that samples at or under the bar could give it. It is rounded to a tenth.
  const auto all = static_cast<double>(delay.count);
  const double excess = all * (delay.mean - 0.1 - bar) + static_cast<double>(middle + 1) * (bar - delay.p50);
  return std::max(by_rank, static_cast<uint64_t>(std::ceil(std::max(excess, 0.0) / (delay.max - bar))));
}

/// The rows of one series, which has all of a carrier's probes.
struct Sum {
  config::Sla sla;
  results::Estimates packets;
  uint64_t lost = 0;
  uint64_t timed = 0;
  uint64_t timed_packets = 0;
  uint64_t slow = 0;  ///< This and the next three are in hundredths of a packet.
  uint64_t varying = 0;
  uint64_t slow_by_second = 0;
  uint64_t varying_by_second = 0;
  uint64_t unavailable = 0;
  uint64_t suspected = 0;

  void add(const Row& row) {
    packets += row.estimates();
    lost += row.lost;
    unavailable += row.availability ? row.availability->unavailable : 0;
    for (const results::Episode& episode : row.episodes) {
      if (episode.trouble == results::Trouble::outage && episode.suspected) suspected += episode.end - episode.start;
    }
    if (!row.delay || !row.variation) return;
    const uint64_t own = row.delay->error_bound ? row.estimates().timed : row.delay->count * row.one_in;
    timed += row.delay->count;
    timed_packets += own;
    const uint64_t all = std::max<uint64_t>(row.delay->count, 1);
    const auto beyond = [&](const auto& figures, std::span<const double> highest, double error_bound,
                            std::optional<Nanos> limit) {
      const uint64_t samples =
          std::ranges::count_if(highest, [&](double us) { return limit && us > in_micros(*limit) + error_bound; });
      return std::max(fewest_beyond(figures, error_bound, limit, own), (100 * samples * own + all - 1) / all);
    };
    if (row.delay->error_bound)
      slow += beyond(*row.delay, row.highest_delays, *row.delay->error_bound, sla.max_p99_delay);
    varying += beyond(*row.variation, row.highest_variations, row.variation->error_bound, sla.max_p99_variation);
  }

  /// One that add() has had in a sum.
  void add_second(const Row& row) {
    if (!row.delay || !row.delay->error_bound || !row.variation) return;
    const auto above = [&](double base, std::optional<Nanos> limit) {
      return limit ? 100 * fewest_above(*row.delay, base + in_micros(*limit)) * row.one_in : 0;
    };
    slow_by_second += above(*row.delay->error_bound, sla.max_p99_delay);
    varying_by_second += above(row.delay->min + row.variation->error_bound, sla.max_p99_variation);
  }
};

Breach series_of(const Row& row, const config::Network& network, const std::string& watch, std::string_view kind = "") {
  return {kind,
          watch,
          row.src_site,
          row.dst_site,
          row.segment,
          carrier_label_of(row.carrier, row.other_carriers),
          hub_label_of(row.segment, row.from, row.src_site, network)};
}

config::Sla sla_under(const std::string& carrier, const Row& row, const config::Network& network,
                      const std::string& watch) {
  const config::Sla* sla = network.sla(config::id_of(row.src_site), config::id_of(row.dst_site), carrier, watch);
  return sla != nullptr ? *sla : config::Sla();
}

/// The counters may have had a shared sum's packets in either of two series, so it takes the laxer of their thresholds.
config::Sla sla_for(const Row& row, const config::Network& network, const std::string& watch) {
  config::Sla sla = sla_under(carrier_label_of(row.carrier, row.other_carriers), row, network, watch);
  if (row.other_carriers.empty()) return sla;
  const config::Sla own = sla_under(row.carrier, row, network, watch);
  if (own.max_loss_percent > sla.max_loss_percent.value_or(usual_max_loss_percent))
    sla.max_loss_percent = own.max_loss_percent;
  for (const auto limit : {&config::Sla::max_p99_delay, &config::Sla::max_p99_variation}) {
    if (sla.*limit) sla.*limit = std::max(sla.*limit, own.*limit);
  }
  return sla;
}

/// The segments that make up another. That one takes their highest threshold, and answers only for what they do not
/// show.
struct Parts {
  uint64_t lost = 0;
  uint64_t unavailable = 0;
  std::optional<double> max_loss_percent;
};

/// Of each `end_to_end`, and of each `wan` that has legs and no threshold of its own.
std::map<Breach, Parts> parts_of_wholes(const std::map<Breach, Sum>& sums) {
  std::map<Breach, Parts> parts;
  for (const auto& [series, sum] : sums) {
    if (series.segment == Segment::end_to_end) continue;
    Breach whole{"", series.watch, series.src_site, series.dst_site, Segment::end_to_end};
    std::optional<double> limit = sum.sla.max_loss_percent;
    // A watch's `end_to_end` subtracts nothing, so it must allow what a carrier with no threshold may lose.
    if (!limit && (!series.watch.empty() || series.segment == results::Segment::leg) && !series.carrier.empty())
      limit = usual_max_loss_percent;
    const auto add = [&](uint64_t lost, uint64_t unavailable) {
      Parts& own = parts[whole];
      own = {own.lost + lost, own.unavailable + unavailable, std::max(own.max_loss_percent, limit)};
    };
    if (!match::is_part_of_wan(series.segment)) {
      add(series.watch.empty() ? sum.packets.lost : 0, sum.unavailable);
      continue;
    }
    add(0, 0);
    whole.segment = Segment::wan;
    if (sums.contains(whole) && !sums.at(whole).sla.max_loss_percent) add(sum.packets.lost, 0);
  }
  return parts;
}

Parts parts_of(Breach series, const std::map<Breach, Parts>& all) {
  if (series.segment == Segment::end_to_end) series.carrier.clear();
  return all.contains(series) ? all.at(series) : Parts();
}

Row without_trouble(Row row) {
  row.delivered += std::exchange(row.lost, 0);
  if (row.estimated) row.estimated->delivered += std::exchange(row.estimated->lost, 0);
  if (row.delay) row.delay->p50 = row.delay->p99 = row.delay->max = 0;
  if (row.variation) row.variation = results::Variation();
  row.availability.reset();
  row.highest_delays = row.highest_variations = {};
  return row;
}

bool is_shared(const Row& row) { return !row.other_carriers.empty(); }

/// One sum at a time, since a query with a step of minutes has the cluster close idle time, which a scrape must not.
void read_minutes(ClusterReader& cluster, results::Query rest, results::Answer so_far,
                  const ClusterReader::Answered& done) {
  if (rest.start >= rest.end) return done(std::move(so_far));
  results::Query minute = rest;
  rest.start = minute.end = std::min<Second>(rest.start + 60, rest.end);
  cluster.query_all_pages(
      minute, std::nullopt, {},
      [&cluster, rest, done](results::Answer all) { read_minutes(cluster, rest, std::move(all), done); },
      std::move(so_far));
}

/// The paths whose sums have packets beyond a limit, and cannot show whether they are too many: a percentile tells only
/// of 1% of them, and a shared sum not of which way they took. The likeliest come first.
std::vector<results::Query> doubts_in(std::span<const Row> sums, const std::set<Breach>& found, results::Query query,
                                      const config::Network& network, const std::string& watch) {
  std::map<std::pair<results::SitePair, Segment>, bool> is_likely;
  for (const Row& row : sums) {
    if (!row.delay || !row.variation) continue;
    if (!results::is_in_the_wan(row.segment) && (watch.empty() || row.segment != Segment::end_to_end)) continue;
    const auto consider = [&](std::string_view kind, const auto& figures, std::optional<Nanos> limit) {
      if (!limit || figures.max <= in_micros(*limit) || found.contains(series_of(row, network, watch, kind))) return;
      const bool is_high = figures.p99 + figures.percentile_error.value_or(0) > in_micros(*limit);
      if (is_high || is_shared(row))
        is_likely[{{config::id_of(row.src_site), config::id_of(row.dst_site)}, row.segment}] |= is_high;
    };
    for (const std::string& carrier : {row.carrier, carrier_label_of(row.carrier, row.other_carriers)}) {
      const config::Sla sla = sla_under(carrier, row, network, watch);
      consider("delay", *row.delay, sla.max_p99_delay);
      consider("variation", *row.variation, sla.max_p99_variation);
    }
  }
  std::vector<results::Query> doubts;
  for (const bool wanted : {true, false}) {
    for (const auto& [path, likely] : is_likely) {
      query.directions = std::vector{path.first};
      query.segment = path.second;
      if (likely == wanted) doubts.push_back(query);
    }
  }
  return doubts;
}

/// Reads doubtful paths as the counters do: second by second, with a sum for each way that their seconds took.
class CloserLook : public std::enable_shared_from_this<CloserLook> {
 public:
  using Done = std::function<void(std::set<Breach>)>;

  CloserLook(ClusterReader& cluster, config::NetworkPtr network, std::string watch, std::vector<results::Query> paths,
             std::set<Breach> found, Done done)
      : cluster_(cluster),
        network_(std::move(network)),
        watch_(std::move(watch)),
        paths_(std::move(paths)),
        found_(std::move(found)),
        done_(std::move(done)) {}

  void read_path(size_t index, Nanos deadline) {
    if (index == paths_.size() || cluster_.is_past(deadline)) return done_(std::move(found_));
    results::Query query = paths_[index];
    query.step = 1;
    query.limit = results::Query().limit;
    query.by_carrier = false;
    cluster_.query(query, [=, self = shared_from_this()](results::Answer answer) {
      // A part of the time would give shares that the whole does not have.
      self->seconds_ = answer.next.empty() ? std::move(answer.rows) : std::vector<Row>();
      for (const Row& row : self->seconds_) {
        if (row.delay) self->ways_[{row.from, row.carrier, row.other_carriers}].add(row.time);
      }
      self->read_ways(index, deadline, {});
    });
  }

 private:
  void read_ways(size_t index, Nanos deadline, results::Answer sums) {
    if (ways_.empty()) {
      for (Breach& breach : breaches_in(sums.rows, *network_, watch_, seconds_)) {
        if (breach.kind == "delay" || breach.kind == "variation") found_.insert(std::move(breach));
      }
      return read_path(index + 1, deadline);
    }
    const auto way = ways_.extract(ways_.begin());
    results::Query query = paths_[index];
    query.from = std::get<0>(way.key());
    for (const SlotRange& others : RangeSet({query.start, query.end}) - way.mapped())
      query.exclusions.push_back({others.begin, others.end});
    cluster_.query_all_pages(
        query, std::nullopt, {},
        [=, self = shared_from_this()](results::Answer all) { self->read_ways(index, deadline, std::move(all)); },
        std::move(sums));
  }

  ClusterReader& cluster_;
  config::NetworkPtr network_;
  std::string watch_;
  std::vector<results::Query> paths_;
  std::set<Breach> found_;
  Done done_;
  std::vector<Row> seconds_;
  /// Those still to be summed, by `from`, its carrier and the others.
  std::map<std::tuple<std::string, std::string, std::vector<std::string>>, RangeSet> ways_;
};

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

std::vector<Breach> breaches_in(std::span<const Row> rows, const config::Network& network, const std::string& watch,
                                std::span<const Row> seconds) {
  std::map<Breach, Sum> sums;
  for (const Row& row : rows) {
    if (!watch.empty() && !results::is_in_the_wan(row.segment) && row.segment != Segment::end_to_end) continue;
    sums.try_emplace(series_of(row, network, watch), Sum{sla_for(row, network, watch)}).first->second.add(row);
  }
  for (const Row& second : seconds) {
    if (const auto sum = sums.find(series_of(second, network, watch)); sum != sums.end())
      sum->second.add_second(second);
  }
  const std::map<Breach, Parts> parts = parts_of_wholes(sums);

  std::vector<Breach> breaches;
  for (const auto& [series, sum] : sums) {
    const auto add_if = [&, &series = series](bool is_so, std::string_view kind) {
      if (is_so) breaches.emplace_back(series).kind = kind;
    };
    const config::Sla& sla = sum.sla;
    const Parts others = parts_of(series, parts);
    const bool has_own = !watch.empty() || series.segment != Segment::end_to_end;
    const config::Site* source = network.site(config::id_of(series.src_site));
    const size_t counts = std::max(least_counts_of_an_outage, source != nullptr ? source->probes.size() : 0);
    const uint64_t unavailable = sum.unavailable - std::min(sum.unavailable, counts * others.unavailable);
    const double borrowed = others.max_loss_percent.value_or(usual_max_loss_percent);
    const double max_loss = (has_own ? sla.max_loss_percent.value_or(borrowed) : borrowed) / 100;
    const auto lost = static_cast<double>(sum.packets.lost - std::min(sum.packets.lost, others.lost));
    add_if((sum.lost >= (watch.empty() ? least_lost_on_a_path : least_on_a_watch) &&
            lost > max_loss * static_cast<double>(sum.packets.lost + sum.packets.delivered)) ||
               (unavailable >= least_unavailable && static_cast<double>(unavailable) > max_loss * window),
           "loss");
    add_if(sum.suspected >= least_unavailable && static_cast<double>(sum.suspected) > max_loss * window, "suspected");
    if ((watch.empty() && !results::is_in_the_wan(series.segment)) || sum.timed_packets == 0) continue;
    const auto is_too_many = [&, &sum = sum](uint64_t hundredths) {
      const double percent = static_cast<double>(hundredths) / static_cast<double>(sum.timed_packets);
      return percent >= 1 && ((watch.empty() && sum.timed >= least_timed_on_a_path) ||
                              static_cast<double>(hundredths) * static_cast<double>(sum.timed) >=
                                  static_cast<double>(100 * least_beyond * sum.timed_packets));
    };
    add_if(is_too_many(std::max(sum.slow, sum.slow_by_second)), "delay");
    add_if(is_too_many(std::max(sum.varying, sum.varying_by_second)), "variation");
  }
  return breaches;
}

Recount::Recount(Loop& loop, ClusterReader& cluster, Nanos started)
    : loop_(loop), cluster_(cluster), needed_until_(started + window * 1s), read_at_(started - longest_use) {}

void Recount::take_over(const Overview& overview, std::span<Series> paths) {
  // The status lists a shard for two minutes, and this makes up the five.
  constexpr Nanos after_its_listing = 3min;
  const Nanos now = loop_.steady_now();
  for (const results::Shard shard : overview.status.shards_lately_led_elsewhere) led_elsewhere_at_[shard] = now;
  for (Series& path : paths) {
    if (!path.has_just_left_its_pool) continue;
    const auto lane = config::Lane::between(config::id_of(path.src_site), config::id_of(path.dst_site));
    const auto elsewhere = led_elsewhere_at_.find(store::shard_of(lane));
    path.awaits_recount = elsewhere != led_elsewhere_at_.end() && now - elsewhere->second < after_its_listing;
    if (path.awaits_recount) needed_until_ = std::max(needed_until_, now + longest_use);
  }
}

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
  outages.with_legs = true;
  outages.episodes = true;
  std::vector<Reading> readings{{"", outages}, {"", paths}};
  std::set<std::string> watches;
  for (const config::Watch& watch : network->watches) {
    if (watches.insert(watch.name).second)
      readings.push_back({watch.name, reports::for_watch(paths, *network, watch.name)});
  }
  seldom_crossing_.clear();
  looking_left_ = longest_looking;
  read(network, std::make_shared<std::vector<Reading>>(std::move(readings)), {});
}

void Recount::split_crossings(const Reading& reading, results::Answer sums, ClusterReader::Answered done) {
  std::set<results::SitePair> directions;
  for (Row& row : sums.rows) {
    // Episodes do not come by the minute.
    if (reading.query.episodes && seldom_crossing_.contains(reports::crossing_key(row))) row.other_carriers.clear();
    if (is_shared(row)) directions.emplace(config::id_of(row.src_site), config::id_of(row.dst_site));
  }
  if (directions.empty() || reading.query.episodes) return done(std::move(sums));
  results::Query query = reading.query;
  query.directions.emplace(directions.begin(), directions.end());
  const bool is_of_paths = reading.watch.empty();
  read_minutes(cluster_, query, {}, [=, this](const results::Answer& answer) mutable {
    std::map<std::pair<std::array<std::string, 4>, Segment>, std::vector<Row>> by_path;
    for (const Row& minute : answer.rows) by_path[{reports::crossing_key(minute), minute.segment}].push_back(minute);
    for (Row& sum : std::exchange(sums.rows, {})) {
      const std::vector<Row>& minutes = by_path[{reports::crossing_key(sum), sum.segment}];
      const auto shared = std::ranges::count_if(minutes, is_shared);
      if (!is_shared(sum) || shared == std::ssize(minutes)) {
        sums.rows.push_back(std::move(sum));
        continue;
      }
      if (is_of_paths && 2 * shared < std::ranges::count_if(minutes, &Row::delivered))
        seldom_crossing_.insert(reports::crossing_key(sum));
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
    // What this collector has of those minutes is an ever shorter tail of the time before it was cut off.
    if (has_any(answer.unavailable, {results::Omission::Kind::cut_off})) answer.rows.clear();
    // It would answer for the loss of the segments that are missing.
    const bool may_lack_any = lacks_rows(answer.unavailable);
    std::erase_if(answer.rows, [&](const Row& row) {
      return reading.watch.empty() && row.segment == Segment::end_to_end &&
             (may_lack_any || answer.silences.contains({config::id_of(row.src_site), config::id_of(row.dst_site)}));
    });
    for (Breach& breach : breaches_in(answer.rows, *network, reading.watch)) {
      // That query leaves out a carrier's other probes.
      if (reading.query.episodes == (breach.kind == "suspected")) so_far.insert(std::move(breach));
    }
    if (reading.query.episodes) return read(network, readings, std::move(so_far));
    auto doubts = doubts_in(answer.rows, so_far, reading.query, *network, reading.watch);
    const Nanos deadline = cluster_.deadline(looking_left_);
    const auto go_on = [=, this](std::set<Breach> found) {
      looking_left_ = deadline - loop_.steady_now();
      read(network, readings, std::move(found));
    };
    std::make_shared<CloserLook>(cluster_, network, reading.watch, std::move(doubts), std::move(so_far), go_on)
        ->read_path(0, deadline);
  };
  cluster_.query_all_pages(reading.query, std::nullopt, {},
                           [=, this](results::Answer sums) { split_crossings(reading, std::move(sums), judge); });
}

}  // namespace sojourn::api
