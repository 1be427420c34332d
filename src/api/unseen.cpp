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

Unseen part_for(const results::Query& query, Unseen all) {
  std::erase_if(all, [&](const auto& path) {
    const auto& [src_site, dst_site] = path.first;
    return query.src_site.value_or(src_site) != src_site || query.dst_site.value_or(dst_site) != dst_site;
  });
  return all;
}

}  // namespace sojourn::api
