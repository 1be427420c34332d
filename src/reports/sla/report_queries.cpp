#include "reports/sla/report_queries.h"

#include <algorithm>
#include <set>

#include "config/history.h"
#include "reports/sla/maintenance.h"

namespace sojourn::reports {

std::vector<std::string> names_of(const std::optional<std::string>& site, const ReportRequest& request) {
  return config::all_names(request.history, site, request.query.start, request.query.end);
}

results::Query rows_for(const ReportRequest& request) {
  results::Query query = request.query;
  query.step = 0;
  query.limit = results::no_limit;
  query.by_carrier = true;
  query.with_legs = true;
  query.with_egress = query.segment == results::Segment::wan;
  query.exclusions = exclusions_of(request);
  // What one probe could not see shows only against all of them.
  query.from.reset();
  for (auto* site : {&query.src_site, &query.dst_site}) {
    if (names_of(*site, request).size() > 1) site->reset();
  }
  return query;
}

results::Query for_watch(results::Query query, const config::Network& network, const std::string& watch) {
  query.kind = results::RowKind::flow;
  query.pools = true;
  for (const config::Watch& one : network.watches) {
    if (one.name != watch) continue;
    query.flows.push_back(one.flows);
    if (one.dscp) query.dscps.push_back(*one.dscp);
  }
  return query;
}

std::vector<results::Query> rows_for(const ReportRequest& request, const std::string& watch, Second unit) {
  const auto has_it = [&](const config::Version& version) {
    return std::ranges::count(version.network->watches, watch, &config::Watch::name) > 0;
  };
  const results::Query whole = rows_for(request);
  std::vector<config::Version> versions;
  std::ranges::copy_if(config::versions_during(request.history, whole.start, whole.end), std::back_inserter(versions),
                       has_it);
  if (const auto newest = std::find_if(request.history.rbegin(), request.history.rend(), has_it);
      versions.empty() && newest != request.history.rend())
    versions.push_back(*newest);

  std::vector<results::Query> queries;
  Bytes last;
  for (const config::Version& version : versions) {
    results::Query query = for_watch(whole, *version.network, watch);
    if (const Bytes own = pack({"a query", 1}, query); std::exchange(last, own) == own) continue;
    if (!queries.empty()) queries.back().end = query.start = std::max(version.since, whole.start);
    queries.push_back(std::move(query));
  }
  if (queries.size() > 1) std::erase_if(queries, [](const results::Query& query) { return query.start >= query.end; });
  if (queries.size() < 2) return queries;

  std::set<Second> cuts{whole.start, whole.end};
  for (const results::Query& query : std::span(queries).subspan(1)) {
    for (const Second up : {Second{0}, unit - 1})
      cuts.insert(std::clamp((query.start + up) / unit * unit, whole.start, whole.end));
  }
  std::vector<results::Query> parts;
  for (auto start = cuts.begin(), end = std::next(start); end != cuts.end(); ++start, ++end) {
    for (const results::Query& query : queries) {
      if (query.start >= *end || query.end <= *start) continue;
      parts.push_back(query);
      parts.back().start = *start;
      parts.back().end = *end;
      parts.back().focus.reset();  // Rival readings are compared in full.
    }
  }
  return parts;
}

}  // namespace sojourn::reports
