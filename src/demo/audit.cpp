#include "demo/audit.h"

#include <algorithm>
#include <numeric>
#include <thread>

#include "demo/parallel.h"
#include "demo/real_time.h"
#include "emulator/check/checker.h"
#include "results/row_text.h"

namespace sojourn::demo {
namespace {

using emulator::Emulation;
using emulator::Fault;
using emulator::Mishaps;
using emulator::Route;
using emulator::Score;
using results::Row;

constexpr Nanos request_timeout = 10s;
constexpr Nanos retry_pause = 500ms;
/// A cluster that gives no answer for this long is given up on, and the routes that are left count as missing.
constexpr Nanos read_patience = 15s;
/// A backlog that gives readers no row for this long is taken to be stuck.
constexpr Nanos longest_lull = 60s;
constexpr double packets_per_reading = 20'000;
constexpr Second seconds_per_look = 60;
/// Reading waits on round trips more than on the processor, so the number of cores does not matter.
constexpr size_t reading_threads = 24;

std::string describe_row(const Row& row) {
  std::string text;
  results::append_json(text, row);
  return text;
}

/// Reads one route's rows, a few seconds at a time.
class RouteAudit {
 public:
  RouteAudit(const Emulation& emulation, size_t route, const Apis& apis, Second flows_from, const Mishaps& mishaps)
      : emulation_(emulation),
        route_(emulation.routes()[route]),
        client_(apis, route, request_timeout),
        checker_(emulation, route_, flows_from, mishaps),
        flows_from_(flows_from) {}

  /// `record`, if given, is told that this is the last reading.
  Score run(Record* record, Nanos patience) {
    const emulator::SecondRange seconds = seconds_of(emulation_);
    const double kept_per_second = route_.packets_per_second * emulation_.scenario().kept_share();
    const auto stride = static_cast<Second>(std::clamp(packets_per_reading / kept_per_second, 1.0, 600.0));
    for (Second begin = seconds.begin; begin < seconds.end; begin += stride) {
      const Second end = std::min(begin + stride, seconds.end);
      std::vector<Row> rows = read("/api/v1/paths", begin, end, patience);
      if (record != nullptr) record->confirm(rows);
      if (flows_from_ < end)
        std::ranges::move(read("/api/v1/flows", std::max(begin, flows_from_), end, patience), std::back_inserter(rows));
      if (gave_up()) return unread_;
      check(rows);
    }
    return checker_.finish();
  }

  /// Reads path rows without working out the truth, which takes far longer. True if they are all final, and no second
  /// of the traffic lacks a segment. It goes on from where it last stopped.
  bool is_plainly_final() {
    unread_ = {};
    for (const Second end = seconds_of(emulation_).end; final_until_ < end;) {
      const Second until = std::min(final_until_ + seconds_per_look, end);
      const std::vector<Row> rows = read("/api/v1/paths", final_until_, until, 0ns);
      const auto open = std::ranges::find_if(rows, [](const Row& row) { return row.state != results::State::final; });
      if (open != rows.end()) unread_.report(Fault::not_final, describe_row(*open));
      if (gave_up()) return false;
      for (const Row& row : rows) final_seconds_[row.segment].insert(row.time);
      final_until_ = until;
    }
    const Second traffic_end =
        emulation_.start() + std::chrono::ceil<std::chrono::seconds>(emulation_.traffic_end()) / 1s;
    return std::ranges::all_of(emulator::segments_of(route_), [&](const emulator::SegmentEnds& ends) {
      const std::set<Second>& seconds = final_seconds_[ends.segment];
      // A route need not use the hubs that its ends list.
      return (seconds.empty() && emulator::is_step(ends.segment)) ||
             std::distance(seconds.lower_bound(emulation_.start()), seconds.lower_bound(traffic_end)) ==
                 traffic_end - emulation_.start();
    });
  }

  void start_over() { final_until_ = seconds_of(emulation_).begin; }

  /// Of a reading that gave up.
  [[nodiscard]] const std::string& hindrance() const { return unread_.examples.front(); }
  [[nodiscard]] bool gave_up() const { return !unread_.faults.empty(); }

 private:
  std::vector<Row> read(const char* path, Second begin, Second end, Nanos patience) {
    api::Target target(path);
    target.add("start", begin).add("end", end);
    target.add("src_site", emulation_.sites()[route_.src].name).add("dst_site", emulation_.sites()[route_.dst].name);
    for (const Nanos deadline = wall_now() + patience;; std::this_thread::sleep_for(retry_pause)) {
      Result<std::vector<Row>> rows = client_.get_rows(target);
      if (rows) return std::move(*rows);
      if (wall_now() < deadline && !abandoned()) continue;
      unread_.report(Fault::missing_row, fmt::format("{}: {}", target.text(), rows.error().message));
      return {};
    }
  }

  void check(std::vector<Row>& rows) {
    std::map<Second, std::vector<Row>> by_second;
    for (Row& row : rows) by_second[row.time].push_back(std::move(row));
    for (const auto& [second, own] : by_second) checker_.check(second, own);
  }

  const Emulation& emulation_;
  const Route& route_;
  ClusterClient client_;
  emulator::RouteChecker checker_;
  Second flows_from_;
  Score unread_;
  Second final_until_ = seconds_of(emulation_).begin;
  std::map<results::Segment, std::set<Second>> final_seconds_;
};

/// The busiest come first, so that the threads finish together.
void for_each_route(const Emulation& emulation, const std::function<void(size_t)>& work) {
  std::vector<size_t> routes(emulation.routes().size());
  std::iota(routes.begin(), routes.end(), 0);
  std::ranges::sort(routes, std::greater(), [&](size_t route) { return emulation.routes()[route].packets_per_second; });
  for_each_in_parallel(routes.size(), reading_threads, [&](size_t rank) { work(routes[rank]); });
}

}  // namespace

Result<> await_final_rows(const Emulation& emulation, const Apis& apis, Nanos patience, const Mishaps& mishaps) {
  const Nanos deadline = wall_now() + patience;
  std::atomic<bool> all_final = true;
  std::string example;
  for_each_route(emulation, [&](size_t route) {
    RouteAudit look(emulation, route, apis, seconds_of(emulation).end, mishaps);
    for (; all_final && !look.is_plainly_final(); std::this_thread::sleep_for(retry_pause)) {
      std::string hindrance = look.gave_up() ? look.hindrance() : "";
      if (hindrance.empty()) {
        // A second has no rows. Only the truth can tell whether the route was quiet then, or its reports are late.
        RouteAudit reading(emulation, route, apis, seconds_of(emulation).end, mishaps);
        const Score score = reading.run(nullptr, 0ns);
        if (reading.gave_up() || score.faults.contains(Fault::not_final)) hindrance = score.examples.front();
        if (hindrance.empty() && !score.faults.contains(Fault::missing_row) &&
            !score.faults.contains(Fault::short_count))
          return;
        look.start_over();
      }
      if (wall_now() < deadline && !abandoned()) continue;
      if (!hindrance.empty() && all_final.exchange(false)) example = hindrance;
      return;
    }
  });
  if (!all_final) return fail("some rows never became final, such as {}", example);
  return {};
}

Result<> await_rows_while_they_come(const Emulation& emulation, const Apis& apis, Nanos patience,
                                    const Readers& readers, const Mishaps& mishaps) {
  Result<> outcome = await_final_rows(emulation, apis, patience, mishaps);
  while (!outcome && readers.idle_for() < longest_lull && !abandoned())
    outcome = await_final_rows(emulation, apis, longest_lull, mishaps);
  return outcome;
}

Score audit(const Emulation& emulation, const Apis& apis, Record& record, int64_t flow_seconds,
            const Mishaps& mishaps) {
  const int64_t skipped = emulation.traffic_end() / 1s - flow_seconds;
  const Second flows_from = skipped > 0 ? emulation.start() + skipped : 0;
  std::vector<Score> scores(emulation.routes().size());
  std::atomic<bool> given_up = false;
  for_each_route(emulation, [&](size_t route) {
    if (given_up || abandoned()) {
      scores[route].report(Fault::missing_row, "not read, since the cluster had stopped answering");
    } else {
      RouteAudit reading(emulation, route, apis, flows_from, mishaps);
      scores[route] = reading.run(&record, read_patience);
      if (!reading.gave_up()) return;
    }
    given_up = true;
    const Route& unread = emulation.routes()[route];
    record.leave_unread(emulation.sites()[unread.src].name, emulation.sites()[unread.dst].name);
  });
  Score total = record.finish(seconds_of(emulation).end);
  for (const Score& score : scores) total += score;
  return total;
}

}  // namespace sojourn::demo
