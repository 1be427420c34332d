// What each URL means (docs/api.md, and openapi.json beside this file).
#pragma once

#include "api/covered.h"
#include "api/final_stream.h"
#include "api/long_requests.h"
#include "api/metrics/inherited_ways.h"
#include "api/metrics/metrics.h"
#include "api/metrics/watch_counters.h"
#include "api/parameters.h"
#include "api/unseen.h"
#include "cluster/events.h"
#include "reports/incidents/incident_finder.h"

namespace sojourn::api {

/// Use only on `loop`'s thread. Construct it on `service_loop`'s, and stop both loops before destroying it.
class Routes {
 public:
  Routes(
      Loop& loop, Loop& service_loop, cluster::Service& service, ClusterReader::HasRoom has_room = [] { return true; });

  void handle(const Request& request, const Reply& reply);

 private:
  /// One request on its way through a route.
  struct Call {
    Parameters& parameters;
    const config::NetworkPtr& network;
    const HistoryPtr& history;
    const Reply& reply;
  };
  /// A route that fails has not replied, and its error is the reader's mistake.
  using Route = Result<> (Routes::*)(const Call&);
  using MatrixKey = std::tuple<results::Segment, Second, Second, std::optional<Second>>;

  Result<> paths(const Call& call) { return rows(call, results::RowKind::path); }
  Result<> flows(const Call& call) { return rows(call, results::RowKind::flow); }
  Result<> rows(const Call& call, results::RowKind kind);
  /// What a request for rows has asked, beyond its query.
  struct Listing {
    HistoryPtr history;
    Result<> names;  ///< A name that has left the network file is a mistake only if nothing is found.
    bool is_resumed = false;
    bool may_miss = false;  ///< As may_miss_traffic() says.
    CoverageDetail detail = CoverageDetail::none;
    results::Omissions notes;
    reports::OverviewPtr overview;  ///< From before the query. Null if it wants no coverage.
  };
  void list_rows(const results::Query& query, const Listing& listing, const Reply& reply);
  void send_rows(const results::Query& query, const Listing& listing, results::Answer answer,
                 std::function<void(Response)> send);
  Result<> stream(const Call& call);
  Result<> evidence(const Call& call);
  Result<> matrix(const Call& call);
  Result<> report(const Call& call);
  Result<> incidents(const Call& call);
  Result<> status(const Call& call);
  void answer_status();
  Result<> network(const Call& call);
  Result<> metrics(const Call& call);
  Result<> health(const Call& call);

  using Windowed = std::function<void(results::Query, results::Omissions)>;
  /// Calls `next` with the query's start and end set, and with a note if `last` may end before the newest results.
  void with_window(Window window, results::Query query, Windowed next);
  /// For a name that `network` lacks. That is the reader's mistake only if no newer file can have it.
  void refuse_name(const Error& why, const config::NetworkPtr& network, const std::function<void(Response)>& send);
  void fetch_matrix(Window window, results::Segment segment, const Errand& errand,
                    const std::function<void(Response)>& done);
  /// Makes the body on another thread, since it may be large.
  template <typename Write>
  void render(std::string_view content_type, Write write, std::function<void(Response)> done);

  Loop& loop_;
  Nanos started_;
  ClusterReader cluster_;
  FinalStream stream_;
  reports::IncidentFinder finder_;
  PathCounters counters_;
  WatchCounters watch_counters_;
  InheritedWays ways_{cluster_};
  Recount recount_;
  std::vector<Reply> status_readers_;
  cluster::Paced status_;
  SharedAnswer<Response> metrics_;
  SharedAnswer<Unseen> lately_unseen_;
  std::map<MatrixKey, reports::SharedErrand<Response>> matrices_;
  LongRequests long_requests_{loop_};
};

}  // namespace sojourn::api
