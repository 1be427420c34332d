#include "reports/incidents/incident_finder.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "cluster/wan_spared.h"
#include "reports/incidents/crossings.h"
#include "reports/incidents/moves.h"
#include "reports/incidents/settling.h"
#include "reports/leg_sites.h"
#include "results/episodes/find.h"

namespace sojourn::reports {
namespace {

constexpr Second hour = 3600;
constexpr size_t most_contexts = 16;
constexpr Nanos longest_wait_for_room = 10s;
constexpr double busy_share = 0.25;
/// Of the work, for showing progress.
constexpr double rows_share = 0.8;
/// Each makes the context four times as long.
constexpr int most_widenings = 3;
/// Each waits for the other collectors twice, and few take long to read.
constexpr size_t searches_at_once = 8;
constexpr size_t most_incidents_with_flows = 50;
constexpr Second longest_search_for_flows = 300;
/// A second is usually final this long after its loss wait.
constexpr Nanos usual_lag = 4s;

bool is_among(const SiteNames& names, const std::string& site) {
  return names.empty() || std::ranges::count(names, site) > 0;
}

std::optional<std::string> sole(const SiteNames& names) {
  return names.size() == 1 ? std::optional(names.front()) : std::nullopt;
}

bool wants_path(const IncidentQuery& query, const std::string& from, const std::string& to) {
  return is_among(query.src_site, from) && is_among(query.dst_site, to) &&
         (is_among(query.site, from) || is_among(query.site, to));
}

bool is_wanted(const Incident& incident, const IncidentQuery& query) {
  const auto is_hit = [&](const PathHit& path) { return wants_path(query, path.src_site, path.dst_site); };
  const auto is_troubled = [&](const PathHit& path) {
    return path.troubled.overlaps(SlotRange{query.start, query.end});
  };
  const bool is_in_the_segment = !query.segment || query.segment == incident.segment ||
                                 (incident.segment && query.segment == results::filed_under(*incident.segment));
  return ((incident.start < query.end && incident.end > query.start) ||
          std::ranges::any_of(incident.paths, is_troubled)) &&
         query.kind.value_or(incident.kind) == incident.kind && is_in_the_segment &&
         (!query.carrier || query.carrier == incident.carrier ||
          (query.or_shared && std::ranges::count(incident.other_carriers, query.carrier) > 0)) &&
         (std::ranges::any_of(incident.paths, is_hit) || std::ranges::any_of(incident.end_to_end_paths, is_hit));
}

/// `wan` turns final without the edges that lie behind a hand-off, unless it needs their word on a loss. A holdup names
/// no probe that has only just fallen silent, so the others must have gone on well past `time`.
bool spares_wan(const cluster::Holdup& holdup, const Overview& overview, Second time) {
  const config::Network& network = *overview.network;
  const auto is_a_handoff = [&](config::ProbeId id) {
    return network.probe(id)->position == config::Position::handoff;
  };
  const auto is_behind_one = [&](const std::string& name) {
    const config::Probe* probe = network.probe(config::id_of(name));
    return probe != nullptr && probe->position == config::Position::edge &&
           std::ranges::any_of(network.site(probe->site)->probes, is_a_handoff);
  };
  constexpr Second reach = 3;
  const Second needed = time + network.loss_wait / 1s + reach;
  std::set<std::string_view> sites;
  for (const cluster::ProbeView& probe : overview.status.probes) {
    if ((probe.site != holdup.site && probe.site != holdup.other_site) || probe.retired || is_behind_one(probe.name))
      continue;
    if (!probe.reported_through || second_of(*probe.reported_through) <= needed) return false;
    sites.insert(probe.site);
  }
  return sites.size() == 2 && holdup.why == cluster::wan_is_spared && !holdup.waiting_for.empty() &&
         std::ranges::all_of(holdup.waiting_for, is_behind_one);
}

/// Whether the final seconds of one of its paths end in it, so that it is not known to be over.
bool is_cut_short(const Incident& incident, const Overview& overview) {
  const cluster::Status& status = overview.status;
  constexpr Second slack = 3;
  const auto is_inside = [&](Second time) { return time >= incident.start - slack && time <= incident.end + slack; };
  bool is_oldest_listed = false;
  for (const cluster::Holdup& holdup : status.holdups) {
    is_oldest_listed |= holdup.since == status.oldest_unfinished;
    if (incident.segment == results::Segment::wan && spares_wan(holdup, overview, incident.end + slack)) continue;
    const auto is_held_up = [&](const PathHit& path) {
      return std::minmax(path.src_site, path.dst_site) == std::minmax(holdup.site, holdup.other_site);
    };
    if (is_inside(holdup.since) && std::ranges::any_of(incident.paths, is_held_up)) return true;
  }
  // Lanes that are not yet overdue, or too many, are not listed.
  return status.oldest_unfinished && (!is_oldest_listed || status.unlisted_holdups > 0) &&
         is_inside(*status.oldest_unfinished);
}

/// The lanes and seconds of the query that should be final, and are not.
results::Omissions overdue_time(const IncidentQuery& query, const Overview& overview) {
  constexpr size_t most_named = 10;
  const cluster::Status& status = overview.status;
  const bool has_unlisted = status.unlisted_holdups > 0 && status.oldest_unfinished.value_or(query.end) < query.end;
  Second since = has_unlisted ? status.oldest_unfinished.value_or(0) : query.end;
  std::set<results::Omission::Lane> lanes;
  for (const cluster::Holdup& holdup : status.holdups) {
    if (holdup.since >= query.end ||
        !(wants_path(query, holdup.site, holdup.other_site) || wants_path(query, holdup.other_site, holdup.site)) ||
        (query.segment == results::Segment::wan && spares_wan(holdup, overview, query.end)))
      continue;
    since = std::min(since, holdup.since);
    lanes.emplace(std::minmax(holdup.site, holdup.other_site));
  }
  since = std::max(since, query.start);
  if (since >= query.end) return {};
  std::vector<std::string> names;
  for (const auto& [one, other] : lanes | std::views::take(most_named))
    names.push_back(fmt::format("{} <-> {}", one, other));
  if (has_unlisted || lanes.size() > most_named) names.emplace_back("other site pairs");
  results::Omission overdue{
      fmt::format("incidents of {} from second {} on: some records have yet to come or be matched",
                  fmt::join(names, ", "), since),
      results::Omission::Kind::awaited, RangeSet(SlotRange{since, query.end})};
  if (!has_unlisted) overdue.lanes.emplace(lanes.begin(), lanes.end());
  return {std::move(overdue)};
}

Second reported_until(const std::string& site, const Overview& overview) {
  Second until = 0;
  for (const cluster::ProbeView& probe : overview.status.probes) {
    if (probe.site == site && probe.reported_through) until = std::max(until, second_of(*probe.reported_through));
  }
  return until;
}

/// No second before this is still to come. All paths count, since any of them may join an incident.
Second final_until(const Overview& overview, Second lately) {
  Second until = std::min(lately, overview.status.oldest_unfinished.value_or(lately));
  for (const cluster::ProbeView& probe : overview.status.probes) {
    if (!probe.retired && probe.reported_through) until = std::min(until, second_of(*probe.reported_through));
  }
  return until;
}

/// A leg that led to several sites has no one usual delay: it grows if the path takes a short cut past a hub. So its
/// rise counts only where the path's `wan` rose too, or timed nothing that could tell.
void drop_rises_of_short_cuts(std::vector<results::Row>& rows, const config::Network& network) {
  std::map<std::pair<std::string_view, std::string_view>, RangeSet> risen;
  for (const results::Row& row : rows) {
    for (const results::Episode& one : row.episodes) {
      if (row.segment == results::Segment::wan && (one.trouble == Trouble::delay || one.trouble == Trouble::bad_clock ||
                                                   one.trouble == Trouble::blind_tap || one.trouble == Trouble::outage))
        risen[{row.src_site, row.dst_site}].add({one.start, one.end});
    }
  }
  for (results::Row& row : rows) {
    if (row.segment != results::Segment::leg || sites_of_step(row, network).far.size() < 2) continue;
    std::erase_if(row.episodes, [&](const results::Episode& one) {
      return one.trouble == Trouble::delay &&
             !risen[{row.src_site, row.dst_site}].overlaps(SlotRange{one.start + 1, one.end - 1});
    });
  }
}

/// Its start and end are multiples of `unit`. It takes in the seconds around the incident that had some of its loss.
results::Query flows_of(const Incident& incident, uint32_t flows, Second unit) {
  const PathHit& worst = incident.paths.front();
  const SlotRange time = incident.with_edges();
  const Second start = std::max<Second>(time.begin, 0) / unit * unit;
  return {.kind = results::RowKind::flow,
          .start = start,
          .end = start + std::min((time.end - start + unit - 1) / unit * unit, longest_search_for_flows),
          .step = 0,
          .src_site = worst.src_site,
          .dst_site = worst.dst_site,
          .segment = incident.is_timed_end_to_end.value ? results::Segment::end_to_end : incident.segment,
          .from = worst.from,
          .order = incident.kind == Trouble::delay ? results::Order::delay : results::Order::loss,
          .limit = flows};
}

/// Whether its worst path had other trouble of that sort in the same minutes, whose flows would pass for its own.
bool shares_its_minutes(const Incident& incident, std::span<const Incident> all) {
  const results::Query minutes = flows_of(incident, 0, 60);
  const RangeSet beside = RangeSet(SlotRange{minutes.start, minutes.end}) - SlotRange{incident.start, incident.end};
  const auto is_hit_beside = [&](const PathHit& path) {
    return path.src_site == minutes.src_site && path.dst_site == minutes.dst_site && path.from == minutes.from &&
           !(path.troubled & beside).empty();
  };
  return std::ranges::any_of(all, [&](const Incident& other) {
    return other.start != incident.start && other.kind <= Trouble::delay &&
           (other.kind == Trouble::delay) == (incident.kind == Trouble::delay) &&
           std::ranges::any_of(other.paths, is_hit_beside);
  });
}

/// Names the worst flows of some incidents of a list.
struct FlowSearch : std::enable_shared_from_this<FlowSearch> {
  void search_next(Source& cluster) {
    if (waiting.empty()) return;
    Incident& incident = *waiting.back();
    waiting.pop_back();
    ++running;
    search(cluster, incident, 1);
  }

  void search(Source& cluster, Incident& incident, Second unit) {
    const results::Query query = flows_of(incident, flows, unit);
    cluster.query(
        query, [self = shared_from_this(), &cluster, &incident, unit, end = query.end](results::Answer answer) {
          // Minutes are kept far longer than seconds.
          if (answer.rows.empty() && unit == 1 && !shares_its_minutes(incident, self->context->incidents))
            return self->search(cluster, incident, 60);
          if (incident.kind != Trouble::delay)
            std::erase_if(answer.rows, [](const results::Row& row) { return row.lost == 0; });
          incident.flows_partial =
              !answer.unavailable.empty() || end < incident.end ||
              (unit > 1 && (incident.with_edges().begin % unit != 0 || incident.with_edges().end % unit != 0));
          if (!answer.rows.empty()) incident.flows = std::move(answer.rows);
          self->search_next(cluster);
          if (--self->running == 0) self->done(std::move(self->list));
        });
  }

  IncidentList list;
  std::shared_ptr<const IncidentList> context;  ///< All that lie around those of `list`.
  uint32_t flows = 0;
  IncidentFinder::Done done;
  std::vector<Incident*> waiting;
  size_t running = 0;
};

}  // namespace

void IncidentFinder::find(const IncidentQuery& query, const Errand& errand, Done done) {
  if (query.names_unjudged_paths) {
    done = [=, this, then = std::move(done)](IncidentList list) {
      add_unjudged_paths(std::move(list), query, errand, then);
    };
  }
  // What begins late in the period may show only with what follows. A whole day's stored episodes have two hours of
  // that.
  const bool ends_with_a_day = query.end % (24 * hour) == 0 && query.end - query.start >= 24 * hour;
  look(query,
       {results::hour_of(query.start) - hour - results::usual_span,
        results::hour_of(query.end - 1) + (ends_with_a_day ? 3 : 2) * hour, query.segment == results::Segment::wan,
        query.only},
       most_widenings, errand, std::move(done));
}

/// A finished list is kept only in case it is asked for again, so it gives way to one that is wanted now.
bool IncidentFinder::make_room_for(const Context& context) {
  std::erase_if(lists_, [](const auto& entry) { return entry.second.is_spent(); });
  if (lists_.size() < most_contexts || lists_.contains(context)) return true;
  const auto finished = std::ranges::find_if(lists_, [](const auto& entry) { return !entry.second.is_fetching(); });
  if (finished == lists_.end()) return false;
  lists_.erase(finished);
  return true;
}

void IncidentFinder::look(const IncidentQuery& query, Context context, int widenings, const Errand& errand, Done done,
                          Nanos waited) {
  context.start = std::clamp<Second>(context.start, 0, last_second);
  context.end = std::clamp<Second>(context.end, context.start, last_second);
  if (!make_room_for(context)) {
    if (waited >= longest_wait_for_room)
      return done({.unavailable = {{"too many different periods are being asked for; try again in a few seconds",
                                    results::Omission::Kind::busy}}});
    constexpr Nanos pause = 50ms;
    return loop_.schedule(pause, [=, this] { look(query, context, widenings, errand, done, waited + pause); });
  }
  // The status comes first, so that the rows have all that it calls final.
  const auto fetch_anew = [this, context](const Errand& for_all, std::function<void(Shared)> fetched) {
    cluster_.overview([=, this](const OverviewPtr& overview) { fetch(context, overview, for_all, fetched); });
  };
  auto& list = lists_.try_emplace(context, loop_, 1s, 1s, fetch_anew, busy_share).first->second;
  list.get(errand, [this, query, context, widenings, errand, done = std::move(done)](const Shared& all) {
    IncidentList wanted{.unavailable = all->unavailable, .overview = all->overview};
    if (query.names_overdue_time) add_omissions(wanted.unavailable, overdue_time(query, *all->overview));
    Context wider = context;
    const Second more = 3 * (context.end - context.start);
    for (const Incident& incident : all->incidents) {
      if (!is_wanted(incident, query)) continue;
      wanted.incidents.push_back(incident);
      // One that reaches an end of the context may go on beyond it.
      if (context.start > 0 && incident.start < context.start + results::usual_span) wider.start = context.start - more;
      if (incident.end + results::longest_silence >= context.end && !incident.ongoing) wider.end = context.end + more;
    }
    // The shared answer is still in use, and the next look may discard it.
    loop_.post([=, this]() mutable {
      wider != context&& widenings > 0 ? look(query, wider, widenings - 1, errand, done)
                                       : add_flows(std::move(wanted), all, query.flows, done);
    });
  });
}

void IncidentFinder::fetch(const Context& context, const OverviewPtr& overview, const Errand& errand,
                           std::function<void(Shared)> done) {
  using enum results::Segment;
  // Legs come with their `wan`, which tells a rise from a short cut.
  const bool reads_wan = context.only_wan || context.only.segment == leg;
  const results::Query query{.start = context.start,
                             .end = context.end,
                             .step = 0,
                             .src_site = sole(context.only.src_site),
                             .dst_site = sole(context.only.dst_site),
                             .segment = reads_wan ? wan : context.only.segment,
                             .state = results::State::final,
                             .limit = results::no_limit,
                             .by_carrier = true,
                             .with_legs = true,
                             .episodes = true,
                             .focus = ""};
  cluster_.query_all_pages(
      query, errand.part(0, rows_share),
      [this, overview, errand, only = context.only, query, done = std::move(done)](results::Answer answer) {
        if (!query.segment || query.segment == wan) drop_rises_of_short_cuts(answer.rows, *overview->network);
        std::erase_if(answer.rows, [&](const results::Row& row) {
          return !is_among(only.src_site, row.src_site) || !is_among(only.dst_site, row.dst_site) ||
                 only.from.value_or(row.from) != row.from || (only.segment == leg && row.segment != leg);
        });
        cluster_.history([=, this,
                          rows = std::make_shared<results::Answer>(std::move(answer))](const HistoryPtr& history) {
          const auto list = [=, this](results::Answer all) {
            make_list(std::make_shared<const results::Answer>(std::move(all)), history, overview, done);
          };
          narrow_crossings(
              cluster_, *history, std::move(*rows), errand.part(rows_share, 1), [=, this](results::Answer narrowed) {
                // One probe's rows cannot tell whether the circuit that it relieved kept any traffic.
                only.from ? list(std::move(narrowed))
                          : add_relieved_circuits(cluster_, query, std::move(narrowed), errand.part(1, 1), list);
              });
        });
      });
}

void IncidentFinder::make_list(const std::shared_ptr<const results::Answer>& rows, const HistoryPtr& history,
                               const OverviewPtr& overview, const std::function<void(Shared)>& done) {
  const Second lately = (overview->status.now - history->back().network->loss_wait - usual_lag) / 1s;
  const auto group = [rows, history, overview, lately] {
    IncidentList list{group_incidents(rows->rows, *history), rows->unavailable, overview};
    const auto heard_until = [&](const std::string& site) { return std::min(reported_until(site, *overview), lately); };
    std::ranges::move(group_moves(rows->rows, *history, heard_until), std::back_inserter(list.incidents));
    std::ranges::stable_sort(list.incidents, std::greater(), &Incident::start);
    const auto is_old = [](const results::Row& row) { return row.availability && row.availability->unrecorded > 0; };
    if (std::ranges::any_of(rows->rows, is_old))
      list.unavailable.push_back({"time that a release up to 0.3.0 rolled up, in or just before this period",
                                  results::Omission::Kind::unrecorded});
    const Second settled = final_until(*overview, lately);
    for (Incident& incident : list.incidents) {
      incident.ongoing = incident.end >= lately || is_cut_short(incident, *overview);
      incident.is_provisional.value = incident.ongoing || settled_by(incident) > settled;
    }
    return std::make_shared<const IncidentList>(std::move(list));
  };
  loop_.compute(Pool::read, group, done);
}

void IncidentFinder::add_unjudged_paths(IncidentList list, const IncidentQuery& query, const Errand& errand,
                                        Done done) {
  if (!list.overview) return done(std::move(list));
  const results::Query paths{.start = query.start,
                             .end = query.end,
                             .step = 0,
                             .src_site = sole(query.src_site),
                             .dst_site = sole(query.dst_site),
                             .segment = query.segment,
                             .limit = results::no_limit};
  results::Query legs = paths;
  legs.start = std::max<Second>(results::hour_of(query.start) - results::usual_span, 0);
  legs.segment = results::Segment::leg;
  const auto is_unwanted = [query](const results::Row& row) {
    const bool may_cross_it = !query.carrier || row.carrier.empty() || row.carrier == query.carrier;
    return !may_cross_it || !wants_path(query, row.src_site, row.dst_site);
  };
  const auto all = std::make_shared<IncidentList>(std::move(list));
  const auto rows_of = [all, is_unwanted](results::Answer answer) {
    using enum results::Omission::Kind;
    // The list has the other kinds already.
    for (const results::Omission& one : answer.unavailable) {
      if (results::has_any({&one, 1}, {unreadable, unreachable, unfinished, busy})) add_omission(all->unavailable, one);
    }
    std::erase_if(answer.rows, is_unwanted);
    return std::move(answer.rows);
  };
  cluster_.query_all_pages(paths, errand.part(1, 1), [=, this](results::Answer of_paths) {
    cluster_.query_all_pages(
        legs, errand.part(1, 1), [=, rows = rows_of(std::move(of_paths))](results::Answer of_legs) {
          all->unjudged = unjudged_paths(rows, rows_of(std::move(of_legs)), *all->overview->network);
          done(std::move(*all));
        });
  });
}

void IncidentFinder::add_flows(IncidentList list, Shared context, uint32_t flows, Done done) {
  const auto search = std::make_shared<FlowSearch>();
  search->list = std::move(list);
  search->context = std::move(context);
  search->flows = flows;
  for (Incident& incident : search->list.incidents | std::views::take(flows == 0 ? 0 : most_incidents_with_flows)) {
    if (incident.kind <= Trouble::delay) search->waiting.push_back(&incident);
  }
  if (search->waiting.empty()) return done(std::move(search->list));
  search->done = std::move(done);
  for (size_t count = 0; count < searches_at_once; ++count) search->search_next(cluster_);
}

}  // namespace sojourn::reports
