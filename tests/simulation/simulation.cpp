#include "simulation/simulation.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/describe/enum_to_string.hpp>
#include <mutex>
#include <thread>

#include "simulation/audit.h"
#include "simulation/capacity.h"
#include "simulation/link_meter.h"
#include "simulation/nemesis.h"
#include "simulation/readers.h"
#include "simulation/upgrader.h"

namespace sojourn::simulation {
namespace {

constexpr Nanos time_to_answer = 10s;
/// Far above any honest run, so that a loop in which no time passes is reported.
constexpr uint64_t most_events = 30'000'000;

struct EndedEarly : std::exception {};

class Run {
 public:
  Run(uint64_t seed, const Options& options)
      : seed_(seed), ends_when_broken_(options.ends_when_broken), stage_(seed, options) {}

  [[nodiscard]] Whereabouts whereabouts() const {
    return {seed_, stage_.world.now() - fakes::World::start, stage_.world.running()};
  }

  Outcome play() {
    spdlog::info(stage_.plan.describe());
    for (int number = 1; number <= stage_.plan.founders; ++number)
      stage_.members.push_back(member_named(collectors_.emplace_back(stage_, fmt::format("c{}", number)).name()));
    for (size_t founder = 0; const Nanos skew : stage_.plan.collector_skews) {
      spdlog::info("* {}'s clock is off by {} ms throughout", collectors_[founder].name(), skew / 1ms);
      collectors_[founder++].clock_skew = skew;
    }
    for (size_t tap = 0; tap < stage_.plan.emulation->taps().size(); ++tap) probes_.emplace_back(stage_, tap);
    try {
      upgrader_.emplace(stage_, collectors_, probes_, administrator_);
      const Nemesis nemesis(stage_, collectors_, probes_, administrator_);
      if (finish()) audit();
    } catch (const EndedEarly&) {
      spdlog::info("* the promise is broken, which ends the run");
    } catch (const std::exception& error) {
      stage_.report(Promise::no_crash, error.what());
    }
    stage_.outcome.counts["events"] = events_;
    stage_.outcome.counts["simulated seconds"] = whereabouts().time / 1s;
    return stage_.outcome;
  }

 private:
  bool run_until(const std::function<bool()>& condition, Nanos limit) {
    const auto counted = [&] {
      if (++events_ > most_events) throw std::runtime_error("the run spins");
      if (ends_when_broken_ && stage_.outcome.broken.contains(*ends_when_broken_)) throw EndedEarly();
      return condition();
    };
    return stage_.world.run_until(counted, limit);
  }
  void run_to(Nanos time) {
    run_until([] { return false; }, std::max(0ns, time - stage_.world.now()));
  }

  /// Plays the faults, and then waits until nothing is left to do.
  bool finish() {
    const Plan& plan = stage_.plan;
    for (run_to(plan.faults_end); !administrator_.pending().empty() && !is_overdue();)
      run_to(stage_.world.now() + 250ms);
    stage_.receipts.end_retirements(slot_at(stage_.world.now() + time_to_calm));
    // A second need not be shown until the next has passed, by the collectors' clocks.
    // Under an assumed axis, the second in which the captures end has rows too.
    const Nanos time_to_show = plan.mode == Mode::split    ? plan.largest_skew() + 2s
                               : plan.mode == Mode::skewed ? plan.largest_skew() + 1s
                                                           : 0s;
    run_to(plan.traffic_begin() + plan.emulation->capture_end() + time_to_show);
    for (;; run_to(stage_.world.now() + 500ms)) {
      const std::string left = unfinished();
      if (left.empty()) return true;
      if (!is_overdue()) continue;
      stage_.report(Promise::progress, left);
      if (awaits_what_was_acknowledged_) stage_.report(Promise::saved_survives, left);
      log_collectors();
      return false;
    }
  }

  void log_collectors() const {
    for (const CollectorMachine& machine : collectors_) {
      if (machine.collector() == nullptr) continue;
      const cluster::CollectorView view = machine.collector()->self();
      spdlog::info("{} is {}ready, holds {} shards, leads {} and is catching up on {}", view.name,
                   view.ready ? "" : "not ", view.shards_held, view.shards_led, view.shards_catching_up);
    }
  }

  [[nodiscard]] bool is_overdue() const { return stage_.world.now() > stage_.plan.deadline; }

  /// Empty if all is done, and otherwise the first thing that is not. Leaves the last reading in `rows_`.
  std::string unfinished() {
    if (!administrator_.pending().empty()) return "an order is not done: " + *administrator_.pending().begin();
    if (std::string left = upgrader_->unfinished(); !left.empty()) return left;
    for (const ProbeMachine& probe : probes_) {
      if (!probe.finished()) return probe.name() + " still has reports";
    }
    for (CollectorMachine& machine : collectors_) {
      if (machine.switched_off) continue;
      if (!machine.settled()) return machine.name() + " is not ready, or is still catching up";
      if (std::string lack = read_everything(machine); !lack.empty()) return machine.name() + " " + lack;
    }
    for (const auto& [key, at] : history_.final_at()) {
      if (key.time >= stage_.plan.whole_from && !readers_.streamed().contains(key))
        return "the stream of final rows lacks " + simulation::describe(key);
    }
    return {};
  }

  std::optional<results::Answer> ask(CollectorMachine& machine, results::Query query) {
    const auto answer = std::make_shared<std::optional<results::Answer>>();
    readers_.ask(machine, std::move(query), [answer](results::Answer given) { *answer = std::move(given); });
    run_until([&] { return answer->has_value(); }, time_to_answer);
    return *answer;
  }

  std::string read_everything(CollectorMachine& machine) {
    const SlotRange seconds = stage_.plan.seconds();
    rows_.clear();
    for (const auto kind : {results::RowKind::path, results::RowKind::flow}) {
      std::optional<results::Answer> answer = ask(machine, {.kind = kind, .start = seconds.begin, .end = seconds.end});
      if (!answer) return "does not answer";
      if (stage_.plan.mode == Mode::expiring) std::erase_if(answer->unavailable, names_expiry);
      if (stage_.plan.has_disaster()) {
        std::erase_if(answer->unavailable,
                      [](const std::string& lack) { return lack.find("has lost") != std::string::npos; });
      }
      for (results::Row& row : answer->rows) {
        if (row.state == results::State::provisional) {
          awaits_what_was_acknowledged_ = !row.waiting_for.empty();
          return fmt::format("has {} waiting for [{}]",
                             simulation::describe({row.time, row.src_site, row.dst_site, row.segment}),
                             fmt::join(row.waiting_for, ", "));
        }
        rows_.push_back(std::move(row));
      }
      if (!answer->unavailable.empty()) return "lacks " + answer->unavailable.front().text;
    }
    return {};
  }

  /// The last reading lacks expired seconds, so what readers had of them takes its place.
  void audit_minutes() {
    const SlotRange seconds = stage_.plan.seconds();
    for (CollectorMachine& machine : collectors_) {
      if (machine.switched_off) continue;
      for (const auto kind : {results::RowKind::path, results::RowKind::flow}) {
        results::Query query{.kind = kind, .start = seconds.begin / 60 * 60, .end = (seconds.end + 59) / 60 * 60};
        query.step = 60;
        history_.check_total(machine.name(), ask(machine, query).value_or(results::Answer()));
      }
    }
    stage_.outcome.counts["runs in which seconds expired"] +=
        std::ranges::min(rows_, {}, &results::Row::time).time > seconds.begin + 60 ? 1 : 0;
    rows_ = history_.final_rows();
  }

  void audit() {
    if (stage_.plan.mode == Mode::expiring) audit_minutes();
    stage_.plan.is_audited = true;
    const auto is_early = [this](const results::Row& row) { return row.time < stage_.plan.whole_from; };
    std::erase_if(rows_, [&](const results::Row& row) { return is_early(row) && row.state != results::State::final; });
    check_against_truth(stage_, group(rows_));
    std::erase_if(rows_, is_early);
    const Groups rows = group(std::move(rows_));
    history_.check_roll_ups();
    check_against_receipts(stage_, rows);
    check_spools(stage_, probes_);
    check_time_to_final(stage_, history_);
  }

  uint64_t seed_;
  std::optional<Promise> ends_when_broken_;
  Stage stage_;
  LinkMeter meter_{stage_};
  Collectors collectors_;
  Capacity capacity_{stage_, collectors_};
  Probes probes_;
  Administrator administrator_{stage_, collectors_};
  std::optional<Upgrader> upgrader_;
  History history_{stage_};
  Readers readers_{stage_, collectors_, history_};
  std::vector<results::Row> rows_;
  bool awaits_what_was_acknowledged_ = false;  // Rows are read only once no probe has a report left.
  uint64_t events_ = 0;
};

thread_local const Run* current_run = nullptr;

}  // namespace

Outcome simulate(uint64_t seed, const Options& options) {
  Run run(seed, options);
  current_run = &run;
  Outcome outcome = run.play();
  current_run = nullptr;
  return outcome;
}

void simulate_all(uint64_t first, uint64_t last, const Options& options, unsigned threads,
                  const std::function<bool(uint64_t, const Outcome&)>& take) {
  std::atomic<uint64_t> next = first;
  std::atomic<bool> wanted = true;
  std::mutex taking;
  const auto work = [&] {
    for (uint64_t seed = next++; seed <= last && wanted; seed = next++) {
      const Outcome outcome = simulate(seed, options);
      const std::scoped_lock lock(taking);
      if (!take(seed, outcome)) wanted = false;
    }
  };
  std::vector<std::jthread> workers(threads);
  for (std::jthread& worker : workers) worker = std::jthread(work);
}

std::optional<Whereabouts> whereabouts() {
  return current_run != nullptr ? std::optional(current_run->whereabouts()) : std::nullopt;
}

std::string describe(uint64_t seed, const Outcome& outcome) {
  std::string text;
  for (const auto& [promise, evidence] : outcome.broken)
    text += fmt::format("seed {} breaks {} {}\n", seed, boost::describe::enum_to_string(promise, ""), evidence);
  return text;
}

}  // namespace sojourn::simulation
