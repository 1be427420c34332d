#include "api/unseen.h"

#include <algorithm>

namespace sojourn::api {
namespace {

/// Flows have no rows for a hand-off's blind time, so what it missed then seems to have passed none. Drops the paths
/// for which `paths`, an answer of find_unseen(), puts it all down to that.
void drop_blind_paths(Unseen& of_flows, const results::Answer& paths) {
  for (const results::Row& row : paths.rows) {
    const results::Direction direction{row.src_site, row.dst_site};
    const bool was_blind = row.blind_seconds > 0 || std::ranges::count(row.waiting_for, row.from) > 0 ||
                           std::ranges::count(row.unknown_because, row.from, &match::Cause::probe) > 0;
    if (was_blind && !paths.unseen.contains(direction)) of_flows.erase(direction);
  }
}

}  // namespace

bool may_miss_traffic(const results::Query& query, const config::Network& network) {
  return query.segment == results::Segment::wan &&
         std::ranges::count(network.probes, config::Position::edge, &config::Probe::position) > 0;
}

void find_unseen(ClusterReader& cluster, const results::Query& query, ClusterReader::Answered done) {
  cluster.query({.start = query.start,
                 .end = query.end,
                 .step = 0,
                 .src_site = query.src_site,
                 .dst_site = query.dst_site,
                 .segment = results::Segment::wan,
                 .state = query.state == results::State::final ? query.state : std::nullopt,
                 .limit = results::no_limit,
                 .notes_unseen = true},
                std::move(done));
}

void add_unseen(ClusterReader& cluster, const results::Query& query, results::Answer answer,
                ClusterReader::Answered done) {
  const bool is_noted = query.notes_unseen;
  if (is_noted && (query.kind == results::RowKind::path || answer.unseen.empty())) return done(std::move(answer));
  find_unseen(cluster, query, [done, is_noted, all = std::move(answer)](results::Answer found) mutable {
    if (is_noted) {
      drop_blind_paths(all.unseen, found);
      return done(std::move(all));
    }
    all.unseen = std::move(found.unseen);
    if (const RangeSet gone = found.expired.seconds | found.expired.minutes; all.unavailable.empty() && !gone.empty())
      all.unavailable.push_back({"the share of packets that pass no hand-off: some of its rows have expired",
                                 results::Omission::Kind::expired, gone});
    done(std::move(all));
  });
}

Unseen unseen_in_egress(std::span<const results::Row> rows) {
  if (std::ranges::all_of(rows, [](const results::Row& row) { return row.extras.unseen == 0; })) return {};
  std::map<results::Direction, results::WanSight> sights;
  for (const results::Row& row : rows)
    sights[{row.src_site, row.dst_site}].add(row.segment, row.one_in, row.estimates());
  Unseen unseen;
  for (const auto& [direction, sight] : sights) {
    if (sight.unseen_share() >= results::notable_unseen) unseen[direction] = sight.unseen_share();
  }
  return unseen;
}

Unseen part_for(const results::Query& query, Unseen all) {
  std::erase_if(all, [&](const auto& path) {
    const auto& [src_site, dst_site] = path.first;
    return query.src_site.value_or(src_site) != src_site || query.dst_site.value_or(dst_site) != dst_site;
  });
  return all;
}

}  // namespace sojourn::api
