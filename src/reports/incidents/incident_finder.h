// Asks the cluster for the episodes around a period, and makes incidents of them. Nothing is stored but the paths'
// roll-ups, so the list needs no agreement of its own, takes in late seconds, and lasts as long as path hours do.
#pragma once

#include "reports/incidents/incident.h"
#include "reports/incidents/unjudged.h"
#include "reports/source.h"

namespace sojourn::reports {

/// A site under each of its names. Empty for any site.
using SiteNames = std::vector<std::string>;

struct PathFilter {
  SiteNames src_site;
  SiteNames dst_site;
  std::optional<std::string> from;
  std::optional<results::Segment> segment;

  auto operator<=>(const PathFilter&) const = default;
};

/// An incident is listed if it overlaps the period and meets every condition given.
struct IncidentQuery {
  Second start = 0;
  Second end = 0;
  SiteNames src_site;
  SiteNames dst_site;
  SiteNames site;
  std::optional<std::string> carrier;
  bool or_shared = false;  ///< Also those on paths that cross that carrier and another.
  std::optional<results::Segment> segment;
  std::optional<Trouble> kind;
  uint32_t flows = 0;  ///< How many of its worst flows each of the newest incidents names.
  PathFilter only;     ///< Incidents are made from these paths alone, so their times and figures are no other's.
  bool names_overdue_time = false;  ///< In `unavailable`, since seconds that are not final show no incident.
  bool names_unjudged_paths = false;
};

struct IncidentList {
  std::vector<Incident> incidents;  ///< The newest first.
  results::Omissions unavailable;
  OverviewPtr overview;  ///< From before the rows were read.
  std::vector<UnjudgedPath> unjudged;
};

/// Use only on the loop's thread.
class IncidentFinder {
 public:
  using Done = std::function<void(IncidentList)>;

  IncidentFinder(Loop& loop, Source& cluster) : loop_(loop), cluster_(cluster) {}

  void find(const IncidentQuery& query, const Errand& errand, Done done);

 private:
  /// Whole hours, which readers of different periods can share.
  struct Context {
    Second start = 0;
    Second end = 0;
    bool only_wan = false;
    PathFilter only;

    auto operator<=>(const Context&) const = default;
  };
  using Shared = std::shared_ptr<const IncidentList>;

  [[nodiscard]] bool make_room_for(const Context& context);
  void look(const IncidentQuery& query, Context context, int widenings, const Errand& errand, Done done,
            Nanos waited = {});
  void fetch(const Context& context, const OverviewPtr& overview, const Errand& errand,
             std::function<void(Shared)> done);
  void make_list(const std::shared_ptr<const results::Answer>& rows, const HistoryPtr& history,
                 const OverviewPtr& overview, const std::function<void(Shared)>& done);
  void add_unjudged_paths(IncidentList list, const IncidentQuery& query, const Errand& errand, Done done);
  void add_flows(IncidentList list, Shared context, uint32_t flows, Done done);

  Loop& loop_;
  Source& cluster_;
  std::map<Context, SharedErrand<Shared>> lists_;
};

}  // namespace sojourn::reports
