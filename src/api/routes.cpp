#include "api/routes.h"

#include <ranges>

#include "api/matrix.h"
#include "api/page.h"
#include "api/ranking.h"
#include "api/views.h"
#include "config/history.h"
#include "console/assets.h"
#include "openapi.h"
#include "reports/proof/report_evidence.h"
#include "reports/sla/report_job.h"
#include "reports/undeclared_groups.h"
#include "results/evidence.h"
#include "results/omission_json.h"

namespace sojourn::api {
namespace {

namespace json = boost::json;

constexpr uint32_t most_rows = 50'000;
constexpr uint32_t evidence_blocks = 1000;
constexpr Second usual_rows_window = 60;
constexpr Second usual_matrix_window = 10;
constexpr Second usual_report_window = 86'400;
constexpr int64_t usual_incident_flows = 5;
constexpr int64_t usual_unjudged_paths = 100;
constexpr size_t most_matrices = 64;
constexpr double matrix_busy_share = 0.25;
/// A page of up to this many rows does not queue behind large ones.
constexpr size_t small_page_rows = 2000;

struct ReportForm {
  std::string_view content_type;
  std::string (*write)(const reports::SlaReport&);  ///< Null for the evidence, which is made from its input.
};
constexpr std::array<ReportForm, 4> report_forms{{{json_type, reports::report_json},
                                                  {"text/csv; charset=utf-8", reports::report_csv},
                                                  {"text/html; charset=utf-8", reports::report_html},
                                                  {"application/octet-stream", nullptr}}};

Response marked_by(const results::Omissions& gaps, Response response) {
  using enum results::Omission::Kind;
  if (has_any(gaps, {cut_off, unreachable})) response.headers.emplace_back(out_of_reach_header, "true");
  return response;
}

/// Fails for a name that no network file has.
Result<Response> write_report(const ReportForm& form, uint64_t network_version, const reports::ReportRequest& request,
                              const reports::ReportInput& input) {
  reports::SlaReport report = reports::make_report(request, input);
  report.network_version = network_version;
  const Result<> names = check_names(request.query, request.history, request.carrier);
  if (!names && std::ranges::all_of(report.lines, [](const reports::ReportLine& line) { return line.from.empty(); }))
    return fail(names.error());
  return marked_by(
      report.unavailable,
      make_response(form.content_type, request.query.sums ? std::string(text_of(encode_report_evidence(request, input)))
                                                          : form.write(report)));
}

Result<> check_one_row(const Window& window) {
  if (window.end - window.start > last_second) return fail("start must be 0 or later for a row over the whole time");
  return {};
}

/// The ragged start of a long row would need seconds or minutes that have expired, and the whole row would be left out.
Second start_of_long_row(Second start, Second end, results::RowKind kind) {
  constexpr Second hour = 3600;
  const Second length = end - start;
  const Second unit = length > 7 * 24 * hour && kind == results::RowKind::path ? hour : length > hour ? 60 : 1;
  return start - (start % unit + unit) % unit;
}

results::RowKind read_kind(Parameters& parameters) {
  return parameters.choice<results::RowKind>("kind", {"path", "flow"}).value_or(results::RowKind::path);
}

/// LongRequests has taken `wait`, and any cursor of its own. This has errors list the two among the known parameters.
void read_waiting(Parameters& parameters, bool has_pages = false) {
  std::ignore = parameters.text("wait");
  if (!has_pages && parameters.text("cursor"))
    parameters.refuse("cursor must be the next of an earlier answer, unchanged");
}

void read_limit(Parameters& parameters, results::Query& query) {
  query.limit = parameters.integer("limit", 1, most_rows).value_or(query.limit);
}

/// Puts the cursor's place in the query, and fixes `window` where the earlier page had it. False if there is none.
bool read_cursor(Parameters& parameters, results::Query& query, Window& window) {
  const auto text = parameters.text("cursor");
  if (!text || text->empty()) return false;
  const auto cursor = parse_cursor(*text);
  if (!cursor) {
    parameters.refuse("{}", cursor.error().message);
    return false;
  }
  query.cursor = cursor->position;
  if (query.after ? !cursor->heights : query.cursor.empty() || !results::page_start(query)) {
    parameters.refuse("cursor belongs to another kind of request");
  }
  if (query.after) query.after = cursor->heights;
  if (window.last) window = {cursor->start, cursor->end};
  return true;
}

void refuse_unknown_names(Parameters& parameters, const results::Query& query, const Window& window,
                          const config::History& history) {
  if (!window.last && !is_remembered(history, window.start)) return;
  if (const Result<> names = check_names(query, history); !names) parameters.refuse_name(names.error().message);
}

/// The share of its window, up to the present, that lies before a cursor.
std::optional<double> progress_of(const std::optional<Cursor>& next, Second now) {
  if (!next) return std::nullopt;
  const Second reached = results::resume_position({.cursor = next->position}).value_or(results::Position{}).time;
  const Second length = std::max<Second>(std::min(next->end, now) - next->start, 1);
  return std::clamp(static_cast<double>(reached - next->start) / static_cast<double>(length), 0.0, 0.99);
}

/// What an answer cannot cover, as far as the question alone shows.
results::Omissions foreseen_gaps(const results::Query& query, const std::optional<std::string>& watch,
                                 const config::History& history) {
  results::Omissions gaps = renamings(query, history);
  // Rolled-up rows are whole, so they reach past the query's ends.
  const Second step = std::max<Second>(query.step, 1);
  const SlotRange period{query.start / step * step, (query.end + step - 1) / step * step};
  RangeSet undeclared;
  for (const config::FlowFilter& one : query.flows) {
    if (one.dst) undeclared |= reports::undeclared_seconds(history, *one.dst, period);
  }
  if (!undeclared.empty())
    gaps.push_back({"multicast, which is not measured", results::Omission::Kind::unmeasured, std::move(undeclared)});
  if (watch) add_omissions(gaps, former_flows(*watch, history, period));
  return gaps;
}

std::string incidents_json(const results::Query& period, const reports::IncidentList& list, int64_t most_unjudged) {
  json::array incidents;
  for (const reports::Incident& incident : list.incidents) incidents.emplace_back(json_of(incident));
  json::object answer{{"start", period.start}, {"end", period.end}, {"incidents", std::move(incidents)}};
  json::array& unjudged = answer["unjudged"].emplace_array();
  for (const reports::UnjudgedPath& path : list.unjudged | std::views::take(most_unjudged))
    unjudged.emplace_back(json_of(path));
  answer["unjudged_count"] = most_unjudged == 0 ? json::value() : json::value(list.unjudged.size());
  write_omissions(answer, list.unavailable);
  return reports::write_json(answer);
}

std::optional<Response> fixed_file(const std::string& path) {
  if (path == "/api/v1/openapi.json") return make_response(json_type, std::string(openapi_description));
  const auto asset = console::find_asset(path);
  if (!asset) return std::nullopt;
  return make_response(asset->content_type, std::string(asset->body));
}

}  // namespace

template <typename Write>
void Routes::render(std::string_view content_type, Write write, std::function<void(Response)> done) {
  loop_.compute(
      Pool::read, [content_type, write = std::move(write)] { return make_response(content_type, write()); },
      std::move(done));
}

Routes::Routes(Loop& loop, Loop& service_loop, cluster::Service& service, ClusterReader::HasRoom has_room)
    : loop_(loop),
      started_(service_loop.steady_now()),
      cluster_(loop, service_loop, service, std::move(has_room)),
      stream_(loop, cluster_),
      finder_(loop, cluster_),
      recount_(loop, cluster_, started_),
      status_(loop, 100ms, [this] { answer_status(); }),
      metrics_(loop, 250ms, 250ms,
               [this](auto done) {
                 cluster_.overview([this, done](const auto& overview) {
                   const Second newest = overview->status.newest_final.value_or(0);
                   std::vector<Series> series = counters_.series(newest);
                   recount_.take_over(*overview, series);
                   std::ranges::move(watch_counters_.series(newest), std::back_inserter(series));
                   render(
                       metrics_type,
                       [overview, paths = std::move(series), uptime = loop_.steady_now() - started_,
                        recounted = recount_.breaches(*overview)] {
                         return metrics_text(*overview, paths, uptime, recounted);
                       },
                       done);
                 });
               }),
      lately_unseen_(loop, 5s, 10s, [this](auto done) {
        with_window({.last = usual_matrix_window}, {.state = results::State::final},
                    [this, done](const results::Query& lately, const results::Omissions&) {
                      find_unseen(cluster_, lately, [done](results::Answer found) { done(std::move(found.unseen)); });
                    });
      }) {
  service.watch_commits(
      {.on_final = [this] { loop_.post([this] { stream_.wake(); }); },
       .on_own_commit =
           [this, &service](auto verdicts) {
             std::ranges::stable_sort(verdicts, {}, &match::Verdict::time);
             loop_.post([this, verdicts = std::move(verdicts),
                         history = std::make_shared<const config::History>(service.history())] {
               for (const auto& verdict : verdicts) {
                 ways_.pass(verdict, history->back().network, [this, history](const match::Verdict& named) {
                   counters_.add(named, *history->back().network);
                   watch_counters_.add(named, *versions_during(*history, named.time, named.time + 1).front().network);
                 });
               }
             });
           }});
}

void Routes::handle(const Request& request, const Reply& reply) {
  static const std::map<std::string_view, Route> routes{{"/api/v1/paths", &Routes::paths},
                                                        {"/api/v1/flows", &Routes::flows},
                                                        {"/api/v1/stream", &Routes::stream},
                                                        {"/api/v1/matrix", &Routes::matrix},
                                                        {"/api/v1/network", &Routes::network},
                                                        {"/api/v1/status", &Routes::status},
                                                        {"/api/v1/evidence", &Routes::evidence},
                                                        {"/api/v1/report", &Routes::report},
                                                        {"/api/v1/incidents", &Routes::incidents},
                                                        {"/metrics", &Routes::metrics},
                                                        {"/healthz", &Routes::health}};
  const auto found = routes.find(request.path);
  if (found == routes.end()) {
    const auto file = fixed_file(request.path);
    return reply(
        file ? *file
             : error_response(404, fmt::format("there is no {}; /api/v1/openapi.json lists the routes", request.path)));
  }
  const Route route = found->second;
  const auto follow = [this, route](const Request& asked, const Reply& reader) {
    cluster_.history([this, route, request = asked, reply = reader](const HistoryPtr& history) {
      const config::NetworkPtr& network = history->back().network;
      if (!network) return reply(error_response(503, "this collector is still starting"));
      Parameters parameters(request);
      const Result<> accepted = (this->*route)({parameters, network, history, reply});
      if (accepted) return;
      parameters.lacks_a_name() ? refuse_name(accepted.error(), network, reply)
                                : reply(error_response(400, accepted.error().message));
    });
  };
  constexpr std::array may_take_long{&Routes::paths, &Routes::flows, &Routes::matrix, &Routes::report,
                                     &Routes::incidents};
  std::ranges::count(may_take_long, route) > 0 ? long_requests_.handle(request, reply, follow) : follow(request, reply);
}

void Routes::refuse_name(const Error& why, const config::NetworkPtr& network,
                         const std::function<void(Response)>& send) {
  // Even a query for no time learns what the cluster knows, or says that it could not.
  cluster_.query(
      {.state = results::State::final, .directions = std::vector<results::SitePair>()},
      [=, this](const results::Answer& answer) {
        const bool is_cut_off = has_any(answer.unavailable, {results::Omission::Kind::cut_off});
        cluster_.history_at(std::nullopt, INT64_MAX, [=](uint64_t, const Result<config::History>& history) {
          if (!is_cut_off && history && history->back().network->text == network->text)
            return send(error_response(400, why.message));
          send(error_response(
              503, why.message + ", but this collector's copy may be out of date; ask another, or ask again"));
        });
      });
}

void Routes::with_window(Window window, results::Query query, Windowed next) {
  if (!window.last) {
    query.start = window.start;
    query.end = window.end;
    return next(std::move(query), {});
  }
  cluster_.overview([this, window, query = std::move(query), next = std::move(next)](const auto& overview) mutable {
    query.end = overview->newest();
    if (window.least_age > 0) query.end = std::min<Second>(query.end, overview->status.now / 1s - window.least_age);
    query.start = query.end - *window.last;
    if (query.step == 0) query.start = start_of_long_row(query.start, query.end, query.kind);
    next(std::move(query), overview->doubt_of_newest(loop_.steady_now()));
  });
}

Result<> Routes::rows(const Call& call, results::RowKind kind) {
  Parameters& parameters = call.parameters;
  results::Query query = read_filters(parameters, kind, *call.network);
  const auto watch = kind == results::RowKind::flow ? parameters.text("watch") : std::nullopt;
  if (kind == results::RowKind::path) read_grouping(parameters, query);
  Window window = read_window(parameters, usual_rows_window);
  // With no window at all, a reader expects the seconds that are still provisional too.
  const bool open_ended = window.last && !parameters.text("last");
  query.state = parameters.choice<results::State>("state", {"provisional", "final"});
  query.step = parameters.text("step") == "all" ? 0 : parameters.integer("step", 1, INT32_MAX).value_or(1);
  query.order =
      parameters.choice<results::Order>("order", {"time", "loss", "delay", "variation"}).value_or(query.order);
  // Among the flows of all segments, a tunnel's show in end_to_end.
  const bool may_miss = may_miss_traffic(query, *call.network);
  query.notes_unseen =
      query.order == results::Order::time &&
      (kind == results::RowKind::path ? query.segment.value_or(results::Segment::wan) == results::Segment::wan
                                      : may_miss);
  const bool is_full = parameters.choice<size_t>("coverage", {"full"}).has_value();
  read_limit(parameters, query);
  read_waiting(parameters, true);
  const bool resumed = read_cursor(parameters, query, window);
  SOJOURN_TRY(parameters.check());
  if (query.step == 0) SOJOURN_TRY(check_one_row(window));

  const Listing asked{call.history, resumed ? Result<>() : check_names(query, *call.history), resumed, may_miss,
                      is_full           ? CoverageDetail::full
                      : query.step == 1 ? CoverageDetail::none
                                        : CoverageDetail::of_rows};
  with_window(window, std::move(query),
              [this, open_ended, watch, listing = asked, reply = call.reply](results::Query query,
                                                                             results::Omissions notes) mutable {
                if (open_ended && !listing.is_resumed && query.step != 0) {
                  query.end = last_second;
                  notes.clear();
                }
                add_omissions(notes, foreseen_gaps(query, watch, *listing.history));
                listing.notes = std::move(notes);
                if (listing.detail == CoverageDetail::none) return list_rows(query, listing, reply);
                cluster_.overview([this, query, listing, reply](const reports::OverviewPtr& overview) mutable {
                  listing.overview = overview;
                  list_rows(query, listing, reply);
                });
              });
  return {};
}

void Routes::list_rows(const results::Query& query, const Listing& listing, const Reply& reply) {
  std::string key(text_of(pack({"a query", 1}, std::pair(query, listing.detail))));
  cluster_.share_query(std::move(key), query, reply, [this, query, listing](results::Answer answer, auto send) {
    const auto finish = [this, query, listing, send = std::move(send)](results::Answer all) {
      send_rows(query, listing, std::move(all), send);
    };
    add_final_parts(cluster_, query, std::move(answer),
                    [this, query, may_miss = listing.may_miss, finish](results::Answer all) {
                      may_miss ? add_unseen(cluster_, query, std::move(all), finish) : finish(std::move(all));
                    });
  });
}

void Routes::send_rows(const results::Query& query, const Listing& listing, results::Answer answer,
                       std::function<void(Response)> send) {
  answer.unavailable.insert(answer.unavailable.end(), listing.notes.begin(), listing.notes.end());
  if (answer.rows.empty() && answer.next.empty()) {
    if (!listing.names) return refuse_name(listing.names.error(), listing.history->back().network, send);
    if (!listing.is_resumed && (query.src_site || query.dst_site) && !is_remembered(*listing.history, query.start))
      answer.unavailable.push_back({"rows under a site's former name: this period's network file is no longer kept",
                                    results::Omission::Kind::forgotten});
  }
  const auto next = answer.next.empty() ? std::nullopt : std::optional(Cursor{query.start, query.end, answer.next});
  const auto progress = query.step != 0 ? progress_of(next, loop_.wall_now() / 1s) : std::nullopt;
  prepare_coverage(cluster_, listing.detail, listing.overview, query, std::move(answer),
                   [this, next, progress, send = std::move(send)](results::Answer page, CoverageWriter coverage) {
                     const Pool pool = page.rows.size() <= small_page_rows ? Pool::compute : Pool::read;
                     auto write = [next, progress, page = std::move(page), coverage = std::move(coverage)] {
                       return make_response(json_type, write_page(page, next, progress, coverage(page)));
                     };
                     loop_.compute(pool, std::move(write), send);
                   });
}

Result<> Routes::stream(const Call& call) {
  Parameters& parameters = call.parameters;
  results::Query query = read_filters(parameters, read_kind(parameters), *call.network);
  read_grouping(parameters, query);
  const auto watch = query.kind == results::RowKind::flow ? parameters.text("watch") : std::nullopt;
  Window window = read_window(parameters, 0);
  const Nanos wait = parameters.integer("wait", 0, 30).value_or(10) * 1s;
  read_limit(parameters, query);
  query.after.emplace();
  read_cursor(parameters, query, window);
  refuse_unknown_names(parameters, query, window, *call.history);
  SOJOURN_TRY(parameters.check());
  const bool may_miss = may_miss_traffic(query, *call.network);
  with_window(window, std::move(query),
              [this, window, wait, may_miss, watch, history = call.history, reply = call.reply](
                  results::Query query, const results::Omissions&) {
                if (window.last) query.end = last_second;
                const results::Omissions gaps = foreseen_gaps(query, watch, *history);
                const auto read = [=, this](const results::Query& asked) {
                  if (!may_miss) return stream_.read(asked, wait, std::nullopt, gaps, reply);
                  lately_unseen_.get(
                      [=, this](const Unseen& all) { stream_.read(asked, wait, part_for(asked, all), gaps, reply); });
                };
                if (window.last != 0) return read(query);
                cluster_.overview([read, query](const reports::OverviewPtr& overview) mutable {
                  if (const auto oldest = overview->status.oldest_unfinished; oldest && *oldest < query.start)
                    query.cursor = results::cursor_at({.time = *oldest});
                  read(query);
                });
              });
  return {};
}

Result<> Routes::evidence(const Call& call) {
  Parameters& parameters = call.parameters;
  results::Query query{.kind = read_kind(parameters),
                       .src_site = parameters.text("src_site"),
                       .dst_site = parameters.text("dst_site"),
                       .limit = evidence_blocks,
                       .after = results::Heights(),
                       .evidence = true};
  Window window = read_window(parameters, usual_rows_window);
  read_cursor(parameters, query, window);
  refuse_unknown_names(parameters, query, window, *call.history);
  SOJOURN_TRY(parameters.check());
  with_window(
      window, std::move(query),
      [this, reply = call.reply](const results::Query& query, const results::Omissions& notes) {
        cluster_.queue_query(query, reply, [this, query, notes](results::Answer answer, auto send) {
          add_omissions(answer.unavailable, notes);
          auto mark = [gaps = answer.unavailable, send = std::move(send)](Response page) {
            send(marked_by(gaps, std::move(page)));
          };
          const bool finished = answer.evidence.empty() && answer.heights == query.after;
          results::EvidencePage page{std::move(answer.evidence), std::move(answer.unavailable),
                                     finished ? "" : format_cursor({query.start, query.end, {}, answer.heights})};
          auto write = [page = std::move(page)] { return std::string(text_of(results::encode_evidence(page))); };
          render("application/octet-stream", std::move(write), std::move(mark));
        });
      });
  return {};
}

Result<> Routes::matrix(const Call& call) {
  read_waiting(call.parameters);
  const Window window = read_window(call.parameters, usual_matrix_window);
  const auto segment = read_segment(call.parameters).value_or(results::Segment::wan);
  SOJOURN_TRY(call.parameters.check());
  SOJOURN_TRY(check_one_row(window));
  std::erase_if(matrices_, [](const auto& entry) { return entry.second.is_spent(); });
  const MatrixKey key{segment, window.start, window.end, window.last};
  if (matrices_.size() == most_matrices && !matrices_.contains(key)) {
    call.reply(error_response(429, "too many different matrices are being asked for; try again in a few seconds"));
    return {};
  }
  const auto fetch = [this, window, segment](const Errand& errand, const auto& done) {
    fetch_matrix(window, segment, errand, done);
  };
  matrices_.try_emplace(key, loop_, 900ms, 2500ms, fetch, matrix_busy_share)
      .first->second.get(errand_of({call.reply}), call.reply);
  return {};
}

void Routes::fetch_matrix(Window window, results::Segment segment, const Errand& errand,
                          const std::function<void(Response)>& done) {
  const results::Query cells{.step = 0,
                             .segment = segment,
                             .limit = results::no_limit,
                             .with_egress = segment == results::Segment::wan,
                             .focus = ""};
  with_window(window, cells, [this, errand, done](results::Query query, const results::Omissions& notes) {
    cluster_.overview([=, this](const reports::OverviewPtr& overview) {
      cluster_.query_all_pages(query, errand, [=, this](results::Answer answer) {
        add_omissions(answer.unavailable, notes);
        render(
            json_type, [query, overview, rows = std::move(answer)] { return matrix_json(query, rows, *overview); },
            done);
      });
    });
  });
}

Result<> Routes::report(const Call& call) {
  read_waiting(call.parameters);
  results::Query query = read_filters(call.parameters, results::RowKind::path, *call.network);
  query.segment = query.segment.value_or(results::Segment::wan);
  query.step = 0;
  const auto carrier = call.parameters.text("carrier");
  const std::optional<uint64_t> version = call.parameters.integer("network_version", 1, INT64_MAX);
  const auto rules =
      call.parameters.choice<reports::Rules>("rules", {"newest", "0.7.0"}).value_or(reports::Rules::newest);
  Window window = read_window(call.parameters, usual_report_window);
  // A line that awaits any record is inconclusive, so the seconds that are merely young are left out.
  window.least_age = (call.network->loss_wait + 8s) / 1s;
  const ReportForm form =
      report_forms.at(call.parameters.choice<size_t>("format", {"json", "csv", "html", "evidence"}).value_or(0));
  query.sums = form.write == nullptr;
  if (rules != reports::Rules::newest && !query.sums) call.parameters.refuse("rules is only for format=evidence");
  SOJOURN_TRY(call.parameters.check());
  SOJOURN_TRY(check_one_row(window));
  const auto send = [reply = call.reply](Response response) {
    // The page carries its own style, so that it can be saved as one file.
    response.headers.emplace_back("Content-Security-Policy",
                                  "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'");
    reply(std::move(response));
  };
  const auto gather = [this, form, send, carrier, rules, network = call.network, reply = call.reply](
                          results::Query asked, const results::Omissions& notes, uint64_t judged_by,
                          Result<config::History> history) {
    if (!history) return refuse_name({"network_version: " + history.error().message}, network, reply);
    const auto read_all = [this, reply](const results::Query& query, const Errand& errand,
                                        ClusterReader::Answered done) {
      cluster_.query_all_pages(query, reply, errand, std::move(done));
    };
    const auto write = [=, this](reports::ReportRequest request, reports::ReportInput input) {
      add_omissions(input.paths.unavailable, notes);
      loop_.compute(
          Pool::read, std::bind_front(write_report, form, judged_by, std::move(request), std::move(input)),
          [=, this](const Result<Response>& page) { page ? send(*page) : refuse_name(page.error(), network, send); });
    };
    reports::gather_report(cluster_, finder_,
                           {std::move(asked), carrier, std::move(*history), {}, loop_.wall_now() / 1s, {}, rules},
                           read_all, errand_of({reply}), write);
  };
  with_window(window, query, [this, version, rules, gather](results::Query asked, results::Omissions notes) {
    const Second start = rules == reports::Rules::of_0_7 ? INT64_MAX : asked.start;
    cluster_.history_at(version, start, std::bind_front(gather, std::move(asked), std::move(notes)));
  });
  return {};
}

Result<> Routes::incidents(const Call& call) {
  read_waiting(call.parameters);
  Parameters& parameters = call.parameters;
  const Window window = read_window(parameters, usual_report_window);
  const results::Query ends{.src_site = parameters.text("src_site"), .dst_site = parameters.text("dst_site")};
  const auto site = parameters.text("site");
  const int64_t unjudged = parameters.integer("unjudged", 0, INT32_MAX).value_or(usual_unjudged_paths);
  const reports::IncidentQuery wanted{
      .carrier = parameters.text("carrier"),
      .segment = read_segment(parameters),
      .kind =
          parameters.choice<results::Trouble>("kind", {"outage", "loss", "delay", "blind_tap", "bad_clock", "moved"}),
      .flows = static_cast<uint32_t>(parameters.integer("flows", 0, 100).value_or(usual_incident_flows)),
      .names_overdue_time = true,
      .names_unjudged_paths = unjudged > 0};
  SOJOURN_TRY(parameters.check());
  Result<> names = check_names(ends, *call.history, wanted.carrier);
  if (site && !check_names({.src_site = site}, *call.history))
    names = fail("site: the network file has no site named \"{}\"", *site);
  with_window(
      window, ends,
      [this, wanted = wanted, unjudged, site, names, history = call.history, reply = call.reply](
          const results::Query& period, const results::Omissions& notes) mutable {
        wanted.start = period.start;
        wanted.end = period.end;
        wanted.src_site = config::all_names(*history, period.src_site, period.start, period.end);
        wanted.dst_site = config::all_names(*history, period.dst_site, period.start, period.end);
        wanted.site = config::all_names(*history, site, period.start, period.end);
        finder_.find(wanted, errand_of({reply}), [=, this](reports::IncidentList list) {
          if (!names && list.incidents.empty()) return refuse_name(names.error(), history->back().network, reply);
          add_omissions(list.unavailable, notes);
          auto mark = [gaps = list.unavailable, reply](Response page) { reply(marked_by(gaps, std::move(page))); };
          render(
              json_type, [period, unjudged, list = std::move(list)] { return incidents_json(period, list, unjudged); },
              std::move(mark));
        });
      });
  return {};
}

Result<> Routes::status(const Call& call) {
  SOJOURN_TRY(call.parameters.check());
  status_readers_.push_back(call.reply);
  status_.request();
  return {};
}

/// Scripts wait on the status for what they have just sent, so none gets one from before it asked.
void Routes::answer_status() {
  cluster_.fresh_overview([this, readers = std::exchange(status_readers_, {})](auto overview) {
    render(
        json_type, [overview] { return status_json(overview->status); },
        [readers](const Response& response) {
          for (const Reply& reader : readers) reader(response);
        });
  });
}

Result<> Routes::network(const Call& call) {
  SOJOURN_TRY(call.parameters.check());
  render(
      json_type, [network = call.network] { return network_json(*network); }, call.reply);
  return {};
}

Result<> Routes::metrics(const Call& call) {
  metrics_.get(call.reply);
  return {};
}

Result<> Routes::health(const Call& call) {
  cluster_.self([reply = call.reply](const cluster::CollectorView& self) {
    reply(self.ready ? make_response(json_type, R"({"ready":true})")
                     : error_response(503, "this collector is not ready; /api/v1/status says why"));
  });
  return {};
}

}  // namespace sojourn::api
