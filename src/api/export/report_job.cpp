#include "api/export/report_job.h"

#include <algorithm>
#include <set>

#include "api/incidents/crossings.h"
#include "config/history.h"

namespace sojourn::api {
namespace {

/// Whether all that arrived came by the window's carrier.
bool kept_to(const config::Maintenance& window, const results::Row& row, const auto& is_its_probe) {
  return row.to.empty() ? row.other_carriers == std::vector{window.carrier} : std::ranges::all_of(row.to, is_its_probe);
}

/// How many of the parts before one tell its usual way, and its usual traffic.
constexpr ptrdiff_t votes = 3;

uint64_t seconds_down(const results::Row& part) {
  return part.availability ? part.availability->unavailable + part.availability->suspect : 0;
}

/// Whether it worked for seconds on end between its outages, as a way that flaps does. The few flows that get round a
/// dead way make good seconds only here and there.
bool flapped(const results::Row& part) {
  constexpr uint64_t least_time_up = 3;
  const results::Availability time = part.availability.value_or(results::Availability());
  return time.outages > 0 && time.available >= least_time_up * time.outages;
}

/// Which parts show a path's way. The strays that get through an outage do not change whose it is. Time up cannot tell
/// them alone: they are all the traffic once senders have backed off, and a way that flaps can be down for most of it.
std::vector<bool> voters_among(std::span<const results::Row> parts, const auto& is_its_probe) {
  constexpr uint64_t most_strays = 10;
  constexpr uint64_t steepest_fall = 20;
  std::vector<bool> voters;
  std::vector<uint64_t> deliveries;
  for (size_t at = 0; at < parts.size(); ++at) {
    const results::Row& part = parts[at];
    std::vector last(deliveries.end() - std::min(votes, std::ssize(deliveries)), deliveries.end());
    std::ranges::sort(last);
    const uint64_t packets = part.estimates().delivered;
    const bool has_many = part.delivered > most_strays;
    const bool has_its_share = last.empty() || steepest_fall * packets >= last[(last.size() - 1) / 2];
    const bool is_up = seconds_down(part) <= 4 * part.availability.value_or(results::Availability()).available;
    const std::span around(&parts[at - (at > 0 ? 1 : 0)], &parts[std::min(at + 1, parts.size() - 1)] + 1);
    const bool is_calm = std::ranges::none_of(around, seconds_down);
    const bool took_one_way = std::ranges::all_of(part.to, is_its_probe) || std::ranges::none_of(part.to, is_its_probe);
    voters.push_back(is_up ? part.delivered > 0 && (has_many || has_its_share || is_calm)
                           : has_many && has_its_share && took_one_way && flapped(part));
    if (voters.back()) deliveries.push_back(packets);
  }
  for (size_t at = 0; deliveries.empty() && at < parts.size(); ++at) voters[at] = parts[at].delivered > 0;
  return voters;
}

/// The time in the window for which a path was on its carrier. A part with trouble, or with both ways, goes by the
/// parts before it: one stray packet makes no way usual, and where traffic goes after a failure says nothing of what
/// failed. `parts` are in order of time.
RangeSet crossed_in(const config::Maintenance& window, std::span<const results::Row> parts, const auto& is_its_probe) {
  const std::vector<bool> voters = voters_among(parts, is_its_probe);
  const auto has_a_vote = [&](const results::Row& part) { return voters[&part - parts.data()]; };
  std::vector<bool> ways;
  for (const results::Row& part : parts) {
    if (has_a_vote(part)) ways.push_back(kept_to(window, part, is_its_probe));
  }
  RangeSet seconds;
  for (ptrdiff_t before = 0; const results::Row& part : parts) {
    const auto last = ways.begin() + (before > 0 ? before : std::min(votes, std::ssize(ways)));
    const auto first = last - std::min(votes, last - ways.begin());
    bool crossed = 2 * std::count(first, last, true) > last - first;
    if (has_a_vote(part)) {
      const bool own = ways[before++];
      if (seconds_down(part) == 0 && (own || std::ranges::none_of(part.to, is_its_probe))) crossed = own;
    }
    // A silence goes with the part before it.
    const Second begin = &part == &parts.front() ? window.start : std::max(part.time, window.start);
    const Second end = &part == &parts.back() ? window.end : std::min(std::next(&part)->time, window.end);
    if (crossed && begin < end) seconds.add({begin, end});
  }
  return seconds;
}

/// A watch's rows of one minute, read under each definition that it had then. Unless they agree, it is not known which
/// of the packets were its own.
results::Answer in_doubt(std::vector<results::Answer> readings) {
  const bool agree = std::ranges::all_of(readings, [&](const auto& one) { return one.rows == readings.front().rows; });
  std::map<std::pair<results::Position, std::string>, results::Row> largest;
  results::Answer all;
  for (results::Answer& reading : readings) {
    for (results::Row& row : std::exchange(reading.rows, {})) {
      results::Row& kept = largest.try_emplace({position_of(row), row.carrier}, row).first->second;
      if (row.estimates().sent() > kept.estimates().sent()) kept = std::move(row);
    }
    append_page(all, std::move(reading));
  }
  for (auto& [key, row] : largest) {
    if (!agree) {
      const uint64_t packets = row.estimates().sent();
      row.estimated = {.unknown = packets, .squares = packets * row.one_in};
      row.unknown += std::exchange(row.delivered, 0) + std::exchange(row.lost, 0);
      row.delay.reset();
      row.variation.reset();
      row.worst_second.reset();
    }
    all.rows.push_back(std::move(row));
  }
  return all;
}

/// As against rows that are gone for good, or never were.
bool is_out_of_reach(const results::Answer& answer) {
  return std::ranges::any_of(answer.unavailable, [](const std::string& note) {
    const auto says = [&](std::string_view cause) { return note.find(cause) != std::string::npos; };
    return !note.starts_with(results::silent_seconds) && !says("have expired") && !says(" has lost the results ");
  });
}

class Job : public std::enable_shared_from_this<Job> {
 public:
  Job(ClusterReader& cluster, IncidentFinder& finder, ReportRequest request, Reply reader,
      std::function<void(ReportRequest, ReportInput)> done)
      : cluster_(cluster),
        finder_(finder),
        request_(std::move(request)),
        reader_(std::move(reader)),
        done_(std::move(done)) {
    const results::Query& query = request_.query;
    const config::Network& network = *request_.history.back().network;
    for (const config::Maintenance& window : network.maintenance) {
      // Another carrier's window counts too, on the paths that the two share.
      const bool concerns_it = window.carrier.empty() || query.segment != results::Segment::egress;
      if (concerns_it && window.start < query.end && window.end > query.start) request_.maintenance.push_back(window);
    }
    for (const config::Version& version : config::versions_during(request_.history, query.start, INT64_MAX)) {
      const config::Network& then = *version.network;
      const auto has_its_thresholds = [&](const config::Probe& probe) {
        return &config::newest_with(request_.history, probe.site, probe.site, probe.carrier) == &then;
      };
      if (&then != &network && std::ranges::none_of(then.probes, has_its_thresholds)) continue;
      for (const config::Sla& sla : then.slas) {
        if (!sla.watch.empty()) input_.watches.try_emplace(sla.watch);
      }
    }
  }

  void ask_for_paths() {
    cluster_.query_all_pages(
        rows_for(request_), reader_, deadline_, [self = shared_from_this()](results::Answer answer) {
          if (self->widen_maintenance(answer.expired)) return self->ask_for_paths();
          self->input_.paths = std::move(answer);
          std::exchange(self->knows_crossings_, true) ? self->ask_for_incidents() : self->find_crossings();
        });
  }

 private:
  using Paths = std::set<std::array<std::string, 4>>;
  using Found = std::function<void(std::span<const results::Row>)>;
  enum class Parts : uint8_t { one, minutes_or_hours };

  /// Gives each path's rows over `seconds` and the least time around them in which any of its packets arrived.
  void look_around(SlotRange seconds, Parts parts, Paths paths, Found found, Task done,
                   Second reach = results::longest_silence) {
    constexpr Second hour = 3600;
    if (paths.empty() || reach > 48 * hour) return done();
    std::set<results::SitePair> directions;
    for (const auto& [from, carrier, src_site, dst_site] : paths)
      directions.emplace(config::id_of(src_site), config::id_of(dst_site));
    const Second more = reach - results::longest_silence;
    const uint32_t unit = reach > hour ? hour : 60;
    const SlotRange around = time_around({seconds.begin - more, seconds.end + more}, unit);
    const results::Query query{.start = around.begin,
                               .end = around.end,
                               .step = parts == Parts::one ? 0 : unit,
                               .segment = request_.query.segment,
                               .limit = results::no_limit,
                               .directions = std::vector(directions.begin(), directions.end()),
                               .by_carrier = true};
    cluster_.query_all_pages(query, reader_, deadline_,
                             [=, self = shared_from_this()](const results::Answer& answer) mutable {
                               std::map<Paths::key_type, std::vector<results::Row>> by_path;
                               for (const results::Row& row : answer.rows) by_path[crossing_key(row)].push_back(row);
                               for (const auto& [path, rows] : by_path) {
                                 if (std::ranges::any_of(rows, &results::Row::delivered) && paths.erase(path) > 0)
                                   found(rows);
                               }
                               if (!paths.empty() && is_out_of_reach(answer)) self->note_unknown_ways(paths);
                               self->look_around(seconds, parts, std::move(paths), found, done, 4 * reach);
                             });
  }

  void note_unknown_ways(const Paths& paths) {
    for (const auto& [from, carrier, src_site, dst_site] : paths) {
      const auto is_another_way = [&, &own = carrier, far = config::id_of(dst_site)](const config::Probe& probe) {
        return probe.site == far && !probe.carrier.empty() && probe.carrier != own;
      };
      for (const config::Version& version :
           config::versions_during(request_.history, request_.query.start, request_.query.end))
        lacks_ways_ |= std::ranges::any_of(version.network->probes, is_another_way);
    }
  }

  void find_crossings() {
    Paths dark;
    for (const results::Row& row : input_.paths.rows) {
      if (!row.carrier.empty() && row.delivered == 0 && row.lost > 0) dark.insert(crossing_key(row));
    }
    const auto note = [this](std::span<const results::Row> sum) {
      const results::Row& row = sum.front();
      if (!row.other_carriers.empty()) request_.crossings[crossing_key(row)] = row.other_carriers;
    };
    look_around({request_.query.start, std::min(request_.query.end, request_.now)}, Parts::one, std::move(dark), note,
                [self = shared_from_this()] { self->find_crossed_windows(0); });
  }

  [[nodiscard]] auto finder_of_probes(const config::Maintenance& window) const {
    return [then = config::versions_during(request_.history, window.start, window.end).front().network,
            carrier = window.carrier](const std::string& probe) { return then->carrier_of(probe) == carrier; };
  }

  /// The paths that may cross the window's carrier, and have seconds that do not say so: nothing may have arrived in
  /// them, or they began at a probe with no carrier. Their sums lack the seconds that did say so.
  [[nodiscard]] Paths doubtful_in(const config::Maintenance& window) const {
    Paths doubtful;
    const std::vector<results::Exclusion> exclusions = rows_for(request_).exclusions;
    const auto is_its_probe = finder_of_probes(window);
    std::set<config::SiteId> served;
    for (const config::Probe& probe :
         config::versions_during(request_.history, window.start, window.end).front().network->probes) {
      if (!window.carrier.empty() && probe.carrier == window.carrier) served.insert(probe.site);
    }
    for (const results::Row& row : input_.paths.rows) {
      const auto crossing = request_.crossings.find(crossing_key(row));
      const auto& others = crossing != request_.crossings.end() ? crossing->second : row.other_carriers;
      const results::Availability time = row.availability.value_or(results::Availability());
      const bool is_unnamed = row.carrier.empty() && row.segment == results::Segment::wan && !window.carrier.empty() &&
                              (row.delivered == 0 ? row.lost > 0 : std::ranges::any_of(row.to, is_its_probe)) &&
                              !excluded_seconds(exclusions, row).contains(SlotRange{window.start, window.end});
      const bool may_cross =
          std::ranges::count(others, window.carrier) > 0 ||
          (!row.carrier.empty() && row.carrier != window.carrier && served.contains(config::id_of(row.dst_site)));
      if ((is_unnamed || (may_cross && time.available < time.seconds())) &&
          results::Exclusion{.site = window.site}.covers_path(row.src_site, row.dst_site))
        doubtful.insert(crossing_key(row));
    }
    return doubtful;
  }

  void find_crossed_windows(size_t index) {
    const std::vector<config::Maintenance>& windows = request_.maintenance;
    while (index < windows.size() && doubtful_in(windows[index]).empty()) ++index;
    if (index == windows.size()) return request_.crossed_windows.empty() ? ask_for_incidents() : ask_for_paths();
    const config::Maintenance& window = windows[index];
    const auto take = [this, window](const results::Row& row, SlotRange seconds) {
      request_.crossed_windows.push_back(
          {seconds.begin, seconds.end, row.src_site, window.carrier, {row.from}, row.dst_site});
    };
    const auto is_its_probe = finder_of_probes(window);
    const auto mixed = std::make_shared<Paths>();
    const auto note_sum = [=](std::span<const results::Row> sum) {
      const results::Row& row = sum.front();
      if (kept_to(window, row, is_its_probe)) return take(row, {window.start, window.end});
      if (std::ranges::any_of(row.to, is_its_probe)) mixed->insert(crossing_key(row));
    };
    const auto note_parts = [=](std::span<const results::Row> parts) {
      for (const SlotRange& seconds : crossed_in(window, parts, is_its_probe)) take(parts.front(), seconds);
    };
    look_around({window.start, window.end}, Parts::one, doubtful_in(window), note_sum, [=, self = shared_from_this()] {
      self->look_around({window.start, window.end}, Parts::minutes_or_hours, *mixed, note_parts,
                        [self, index] { self->find_crossed_windows(index + 1); });
    });
  }

  /// Where the seconds or minutes at a window's end are gone, it must end where coarser rows do.
  bool widen_maintenance(const results::Expiry& expired) {
    bool widened = false;
    for (const Second unit : {60, 3600}) {
      const auto around = [&, &gone = unit == 60 ? expired.seconds : expired.minutes](Second time) {
        const SlotRange whole{time - time % unit, time - time % unit + unit};
        const bool must_move = whole.begin != time && gone.overlaps(whole);
        widened |= must_move;
        return must_move ? whole : SlotRange{time, time};
      };
      for (config::Maintenance& window : request_.maintenance) {
        window.start = around(window.start).begin;
        window.end = around(window.end).end;
      }
    }
    return widened;
  }

  /// These come last, since a long period's flows can take all the time that there is.
  void ask_for_watch(std::map<std::string, results::Answer>::iterator watch, Second unit = 1, size_t part = 0) {
    if (watch == input_.watches.end()) return done_(std::move(request_), std::move(input_));
    const std::vector<results::Query> parts = rows_for(request_, watch->first, unit);
    if (part == parts.size()) return ask_for_watch(std::next(watch));
    const bool is_last_reading = part + 1 == parts.size() || parts[part + 1].start != parts[part].start;
    cluster_.query_all_pages(parts[part], reader_, deadline_,
                             [=, self = shared_from_this(), is_split = parts.size() > 1](results::Answer answer) {
                               // Where a definition changed, the seconds or minutes may be gone.
                               const bool lacks_some =
                                   !answer.expired.seconds.empty() || !answer.expired.minutes.empty();
                               if (is_split && lacks_some && unit < 3600) {
                                 watch->second = {};
                                 self->readings_.clear();
                                 return self->ask_for_watch(watch, unit * 60);
                               }
                               self->readings_.push_back(std::move(answer));
                               if (is_last_reading)
                                 append_page(watch->second, in_doubt(std::exchange(self->readings_, {})));
                               self->ask_for_watch(watch, unit, part + 1);
                             });
  }

  void ask_for_incidents() {
    if (lacks_ways_)
      input_.paths.unavailable.emplace_back(
          "the carriers that some dead paths crossed: the time around was out of reach");
    if (!request_.carrier) return ask_for_watch(input_.watches.begin());
    if (cluster_.is_past(deadline_)) {
      input_.incidents_unavailable = {"there was no time left to read them; ask for a shorter period"};
      return ask_for_watch(input_.watches.begin());
    }
    const results::Query& asked = request_.query;
    finder_.find(
        {.start = asked.start,
         .end = asked.end,
         .carrier = request_.carrier,
         .or_shared = true,
         .segment = asked.segment,
         .only = {names_of(asked.src_site, request_), names_of(asked.dst_site, request_), asked.from, asked.segment}},
        [self = shared_from_this()](IncidentList list) {
          self->input_.incidents = std::move(list.incidents);
          self->input_.incidents_unavailable = std::move(list.unavailable);
          self->ask_for_watch(self->input_.watches.begin());
        });
  }

  ClusterReader& cluster_;
  IncidentFinder& finder_;
  ReportRequest request_;
  Reply reader_;
  std::function<void(ReportRequest, ReportInput)> done_;
  ReportInput input_;
  std::vector<results::Answer> readings_;  ///< Of one part of the period, for the watch that is being read.
  bool knows_crossings_ = false;
  bool lacks_ways_ = false;
  Nanos deadline_ = cluster_.deadline();
};

}  // namespace

void gather_report(ClusterReader& cluster, IncidentFinder& finder, ReportRequest request, const Reply& reader,
                   std::function<void(ReportRequest, ReportInput)> done) {
  std::make_shared<Job>(cluster, finder, std::move(request), reader, std::move(done))->ask_for_paths();
}

}  // namespace sojourn::api
