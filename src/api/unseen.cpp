#include "api/unseen.h"

#include <algorithm>

namespace sojourn::api {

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

void drop_blind_paths(Unseen& of_flows, const results::Answer& paths) {
  for (const results::Row& row : paths.rows) {
    const results::Direction direction{row.src_site, row.dst_site};
    const bool was_blind = row.blind_seconds > 0 || std::ranges::count(row.waiting_for, row.from) > 0 ||
                           std::ranges::count(row.unknown_because, row.from, &match::Cause::probe) > 0;
    if (was_blind && !paths.unseen.contains(direction)) of_flows.erase(direction);
  }
}

Unseen part_for(const results::Query& query, Unseen all) {
  std::erase_if(all, [&](const auto& path) {
    const auto& [src_site, dst_site] = path.first;
    return query.src_site.value_or(src_site) != src_site || query.dst_site.value_or(dst_site) != dst_site;
  });
  return all;
}

}  // namespace sojourn::api
