#include "reports/incidents/unjudged.h"

#include <algorithm>
#include <map>

#include "reports/leg_sites.h"
#include "results/episodes/find.h"

namespace sojourn::reports {

std::vector<UnjudgedPath> unjudged_paths(std::span<const results::Row> paths, std::span<const results::Row> legs,
                                         const config::Network& network) {
  using enum UnjudgedPath::Why;
  std::map<UnjudgedPath, uint64_t> lost;
  for (const results::Row& row : paths) {
    if (row.sent() > 0 && static_cast<double>(row.sent()) < results::busy_rate * row.active_seconds)
      lost[{few_samples, row.src_site, row.dst_site}] += row.lost;
  }
  for (const results::Row& row : legs) {
    if (!row.to.empty() && sites_of_step(row, network).far.size() > 1)
      lost.try_emplace({forked_leg, row.src_site, row.dst_site});
  }
  std::vector<UnjudgedPath> all;
  all.reserve(lost.size());
  for (const auto& [path, samples] : lost) all.push_back(path);
  std::ranges::stable_sort(all, std::greater(), [&](const UnjudgedPath& path) { return lost.at(path); });
  return all;
}

json::object json_of(const UnjudgedPath& path) {
  return {{"src_site", path.src_site},
          {"dst_site", path.dst_site},
          {"reason", path.why == UnjudgedPath::Why::few_samples ? "few_samples" : "forked_leg"}};
}

}  // namespace sojourn::reports
