#include "reports/sla/report_job.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "cluster/input/multicast_sightings.h"
#include "config/history.h"
#include "config/routes.h"
#include "reports/coverage/gaps.h"
#include "reports/incidents/crossings.h"
#include "reports/sla/hub_windows.h"
#include "reports/sla/maintenance.h"
#include "reports/sla/report_queries.h"
#include "reports/undeclared_groups.h"

namespace sojourn::reports {
namespace {

/// Of the work, for showing progress.
constexpr double paths_share = 0.5;
constexpr double watches_share = 1 - paths_share;

/// As against rows that are gone for good, or never were.
bool is_out_of_reach(const results::Answer& answer) {
  using enum results::Omission::Kind;
  return std::ranges::any_of(answer.unavailable, [](const results::Omission& one) {
    return !one.is_silence() && one.kind != expired && one.kind != lost;
  });
}

/// `paths` are as crossing_key() gives them.
std::vector<results::SitePair> directions_of(const auto& paths) {
  std::set<results::SitePair> directions;
  for (const auto& [from, carrier, src_site, dst_site] : paths)
    directions.emplace(config::id_of(src_site), config::id_of(dst_site));
  return {directions.begin(), directions.end()};
}

class Job : public std::enable_shared_from_this<Job> {
 public:
  Job(Source& cluster, IncidentFinder& finder, ReportRequest request, ReadAll read_all, const Errand& errand,
      std::function<void(ReportRequest, ReportInput)> done)
      : cluster_(cluster),
        finder_(finder),
        request_(std::move(request)),
        read_all_(std::move(read_all)),
        errand_(errand),
        step_(errand.part(0, paths_share)),
        done_(std::move(done)) {
    const results::Query& query = request_.query;
    const config::Network& network = *request_.history.back().network;
    request_.maintenance = windows_for(query, network);
    input_.sees_multicast = has_later_groups(request_.history, {query.start, query.end});
    if (!query.sums) request_.query.focus = request_.carrier.value_or("");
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

  void ask_for_status() {
    const auto go_on = [self = shared_from_this()](const OverviewPtr& overview) {
      const cluster::Status& status = overview->status;
      ReportInput& input = self->input_;
      const results::Query& query = self->request_.query;
      input.has_unfinished_seconds = status.oldest_unfinished.value_or(INT64_MAX) < query.end;
      self->request_.may_be_final_elsewhere = overview->may_be_final_elsewhere;
      self->request_.unreported = unreported_in(status);
      // What passes now probably did then too, but evidence must not hold that against a report that was made earlier.
      input.sees_multicast |= status.multicast_seconds.overlaps({query.start, query.end}) ||
                              (!query.sums && std::ranges::any_of(status.probes, cluster::warns_of_multicast));
      self->ask_for_incidents();
      self->ask_for_paths();
    };
    // Only a total and evidence say whether every path is final.
    request_.carrier || request_.query.sums ? cluster_.overview_on_finality(request_.query.end, go_on)
                                            : cluster_.fresh_overview(go_on);
  }

 private:
  using Paths = std::set<std::array<std::string, 4>>;

  /// One query's rows outside maintenance. Its exclusions grow as more is learned of the paths' ways.
  struct Reading {
    results::Query query;
    std::function<void(Reading&)> done;
    results::Answer answer;
    size_t windows_placed = 0;
    size_t windows_placed_at_hubs = 0;
    results::Omissions unread_ways;         ///< What was out of reach as they were placed.
    std::vector<results::Exclusion> found;  ///< Not yet in the query.
  };

  void keep_sums(const std::string& watch, Reading& reading) {
    if (reading.query.sums) input_.readings[watch].push_back({reading.query, std::exchange(reading.answer.sums, {})});
  }

  void ask_for_paths() {
    read(std::make_shared<Reading>(Reading{rows_for(request_), [self = shared_from_this()](Reading& reading) {
                                             self->keep_sums("", reading);
                                             self->input_.paths = std::move(reading.answer);
                                             self->input_.exclusions = std::move(reading.query.exclusions);
                                             self->find_crossings();
                                           }}));
  }

  void read(const std::shared_ptr<Reading>& reading) {
    read_all_(reading->query, step_, [self = shared_from_this(), reading](results::Answer answer) {
      if (fit_to_kept_rows(reading->query.exclusions, answer.expired)) return self->read(reading);
      reading->answer = std::move(answer);
      self->place_windows(reading);
    });
  }

  /// Finds the paths that left by another carrier than a window's, and may have arrived by it.
  void place_windows(const std::shared_ptr<Reading>& reading) {
    while (reading->windows_placed < request_.maintenance.size()) {
      const config::Maintenance& window = request_.maintenance[reading->windows_placed++];
      std::map<Paths::key_type, const results::Row*> rows;
      for (const results::Row& row : reading->answer.rows) {
        if (may_cross(window, row, request_, reading->query.exclusions)) rows[crossing_key(row)] = &row;
      }
      if (!rows.empty()) return place_window(reading, window, std::move(rows));
    }
    while (request_.rules != Rules::of_0_7 && reading->windows_placed_at_hubs < request_.maintenance.size()) {
      const config::Maintenance& window = request_.maintenance[reading->windows_placed_at_hubs++];
      std::vector<const results::Row*> rows;
      for (const results::Row& row : reading->answer.rows) {
        if (may_cross_at_a_hub(window, row, request_.history, reading->query.exclusions)) rows.push_back(&row);
      }
      if (!rows.empty()) return place_window_at_hubs(reading, window, std::move(rows));
    }
    add_omissions(reading->answer.unavailable, reading->unread_ways);
    if (reading->found.empty()) return reading->done(*reading);
    std::ranges::move(std::exchange(reading->found, {}), std::back_inserter(reading->query.exclusions));
    read(reading);
  }

  /// Gives `place` the sums of a segment of `paths` around the window, and then goes on to the next window.
  void read_ways(const std::shared_ptr<Reading>& reading, const config::Maintenance& window, results::Segment segment,
                 const Paths& paths, std::function<void(const results::Answer&)> place) {
    results::Query query = reading->query;
    query.segment = segment;
    const SlotRange time = telling_time(window, request_.query);
    query.start = time.begin;
    query.end = time.end;
    query.directions = directions_of(paths);
    query.with_egress = query.sums = false;
    query.exclusions.clear();
    read_all_(query, errand_.part(0, 0),
              [self = shared_from_this(), reading, place = std::move(place)](const results::Answer& answer) {
                if (is_out_of_reach(answer)) add_omissions(reading->unread_ways, answer.unavailable);
                place(answer);
                self->place_windows(reading);
              });
  }

  void place_window(const std::shared_ptr<Reading>& reading, const config::Maintenance& window,
                    std::map<Paths::key_type, const results::Row*> rows) {
    Paths paths;
    for (const auto& [path, row] : rows) paths.insert(path);
    auto place = [self = shared_from_this(), reading, window, rows = std::move(rows)](const results::Answer& answer) {
      std::map<Paths::key_type, const results::Row*> telling;
      for (const results::Row& row : answer.rows) telling[crossing_key(row)] = &row;
      for (const auto& [path, row] : rows) {
        if (auto exclusion = exclusion_for(window, *row, telling[path], self->request_.history))
          reading->found.push_back(std::move(*exclusion));
      }
    };
    read_ways(reading, window, request_.query.segment.value(), paths, std::move(place));
  }

  void place_window_at_hubs(const std::shared_ptr<Reading>& reading, const config::Maintenance& window,
                            std::vector<const results::Row*> rows) {
    Paths paths;
    for (const results::Row* row : rows) paths.insert(crossing_key(*row));
    auto place = [self = shared_from_this(), reading, window, rows = std::move(rows)](const results::Answer& answer) {
      std::map<results::Direction, std::vector<const results::Row*>> legs;
      for (const results::Row& leg : answer.rows) legs[{leg.src_site, leg.dst_site}].push_back(&leg);
      for (const results::Row* row : rows) {
        if (auto taken = exclusion_by_legs(window, *row, legs[{row->src_site, row->dst_site}], self->request_.history))
          reading->found.push_back(std::move(*taken));
      }
    };
    read_ways(reading, window, results::Segment::leg, paths, std::move(place));
  }

  /// Notes the carriers that each path crossed in the least time before the period in which any of its packets arrived.
  /// A final line must not change, so this reads nothing later, and for a period of whole hours only hours.
  void look_around(Paths paths, Second reach = results::longest_silence) {
    constexpr Second hour = 3600;
    if (paths.empty() || reach > 48 * hour) return ask_for_watches();
    const Second more = reach - results::longest_silence;
    const results::Query& period = request_.query;
    const Second unit = reach > hour || (period.start % hour == 0 && period.end % hour == 0) ? hour : 60;
    const SlotRange around =
        request_.rules == Rules::of_0_7
            ? time_around({period.start - more, std::min(period.end, request_.now) + more}, reach > hour ? hour : 60)
            : SlotRange{time_around({period.start - more, period.end}, unit).begin, period.end};
    const results::Query query{.start = around.begin,
                               .end = around.end,
                               .step = 0,
                               .segment = request_.query.segment,
                               .limit = results::no_limit,
                               .directions = directions_of(paths),
                               .by_carrier = true,
                               .with_legs = true};
    auto note = [self = shared_from_this(), paths = std::move(paths), reach](const results::Answer& answer) mutable {
      // Packets that arrived do not name the carriers of those whose rows are lacking.
      for (const auto& path : paths) {
        const auto silence = answer.silences.find(directions_of(Paths{path}).front());
        if (is_out_of_reach(answer) || (silence != answer.silences.end() && !silence->second.awaited.empty()))
          self->note_unknown_ways({path});
      }
      for (const results::Row& row : answer.rows) {
        if ((!row.waiting_for.empty() || row.pending > 0) && paths.contains(crossing_key(row)))
          self->note_unknown_ways({crossing_key(row)});
        if (row.delivered > 0 && paths.erase(crossing_key(row)) > 0 && !row.other_carriers.empty())
          self->request_.crossings[crossing_key(row)] = row.other_carriers;
      }
      self->look_around(std::move(paths), 4 * reach);
    };
    read_all_(query, errand_.part(0, 0), std::move(note));
  }

  void note_unknown_ways(const Paths& paths) {
    for (const auto& [from, carrier, src_site, dst_site] : paths) {
      const config::SiteId far = config::id_of(dst_site);
      const config::Lane lane = config::Lane::between(config::id_of(src_site), far);
      for (const config::Version& version :
           config::versions_during(request_.history, request_.query.start, request_.query.end)) {
        // A leg may end at any site of the path.
        const bool has_legs = config::has_legs(*version.network, lane);
        const auto is_another_way = [&, &own = carrier](const config::Probe& probe) {
          return (has_legs || probe.site == far) && !probe.carrier.empty() && probe.carrier != own;
        };
        lacks_ways_ |= std::ranges::any_of(version.network->probes, is_another_way);
      }
    }
  }

  void find_crossings() {
    Paths dark;
    for (const results::Row& row : input_.paths.rows) {
      if (!row.carrier.empty() && !row.is_in_doubt && row.delivered == 0 && row.lost > 0)
        dark.insert(crossing_key(row));
    }
    look_around(std::move(dark));
  }

  /// A report on whole minutes must stay the same when the seconds expire, or it could not be proved after that.
  [[nodiscard]] Second finest_unit() const {
    return request_.query.start % 60 == 0 && request_.query.end % 60 == 0 ? 60 : 1;
  }

  void ask_for_watch(std::map<std::string, results::Answer>::iterator watch, Second unit, size_t part = 0) {
    if (watch == input_.watches.end()) return watches_need_bare_paths() ? read_all_carriers() : end_branch();
    const std::vector<results::Query> parts = rows_for(request_, watch->first, unit);
    if (part == parts.size()) return ask_for_watch(std::next(watch), finest_unit());
    const double each = watches_share / static_cast<double>(input_.watches.size());
    const double before = 1 - each * static_cast<double>(std::distance(watch, input_.watches.end()));
    step_ = errand_.part(before, before + each);
    const bool is_last_reading = part + 1 == parts.size() || parts[part + 1].start != parts[part].start;
    const auto take = [=, self = shared_from_this(), is_split = parts.size() > 1](Reading& reading) {
      results::Answer& answer = reading.answer;
      // Where a definition changed, the seconds or minutes may be gone.
      const bool lacks_some = !answer.expired.seconds.empty() || !answer.expired.minutes.empty();
      if (is_split && lacks_some && unit < 3600) {
        watch->second = {};
        self->input_.readings.erase(watch->first);
        self->readings_.clear();
        return self->ask_for_watch(watch, unit * 60);
      }
      self->keep_sums(watch->first, reading);
      self->readings_.push_back(std::move(answer));
      if (is_last_reading) append_page(watch->second, in_doubt(std::exchange(self->readings_, {})));
      self->ask_for_watch(watch, unit, part + 1);
    };
    read(std::make_shared<Reading>(Reading{parts[part], take}));
  }

  void ask_for_watches() {
    if (lacks_ways_)
      input_.paths.unavailable.push_back({"the carriers that some dead paths crossed: the time around was out of reach",
                                          results::Omission::Kind::unattributed});
    ask_for_watch(input_.watches.begin(), finest_unit());
  }

  /// A watch's line takes its time from its path's rows. They were read earlier, and may have left out other seconds,
  /// so another carrier's watch can have crossed this one though its path had not.
  [[nodiscard]] bool watches_need_bare_paths() const {
    const std::string carrier = request_.query.focus.value_or("");
    if (carrier.empty()) return false;
    std::set<results::Direction> crossed;
    for (const auto& [watch, answer] : input_.watches) {
      for (const results::Row& row : answer.rows) {
        if (row.segment == request_.query.segment &&
            (row.carrier.empty() || std::ranges::count(row.other_carriers, carrier) > 0))
          crossed.emplace(row.src_site, row.dst_site);
      }
    }
    return !crossed.empty() && std::ranges::any_of(input_.paths.rows, [&](const results::Row& row) {
      return row.segment == request_.query.segment && !row.carrier.empty() && row.carrier != carrier &&
             !row.availability && crossed.contains({row.src_site, row.dst_site});
    });
  }

  void read_all_carriers() {
    request_.query.focus = "";
    for (auto& [watch, answer] : input_.watches) answer = {};
    ask_for_paths();
  }

  void end_branch() {
    if (--branches_ == 0) done_(std::move(request_), std::move(input_));
  }

  /// Beside the rest, so that the cores have work while either's rows are merged and sent.
  void ask_for_incidents() {
    if (!request_.carrier) return;
    ++branches_;
    const results::Query& asked = request_.query;
    finder_.find(
        {.start = asked.start,
         .end = asked.end,
         .carrier = request_.carrier,
         .or_shared = true,
         .segment = asked.segment,
         .only = {names_of(asked.src_site, request_), names_of(asked.dst_site, request_), asked.from, asked.segment}},
        errand_.part(0, paths_share), [self = shared_from_this()](IncidentList list) {
          self->input_.incidents = std::move(list.incidents);
          self->input_.incidents_unavailable = std::move(list.unavailable);
          self->end_branch();
        });
  }

  Source& cluster_;
  IncidentFinder& finder_;
  ReportRequest request_;
  ReadAll read_all_;
  Errand errand_;
  Errand step_;  ///< The part of it that is under way.
  std::function<void(ReportRequest, ReportInput)> done_;
  ReportInput input_;
  std::vector<results::Answer> readings_;  ///< Of one part of the period, for the watch that is being read.
  bool lacks_ways_ = false;
  int branches_ = 1;  ///< Those that are still reading.
};

}  // namespace

results::Answer in_doubt(std::vector<results::Answer> readings) {
  const bool agree = std::ranges::all_of(readings, [&](const auto& one) { return one.rows == readings.front().rows; });
  if (readings.size() == 1) return std::move(readings.front());
  std::map<std::tuple<results::Position, std::string, bool>, results::Row> largest;
  results::Answer all;
  for (results::Answer& reading : readings) {
    for (results::Row& row : std::exchange(reading.rows, {})) {
      results::Row& kept = largest.try_emplace({position_of(row), row.carrier, row.is_in_doubt}, row).first->second;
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

void gather_report(Source& cluster, IncidentFinder& finder, ReportRequest request, ReadAll read_all,
                   const Errand& errand, std::function<void(ReportRequest, ReportInput)> done) {
  std::make_shared<Job>(cluster, finder, std::move(request), std::move(read_all), errand, std::move(done))
      ->ask_for_status();
}

}  // namespace sojourn::reports
