// Which rows make which line, under which names and thresholds.
#include "api/export/sla_report.h"

#include <algorithm>

#include "api/export/report_line.h"
#include "base/range_set.h"
#include "config/history.h"
#include "match/carriers.h"

namespace sojourn::api {
namespace {

using config::id_of;
using Names = std::vector<std::string>;
using Rows = std::vector<const results::Row*>;

struct LineKey {
  std::string src_site;
  std::string dst_site;
  std::string carrier;
  Names other_carriers;
  std::string watch;

  auto operator<=>(const LineKey&) const = default;
};

/// The site under each of its names in the period. Empty for any site.
Names names_of(const std::optional<std::string>& site, const ReportRequest& request) {
  if (!site) return {};
  Names names = config::former_names(request.history, *site, request.query.start, request.query.end);
  names.push_back(*site);
  return names;
}

bool has(const Names& names, const std::string& name) { return std::ranges::count(names, name) > 0; }

/// Leaves out the incidents that lie wholly in maintenance, and counts the rest of each outage once.
void add_incidents(SlaReport& report, const ReportInput& input) {
  report.has_all_incidents = input.incidents_unavailable.empty();
  RangeSet down;
  for (const Incident& incident : input.incidents) {
    RangeSet times = SlotRange{std::max(incident.start, report.start), std::min(incident.end, report.end)};
    for (const config::Maintenance& window : report.maintenance) {
      const auto is_covered = [&](const PathHit& path) {
        return window.site.empty() || window.site == path.src_site || window.site == path.dst_site;
      };
      if (std::ranges::all_of(incident.paths, is_covered)) times -= SlotRange{window.start, window.end};
    }
    if (!times.empty()) report.incidents.push_back(incident);
    if (incident.kind == Trouble::outage && !incident.suspected) down |= times;
  }
  report.outage_seconds = static_cast<Second>(down.size());
}

/// A window's carrier as its probes, since rows of 0.3.0 name none.
std::vector<results::Exclusion> exclusions_of(const ReportRequest& request) {
  std::vector<results::Exclusion> exclusions;
  for (const config::Maintenance& window : request.maintenance) {
    results::Exclusion exclusion{window.start, window.end, window.site};
    for (const config::Version& version : config::versions_during(request.history, window.start, window.end)) {
      for (const config::Probe& probe : version.network->probes) {
        if (!window.carrier.empty() && probe.carrier == window.carrier) exclusion.probes.push_back(probe.name);
      }
    }
    if (window.carrier.empty() || !exclusion.probes.empty()) exclusions.push_back(std::move(exclusion));
  }
  return exclusions;
}

class Reporter {
 public:
  Reporter(const ReportRequest& request, const ReportInput& input)
      : request_(request),
        query_(request.query),
        input_(input),
        versions_(config::versions_during(request.history, query_.start, query_.end)),
        sources_(names_of(query_.src_site, request)),
        destinations_(names_of(query_.dst_site, request)) {}

  SlaReport run() && {
    SlaReport report{.start = query_.start,
                     .end = query_.end,
                     .segment = query_.segment.value(),
                     .maintenance = request_.maintenance};
    const auto add_notes = [&](const Names& notes, const std::string& about) {
      for (const std::string& note : notes) {
        if (!has(report.unavailable, note)) report.unavailable.push_back(about + note);
      }
    };
    add_rows(input_.paths, "");
    add_notes(input_.paths.unavailable, "");
    if (!query_.from) add_silent_paths();
    for (const auto& [watch, answer] : input_.watches) {
      add_rows(answer, watch);
      add_notes(answer.unavailable, fmt::format("watch {}: ", watch));
    }
    add_notes(input_.incidents_unavailable, "incidents: ");
    if (!query_.from) add_silent_watches();
    Rows all;
    for (const auto& [key, rows] : groups_) {
      if (!wants_sites(key) || is_an_unused_crossing(key, rows)) continue;
      const auto& carrier = request_.carrier;
      if (carrier && key.carrier != *carrier && !has(key.other_carriers, *carrier)) continue;
      if (carrier && !key.other_carriers.empty()) {
        report.shared_paths += key.watch.empty() ? 1 : 0;
        continue;
      }
      report.lines.push_back(line_of(key, rows));
      if (key.watch.empty()) all.insert(all.end(), rows.begin(), rows.end());
    }
    if (request_.carrier) report.total = total_of(report.lines, all);
    add_incidents(report, input_);
    return report;
  }

 private:
  void add_rows(const results::Answer& answer, const std::string& watch) {
    unseen_[watch] = results::unseen_by_wan(answer.rows);
    for (const results::Row& row : answer.rows) {
      if (row.segment != query_.segment || query_.from.value_or(row.from) != row.from) continue;
      LineKey key = key_of(row);
      key.watch = watch;
      if (watch.empty() || sla_of(key, key.carrier) != nullptr) groups_[key].push_back(&row);
    }
  }

  /// A watch with thresholds and no sample must not pass unnoticed.
  void add_silent_watches() {
    for (const auto& [watch, answer] : input_.watches) {
      for (const auto& [direction, packets] : unseen_.at(watch)) {
        const LineKey key{direction.first, direction.second, "", {}, watch};
        const auto is_its_line = [&](const auto& group) {
          return group.first.watch == key.watch && group.first.src_site == key.src_site &&
                 group.first.dst_site == key.dst_site;
        };
        if (!request_.carrier && sla_of(key, "") != nullptr && std::ranges::none_of(groups_, is_its_line))
          groups_.try_emplace(key);
      }
    }
    const config::Network& network = *request_.history.back().network;
    const auto name_of = [&](std::optional<config::SiteId> site, const std::optional<std::string>& asked) {
      return site ? network.site(*site)->name : asked.value_or("any");
    };
    for (const config::Sla& sla : network.slas) {
      const auto is_under_it = [&](const auto& group) {
        const LineKey& key = group.first;
        return key.watch == sla.watch && sla.src_site.value_or(id_of(key.src_site)) == id_of(key.src_site) &&
               sla.dst_site.value_or(id_of(key.dst_site)) == id_of(key.dst_site);
      };
      if (sla.watch.empty() || std::ranges::any_of(groups_, is_under_it)) continue;
      groups_.try_emplace({name_of(sla.src_site, query_.src_site),
                           name_of(sla.dst_site, query_.dst_site),
                           sla.carrier.value_or(""),
                           {},
                           sla.watch});
    }
  }

  [[nodiscard]] bool wants_sites(const LineKey& key) const {
    return (sources_.empty() || has(sources_, key.src_site)) &&
           (destinations_.empty() || has(destinations_, key.dst_site));
  }

  /// A blind probe has a row for each path that its site uses, even one on which the far site lacks its carrier.
  [[nodiscard]] bool is_an_unused_crossing(const LineKey& key, const Rows& rows) const {
    const auto has_samples = [](const results::Row* row) { return row->sent() > 0 || !row->waiting_for.empty(); };
    if (key.other_carriers.empty() || std::ranges::any_of(rows, has_samples)) return false;
    for (auto other = groups_.lower_bound({key.src_site, key.dst_site});
         other != groups_.end() && other->first.src_site == key.src_site && other->first.dst_site == key.dst_site;
         ++other) {
      if (std::ranges::any_of(other->second, has_samples)) return true;
    }
    return false;
  }

  /// Rows of 0.3.0 name no carrier, and take those of the network file that was in force.
  [[nodiscard]] LineKey key_of(const results::Row& row) const {
    match::CarrierNames carriers{row.carrier, row.other_carriers};
    for (const config::Version& version : row.carrier.empty() ? versions_ : versions_.first(0)) {
      if (version.network->probe(id_of(row.from)) == nullptr) continue;
      match::CarrierNames then = match::carriers_of(*version.network, row.segment, row.from, row.dst_site, row.to);
      if (then.own.empty()) return {row.src_site, row.dst_site};
      if (carriers.own.empty()) carriers = std::move(then);
    }
    return {row.src_site, row.dst_site, std::move(carriers.own), std::move(carriers.others)};
  }

  /// A path is listed though it has no row, if it had traffic that `wan` could not see or has thresholds of its own.
  void add_silent_paths() {
    for (const auto& [direction, packets] : unseen_.at("")) add_if_absent({direction.first, direction.second});
    // If a name changed during the period, a path that seems silent may be listed under its old one.
    const bool names_changed = std::ranges::any_of(groups_, [&](const auto& group) {
      const LineKey& key = group.first;
      return !config::has_path(*versions_.back().network, id_of(key.src_site), id_of(key.dst_site), key.carrier);
    });
    const config::Network& then = *(names_changed ? versions_.front() : versions_.back()).network;
    for (const config::Network* network : {&then, request_.history.back().network.get()}) {
      for (const config::Sla& sla : network->slas) {
        if (!sla.src_site || !sla.dst_site || !sla.watch.empty()) continue;
        const std::string carrier = sla.carrier.value_or("");
        if (config::has_path(then, *sla.src_site, *sla.dst_site, carrier) &&
            &config::newest_with(request_.history, *sla.src_site, *sla.dst_site, carrier) == network) {
          add_if_absent({network->site(*sla.src_site)->name, network->site(*sla.dst_site)->name, carrier});
        }
      }
    }
  }

  /// With no carrier, any line of the two sites will do.
  void add_if_absent(const LineKey& key) {
    const auto next = groups_.lower_bound(key);
    const bool is_listed = next != groups_.end() && next->first.src_site == key.src_site &&
                           next->first.dst_site == key.dst_site &&
                           (key.carrier.empty() || next->first.carrier == key.carrier);
    if (!is_listed) groups_.try_emplace(key);
  }

  [[nodiscard]] const config::Sla* sla_of(const LineKey& key, std::string_view carrier) const {
    const config::SiteId src = id_of(key.src_site);
    const config::SiteId dst = id_of(key.dst_site);
    return config::newest_with(request_.history, src, dst, key.carrier).sla(src, dst, carrier, key.watch);
  }

  [[nodiscard]] ReportLine line_of(const LineKey& key, const Rows& rows) const {
    ReportLine line{key.src_site, key.dst_site, key.carrier, key.other_carriers, key.watch};
    if (!key.other_carriers.empty())
      line.other_carriers.insert(line.other_carriers.begin(), std::exchange(line.carrier, ""));
    // A path that meets one carrier's limits clears that carrier. One that does not says nothing about it.
    const config::Sla* sla = sla_of(key, line.carrier);
    const bool is_borrowed = sla == nullptr;
    for (const std::string& carrier : line.other_carriers) sla = sla != nullptr ? sla : sla_of(key, carrier);
    if (sla != nullptr) line.thresholds = *sla;

    const auto& all_unseen = unseen_.at(key.watch);
    const auto unseen = all_unseen.find({key.src_site, key.dst_site});
    // Rows of flows count neither blind seconds nor outages, but their paths' do.
    const auto path = groups_.find({key.src_site, key.dst_site, key.carrier, key.other_carriers});
    for (const results::Row* row : path == groups_.end() || key.watch.empty() ? Rows() : path->second) {
      line.active_seconds += row->active_seconds;
      line.blind_seconds += row->blind_seconds;
      line.time += row->availability.value_or(results::Availability());
    }
    add_figures(line, rows, unseen == all_unseen.end() ? 0 : unseen->second);
    const results::Answer& answer = key.watch.empty() ? input_.paths : input_.watches.at(key.watch);
    // Being provisional is not enough: so is any period with seconds in which no probe ran.
    const auto is_awaited = [](const results::Row* row) { return row->pending > 0 || !row->waiting_for.empty(); };
    const bool is_whole = answer.unavailable.empty() && std::ranges::none_of(rows, is_awaited);
    judge(line, is_whole ? Outcome::met : Outcome::inconclusive,
          is_whole && !is_borrowed ? Outcome::breached : Outcome::inconclusive);
    return line;
  }

  /// Paths have their own thresholds, so its outcomes are the worst of theirs.
  [[nodiscard]] ReportLine total_of(std::span<const ReportLine> lines, const Rows& rows) const {
    ReportLine total{.carrier = request_.carrier.value()};
    uint64_t unseen = 0;
    for (const ReportLine& line : lines) {
      unseen += line.sum.unseen;
      for (const auto check : line_outcomes) total.*check = std::max(total.*check, line.*check);
    }
    add_figures(total, rows, unseen);
    total.from.clear();
    return total;
  }

  const ReportRequest& request_;
  const results::Query& query_;
  const ReportInput& input_;
  std::span<const config::Version> versions_;
  Names sources_;
  Names destinations_;
  std::map<std::string, std::map<results::Direction, uint64_t>> unseen_;  ///< By watch.
  std::map<LineKey, Rows> groups_;
};

}  // namespace

const char* name_of(Outcome outcome) {
  return std::array{"no_threshold", "met", "inconclusive", "breached"}.at(static_cast<size_t>(outcome));
}

results::Query rows_for(const ReportRequest& request, const std::string& watch) {
  results::Query query = request.query;
  query.step = 0;
  query.limit = results::no_limit;
  query.by_carrier = true;
  query.with_egress = query.segment == results::Segment::wan;
  query.exclusions = exclusions_of(request);
  for (const config::Watch& one : request.history.back().network->watches) {
    if (one.name != watch) continue;
    query.kind = results::RowKind::flow;
    query.pools = true;
    query.flows.push_back(one.flows);
    query.dscp = one.dscp;
  }
  // What one probe could not see shows only against all of them.
  query.from.reset();
  for (auto* site : {&query.src_site, &query.dst_site}) {
    if (names_of(*site, request).size() > 1) site->reset();
  }
  return query;
}

SlaReport make_report(const ReportRequest& request, const ReportInput& input) { return Reporter(request, input).run(); }

}  // namespace sojourn::api
