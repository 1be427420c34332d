#include "reports/incidents/path_hits.h"

#include <algorithm>
#include <map>

#include "reports/incidents/likeness.h"

namespace sojourn::reports {

bool is_stronger(const Item* a, const Item* b) {
  const auto key = [](const Item* item) {
    const results::Episode& episode = *item->episode;
    return std::tuple(!episode.suspected, item->row->other_carriers.empty(), episode.lost, episode.sent,
                      episode.end - episode.start);
  };
  return key(a) > key(b);
}

void add_paths(Incident& incident, Items items) {
  std::ranges::stable_sort(items, is_stronger);
  for (std::map<std::array<std::string_view, 3>, size_t> places; Item * item : items) {
    item->taken = true;
    const results::Row& row = item->path();
    const auto [place, is_new] = places.try_emplace({row.src_site, row.dst_site, row.from}, incident.paths.size());
    if (is_new) incident.paths.push_back({row.src_site, row.dst_site, row.from});
    if (is_new && item->on_path != nullptr) incident.paths.back().step = {item->row->src_site, item->row->dst_site};
    const results::Episode& own = *item->episode;
    // Stray losses may have stretched it, and its samples cannot be divided by the second.
    if (item != items.front() && !is_mostly_in(own, time_of(incident))) {
      incident.paths[place->second].is_uncounted.value = true;
    } else {
      incident.count(own);
    }
    const bool is_outage = own.trouble == Trouble::outage && incident.kind == Trouble::outage;
    const Second end = is_outage && item->quiet_until() >= incident.end ? std::max(own.end, incident.end) : own.end;
    incident.paths[place->second].troubled |= SlotRange{own.start, end};
  }
}

}  // namespace sojourn::reports
