#include "api/covered.h"

#include "reports/coverage/assessor.h"
#include "reports/json_values.h"

namespace sojourn::api {
namespace {

/// Beyond so many intervals of all directions together, a page goes by each path's sum over all its time.
constexpr Second most_path_intervals = 2000;

/// Unset if the page needs none. Gaps need the time and the paths that have no rows, too.
std::optional<results::Query> paths_under(const results::Query& query, const results::Answer& page, bool seeks_gaps,
                                          Second present) {
  if (page.rows.empty() && !(seeks_gaps && page.next.empty())) return std::nullopt;
  results::Query paths{.start = query.start,
                       .end = std::min(query.end, std::max(present, query.start + 1)),
                       .step = query.step,
                       .src_site = query.src_site,
                       .dst_site = query.dst_site,
                       .segment = query.segment,
                       .from = query.from,
                       .limit = results::no_limit,
                       .notes_unseen = seeks_gaps && query.kind == results::RowKind::flow &&
                                       query.segment.value_or(results::Segment::wan) == results::Segment::wan};
  RangeSet seconds;
  std::set<results::SitePair> directions;
  for (const results::Row& row : page.rows) {
    seconds.add({row.time, row.time + row.seconds});
    directions.emplace(config::id_of(row.src_site), config::id_of(row.dst_site));
  }
  if (!directions.empty()) paths.directions.emplace(directions.begin(), directions.end());
  if (query.step == 0) {
    paths.end = query.end;
    return paths;
  }
  if (!seconds.empty() && !(seeks_gaps && query.cursor.empty() && page.next.empty())) {
    paths.start = seconds.hull().begin;
    paths.end = seconds.hull().end;
  }
  const Second count = query.src_site && query.dst_site ? 1
                       : directions.empty()             ? most_path_intervals
                                                        : std::ssize(directions);
  if ((paths.end - paths.start) / query.step * count > most_path_intervals) {
    paths.start = std::max<Second>(paths.start, 0) / query.step * query.step;
    paths.end = std::min<Second>((paths.end + query.step - 1) / query.step * query.step, reports::last_second);
    paths.step = 0;
  }
  return paths;
}

std::string coverage_members(CoverageDetail detail, const reports::Overview& overview, const results::Query& query,
                             const results::Answer& answer, const results::Answer& paths) {
  const reports::Assessor assessor(overview, query, answer, paths);
  const bool is_full = detail == CoverageDetail::full;
  const bool has_ways = is_full && query.kind == results::RowKind::flow && !query.segment;
  const std::vector<results::Coverage> ways = has_ways ? assessor.of_whole_ways() : std::vector<results::Coverage>();
  boost::json::array entries;
  for (const results::Row& row : answer.rows) {
    boost::json::object entry = coverage_json(assessor.of_row(row));
    if (has_ways) entry["all_segments"] = coverage_json(ways[entries.size()]);
    entries.emplace_back(std::move(entry));
  }
  return R"(,"coverage":)" + reports::write_json(entries) +
         (is_full ? R"(,"gaps":)" + reports::write_json(gaps_json(assessor.gaps())) : "");
}

}  // namespace

void prepare_coverage(ClusterReader& cluster, CoverageDetail detail, const reports::OverviewPtr& overview,
                      const results::Query& query, results::Answer answer,
                      std::function<void(results::Answer, CoverageWriter)> done) {
  if (detail == CoverageDetail::none) return done(std::move(answer), [](const results::Answer&) { return ""; });
  const bool is_of_paths = query.kind == results::RowKind::path && !query.by_dscp;
  const auto paths = is_of_paths
                         ? std::nullopt
                         : paths_under(query, answer, detail == CoverageDetail::full, overview->status.now / 1s + 1);
  if (!paths) {
    return done(std::move(answer),
                [=](const results::Answer& page) { return coverage_members(detail, *overview, query, page, page); });
  }
  cluster.query_all_pages(*paths, {}, [=, answer = std::move(answer)](results::Answer found) mutable {
    answer.unseen.insert(found.unseen.begin(), found.unseen.end());
    done(std::move(answer),
         [=, under = std::make_shared<const results::Answer>(std::move(found))](const results::Answer& page) {
           return coverage_members(detail, *overview, query, page, *under);
         });
  });
}

}  // namespace sojourn::api
