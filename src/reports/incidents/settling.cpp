#include "reports/incidents/settling.h"

#include <algorithm>
#include <map>
#include <set>

#include "reports/incidents/likeness.h"
#include "results/episodes/find.h"

namespace sojourn::reports {
namespace {

/// An episode or incident that settles after some of the time in which it lay.
struct Unsettled {
  Trouble kind = Trouble::loss;
  Second start = 0;
  Second until = 0;
  std::set<std::string_view> sites;

  /// Loss and delay may turn out to be a whole carrier's. An outage is grouped only with what lasts about as long, or
  /// is at one of its sites.
  [[nodiscard]] bool may_change(const Incident& incident) const {
    const auto is_at_its_sites = [this](const PathHit& path) {
      return std::ranges::any_of(std::array{&path.src_site, &path.dst_site, &path.near_site(), &path.far_site()},
                                 [this](const std::string* site) { return sites.contains(*site); });
    };
    return start < incident.end + slack && (kind == Trouble::delay) == (incident.kind == Trouble::delay) &&
           (kind != Trouble::outage || std::ranges::any_of(incident.paths, is_at_its_sites));
  }
};

}  // namespace

void note_what_they_rest_on(std::span<const results::Row> rows, std::span<Incident> incidents) {
  std::map<Second, std::vector<Incident*>, std::greater<>> by_hour;  // In which their own time settles.
  for (Incident& incident : incidents) {
    if (incident.kind <= Trouble::delay || incident.reason == Reason::tap_silent)
      by_hour[results::settled_by(incident.end)].push_back(&incident);
  }
  std::map<Second, std::vector<std::shared_ptr<const Unsettled>>> outlasting;
  const auto add = [&](Unsettled one) {
    const auto kept = std::make_shared<const Unsettled>(std::move(one));
    for (auto hour = by_hour.upper_bound(results::settled_by(kept->until));
         hour != by_hour.end() && hour->first >= results::settled_by(kept->start - slack); ++hour)
      outlasting[hour->first].push_back(kept);
  };
  for (const results::Row& row : rows) {
    for (const results::Episode& one : row.episodes) {
      const Second until = std::max(one.end, one.quiet_until);
      if (one.trouble <= Trouble::delay && results::settled_by(one.start - slack) < results::settled_by(until))
        add({one.trouble, one.start, until, {row.src_site, row.dst_site}});
    }
  }
  // The latest first, since one that may change may in turn change those that it overlaps.
  for (auto& [hour, own] : by_hour) {
    std::ranges::stable_sort(own, std::greater(), &Incident::end);
    for (Incident* incident : own) {
      Second& until = incident->rests_until.value;
      for (const auto& other : outlasting[hour]) {
        if (other->until > until && other->may_change(*incident)) until = other->until;
      }
      if (incident->kind > Trouble::delay) continue;
      Unsettled itself{incident->kind, incident->start, std::max(until, incident->end)};
      for (const PathHit& path : incident->paths) itself.sites.insert({path.src_site, path.dst_site});
      add(std::move(itself));
    }
  }
}

Second settled_by(const Incident& incident) {
  return results::settled_by(std::max(incident.end, incident.rests_until.value));
}

}  // namespace sojourn::reports
