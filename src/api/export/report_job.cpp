#include "api/export/report_job.h"

#include <algorithm>

#include "config/history.h"

namespace sojourn::api {
namespace {

class Job : public std::enable_shared_from_this<Job> {
 public:
  Job(ClusterReader& cluster, IncidentFinder& finder, ReportRequest request, Reply reader,
      std::function<void(ReportRequest, ReportInput)> done)
      : cluster_(cluster),
        finder_(finder),
        request_(std::move(request)),
        reader_(std::move(reader)),
        done_(std::move(done)) {
    const results::Query& query = request_.query;
    const config::Network& network = *request_.history.back().network;
    for (const config::Maintenance& window : network.maintenance) {
      const bool concerns_it = !request_.carrier || window.carrier.empty() || window.carrier == request_.carrier;
      if (concerns_it && window.start < query.end && window.end > query.start) request_.maintenance.push_back(window);
    }
    for (const config::Sla& sla : network.slas) {
      if (!sla.watch.empty()) input_.watches.try_emplace(sla.watch);
    }
  }

  void ask_for_paths() {
    cluster_.query_all_pages(rows_for(request_), reader_, deadline_,
                             [self = shared_from_this()](results::Answer answer) {
                               const auto has_expired = [](const std::string& note) {
                                 return note.find("have expired") != std::string::npos;
                               };
                               if (std::ranges::any_of(answer.unavailable, has_expired) && self->widen_maintenance())
                                 return self->ask_for_paths();
                               self->input_.paths = std::move(answer);
                               self->ask_for_incidents();
                             });
  }

 private:
  /// The seconds or minutes at a window's ends are gone, so it must end where coarser rows do.
  bool widen_maintenance() {
    for (const Second unit : {60, 3600}) {
      bool widened = false;
      for (config::Maintenance& window : request_.maintenance) {
        widened |= window.start % unit != 0 || window.end % unit != 0;
        window.start -= window.start % unit;
        window.end += (unit - window.end % unit) % unit;
      }
      if (widened) return true;
    }
    return false;
  }

  /// These come last, since a long period's flows can take all the time that there is.
  void ask_for_watch(std::map<std::string, results::Answer>::iterator watch) {
    if (watch == input_.watches.end()) return done_(std::move(request_), std::move(input_));
    cluster_.query_all_pages(rows_for(request_, watch->first), reader_, deadline_,
                             [self = shared_from_this(), watch](results::Answer answer) {
                               watch->second = std::move(answer);
                               self->ask_for_watch(std::next(watch));
                             });
  }

  void ask_for_incidents() {
    if (!request_.carrier) return ask_for_watch(input_.watches.begin());
    if (cluster_.is_past(deadline_)) {
      input_.incidents_unavailable = {"there was no time left to read them; ask for a shorter period"};
      return ask_for_watch(input_.watches.begin());
    }
    const results::Query asked = rows_for(request_);
    finder_.find({asked.start, asked.end, asked.src_site, asked.dst_site, {}, request_.carrier, asked.segment},
                 [self = shared_from_this()](IncidentList list) {
                   self->input_.incidents = std::move(list.incidents);
                   self->input_.incidents_unavailable = std::move(list.unavailable);
                   self->ask_for_watch(self->input_.watches.begin());
                 });
  }

  ClusterReader& cluster_;
  IncidentFinder& finder_;
  ReportRequest request_;
  Reply reader_;
  std::function<void(ReportRequest, ReportInput)> done_;
  ReportInput input_;
  Nanos deadline_ = cluster_.deadline();
};

}  // namespace

void gather_report(ClusterReader& cluster, IncidentFinder& finder, ReportRequest request, const Reply& reader,
                   std::function<void(ReportRequest, ReportInput)> done) {
  std::make_shared<Job>(cluster, finder, std::move(request), reader, std::move(done))->ask_for_paths();
}

}  // namespace sojourn::api
