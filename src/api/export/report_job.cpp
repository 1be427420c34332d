#include "api/export/report_job.h"

#include <algorithm>
#include <set>

#include "api/incidents/crossings.h"
#include "config/history.h"

namespace sojourn::api {
namespace {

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
      const bool concerns_it = window.carrier.empty() || (request_.carrier.value_or(window.carrier) == window.carrier &&
                                                          query.segment != results::Segment::egress);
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
  using Found = std::function<void(const results::Row&)>;

  /// Gives each path's sum over `seconds` and the least time around them in which any of its packets arrived.
  void look_around(SlotRange seconds, Paths paths, Found found, Task done, Second reach = results::longest_silence) {
    constexpr Second hour = 3600;
    if (paths.empty() || reach > 48 * hour) return done();
    std::set<results::SitePair> directions;
    for (const auto& [from, carrier, src_site, dst_site] : paths)
      directions.emplace(config::id_of(src_site), config::id_of(dst_site));
    const Second more = reach - results::longest_silence;
    const SlotRange around = time_around({seconds.begin - more, seconds.end + more}, reach > hour ? hour : 60);
    const results::Query query{.start = around.begin,
                               .end = around.end,
                               .step = 0,
                               .segment = request_.query.segment,
                               .limit = results::no_limit,
                               .directions = std::vector(directions.begin(), directions.end()),
                               .by_carrier = true};
    cluster_.query_all_pages(query, reader_, deadline_,
                             [=, self = shared_from_this()](const results::Answer& answer) mutable {
                               for (const results::Row& row : answer.rows) {
                                 if (row.delivered > 0 && paths.erase(crossing_key(row)) > 0) found(row);
                               }
                               self->look_around(seconds, std::move(paths), found, done, 4 * reach);
                             });
  }

  void find_crossings() {
    Paths dark;
    for (const results::Row& row : input_.paths.rows) {
      if (!row.carrier.empty() && row.delivered == 0 && row.lost > 0) dark.insert(crossing_key(row));
    }
    const auto note = [this](const results::Row& row) {
      if (!row.other_carriers.empty()) request_.crossings[crossing_key(row)] = row.other_carriers;
    };
    look_around({request_.query.start, std::min(request_.query.end, request_.now)}, std::move(dark), note,
                [self = shared_from_this()] { self->find_crossed_windows(0); });
  }

  /// The paths that cross the window's carrier, and have seconds in which nothing may have arrived.
  [[nodiscard]] Paths doubtful_in(const config::Maintenance& window) const {
    Paths doubtful;
    for (const results::Row& row : input_.paths.rows) {
      const auto crossing = request_.crossings.find(crossing_key(row));
      const auto& others = crossing != request_.crossings.end() ? crossing->second : row.other_carriers;
      const results::Availability time = row.availability.value_or(results::Availability());
      if (std::ranges::count(others, window.carrier) > 0 && time.available < time.seconds() &&
          results::Exclusion{.site = window.site}.covers_path(row.src_site, row.dst_site))
        doubtful.insert(crossing_key(row));
    }
    return doubtful;
  }

  /// A window takes a path's dead seconds only if all that arrived around it came by the window's carrier.
  void find_crossed_windows(size_t index) {
    const std::vector<config::Maintenance>& windows = request_.maintenance;
    while (index < windows.size() && doubtful_in(windows[index]).empty()) ++index;
    if (index == windows.size()) return request_.crossed_windows.empty() ? ask_for_incidents() : ask_for_paths();
    const config::Maintenance& window = windows[index];
    const auto note = [this, window](const results::Row& row) {
      const config::Network& then =
          *config::versions_during(request_.history, window.start, window.end).front().network;
      if (std::ranges::all_of(row.to,
                              [&](const std::string& probe) { return then.carrier_of(probe) == window.carrier; }))
        request_.crossed_windows.push_back(
            {window.start, window.end, row.src_site, window.carrier, {row.from}, row.dst_site});
    };
    look_around({window.start, window.end}, doubtful_in(window), note,
                [self = shared_from_this(), index] { self->find_crossed_windows(index + 1); });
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
    cluster_.query_all_pages(parts[part], reader_, deadline_,
                             [=, self = shared_from_this(), is_split = parts.size() > 1](results::Answer answer) {
                               // Where a definition changed, the seconds or minutes may be gone.
                               const bool lacks_some =
                                   !answer.expired.seconds.empty() || !answer.expired.minutes.empty();
                               if (is_split && lacks_some && unit < 3600) {
                                 watch->second = {};
                                 return self->ask_for_watch(watch, unit * 60);
                               }
                               append_page(watch->second, std::move(answer));
                               self->ask_for_watch(watch, unit, part + 1);
                             });
  }

  void ask_for_incidents() {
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
  bool knows_crossings_ = false;
  Nanos deadline_ = cluster_.deadline();
};

}  // namespace

void gather_report(ClusterReader& cluster, IncidentFinder& finder, ReportRequest request, const Reply& reader,
                   std::function<void(ReportRequest, ReportInput)> done) {
  std::make_shared<Job>(cluster, finder, std::move(request), reader, std::move(done))->ask_for_paths();
}

}  // namespace sojourn::api
