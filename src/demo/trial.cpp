#include "demo/trial.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "analyze/analysis.h"
#include "demo/load.h"
#include "demo/parallel.h"
#include "emulator/chance.h"
#include "emulator/check/checker.h"
#include "emulator/site_feed.h"

namespace sojourn::demo {
namespace {

using emulator::Scenario;
using emulator::Score;

/// The runs of one scenario at one sampling rate.
struct Line {
  Scenario scenario;
  std::vector<Result<Score>> outcomes;
  uint64_t unfinished = 0;
};

struct Sums {
  Score score;
  uint64_t runs = 0;
  uint64_t wrong_runs = 0;
  uint64_t short_runs = 0;
  uint64_t refused_runs = 0;
  size_t failed_lines = 0;
};

/// `analyze` may refuse a capture that has no clock source and that rewriting cuts off from all the others.
bool is_fair_refusal(const Scenario& scenario, const Result<Score>& outcome) {
  using namespace emulator;
  return !outcome && outcome.error().message.find("nothing places it in time") != std::string::npos &&
         std::ranges::count(scenario.clock, Source::none, &ClockRule::source) > 0 &&
         std::ranges::any_of(scenario.path, [](const PathRule& rule) { return rule.rewrite != Rewrite::none; });
}

void forget_time_errors(match::Verdict& verdict) {
  for (match::SegmentVerdict& segment : verdict.segments) {
    for (match::Entry& entry : segment.entries) entry.time_error_ms = 0;
  }
}

double percent(uint64_t part, uint64_t whole) {
  return whole == 0 ? 100 : 100 * static_cast<double>(part) / static_cast<double>(whole);
}

void report(const Line& line, const TrialTable& table, Sums& sums) {
  const Scenario& scenario = line.scenario;
  Score total;
  std::vector<std::string> wrongs;
  std::vector<std::string> shortfalls;
  uint64_t seed = table.first_seed;
  for (const Result<Score>& outcome : line.outcomes) {
    const auto note = [&](std::vector<std::string>& notes, const std::vector<std::string>& texts) {
      for (const std::string& text : texts) {
        if (notes.size() < table.examples) notes.push_back(fmt::format("    seed {}: {}\n", seed, text));
      }
    };
    const bool refused = is_fair_refusal(scenario, outcome);
    sums.refused_runs += refused ? 1 : 0;
    if (!refused) note(wrongs, outcome ? outcome->examples : std::vector{outcome.error().message});
    if (outcome) note(shortfalls, outcome->shortfalls);
    if (outcome) total += *outcome;
    ++sums.runs;
    sums.wrong_runs += (outcome ? outcome->wrong() > 0 : !refused) ? 1 : 0;
    sums.short_runs += outcome && outcome->short_paths > 0 ? 1 : 0;
    ++seed;
  }
  sums.score += total;
  const bool decided_enough = total.distinct_decided_share() >= scenario.least_decided_share;
  const bool failed = !decided_enough || !wrongs.empty() || !shortfalls.empty();
  sums.failed_lines += failed ? 1 : 0;
  if (!failed && table.only_failures) return;
  const emulator::Dues& dues = total.dues;
  fmt::print(
      "{:<24} {:>4} {:>10} {:>6} {:>8.3f}% {:>8.3f}% {:>6.1f}% {:>9.2f}% {:>7.2f}% {:>5} {:>6.1f}% {:>7.1f}%{}{}\n{}{}",
      scenario.name, scenario.is_auto ? "auto" : fmt::to_string(scenario.one_in), total.packets, total.wrong(),
      100 * total.decided_share(), 100 * total.distinct_decided_share(), 100 * scenario.least_decided_share,
      percent(total.lost, total.truly_lost), percent(dues.losses - dues.hidden_losses, dues.losses), total.short_paths,
      percent(total.timed, total.delivered), percent(total.degraded_path_rows, total.path_rows),
      decided_enough ? "" : "  TOO FEW DECIDED", total.wrong() == 0 ? "" : "  WRONG: " + total.fault_list(),
      fmt::join(wrongs, ""), fmt::join(shortfalls, ""));
  std::fflush(stdout);
}

}  // namespace

Result<Score> run_trial(const Scenario& scenario, uint64_t seed, Guesses guesses) {
  const auto created = emulator::Emulation::create(scenario, seed);
  SOJOURN_TRY(created);
  const emulator::EmulationPtr emulation = *created;
  const auto network = emulation->network();
  SOJOURN_TRY(network);
  packet::HashSecret secret{};
  std::ranges::generate(secret,
                        [chance = emulator::Chance(seed)]() mutable { return static_cast<uint8_t>(chance.bits()); });

  std::vector<analyze::Capture> captures;
  for (size_t tap = 0; tap < emulation->taps().size(); ++tap) {
    const std::string& name = emulation->taps()[tap].name;
    captures.push_back(
        {config::id_of(name), name, [&, tap] { return emulator::open_tap(emulation, *network, secret, tap); }});
  }
  std::optional<emulator::VerdictChecker> checker;
  emulator::Mishaps mishaps{.secret = secret};
  const auto on_placed = [&](const analyze::TimeErrors& errors) {
    mishaps.guesses.clear();
    for (size_t tap = 0; tap < captures.size(); ++tap) {
      const auto error = errors.find(captures[tap].label);
      if (guesses != Guesses::within_stated_error || error == errors.end()) continue;
      const analyze::TimeError& stated = error->second;
      mishaps.guesses[tap] = {stated.most_ms_anywhere(), stated.shifts, stated.ends.until, stated.ends.from,
                              stated.most_ms};
    }
  };
  const auto on_verdict = [&](match::Verdict verdict) {
    if (!checker) checker.emplace(emulation, mishaps);
    if (guesses == Guesses::within_tolerance) forget_time_errors(verdict);
    checker->add(verdict);
  };
  SOJOURN_TRY(
      analyze::run(*network, secret, captures,
                   {.on_verdict = on_verdict, .on_warning = [](const std::string&) {}, .on_placed = on_placed}));
  return checker ? checker->finish() : emulator::VerdictChecker(emulation).finish();
}

Result<> run_trials(const TrialTable& table) {
  fmt::print("{:<24} {:>4} {:>10} {:>6} {:>9} {:>9} {:>7} {:>10} {:>8} {:>5} {:>7} {:>8}\n", "scenario", "1 in",
             "packets", "wrong", "decided", "distinct", "goal", "loss found", "of owed", "short", "timed", "degraded");
  std::vector<Line> lines;
  for (const Scenario& scenario : table.scenarios) {
    for (const uint32_t one_in : table.sampling) {
      lines.push_back({scenario, std::vector<Result<Score>>(table.seeds), table.seeds});
      if (one_in > 0) set_rate(lines.back().scenario, one_in);
    }
  }
  std::mutex mutex;
  size_t printed = 0;
  Sums sums;
  for_each_in_parallel(lines.size() * table.seeds, table.threads, [&](size_t run) {
    Line& line = lines[run / table.seeds];
    line.outcomes[run % table.seeds] = run_trial(line.scenario, table.first_seed + run % table.seeds, table.guesses);
    const std::scoped_lock lock(mutex);
    --line.unfinished;
    for (; printed < lines.size() && lines[printed].unfinished == 0; ++printed) report(lines[printed], table, sums);
  });
  const emulator::Dues& dues = sums.score.dues;
  fmt::print("{} runs: {} with a wrong row, {} with a path short of its goals ({} of {} paths), {} refused\n",
             sums.runs, sums.wrong_runs, sums.short_runs, sums.score.short_paths, sums.score.paths, sums.refused_runs);
  fmt::print("of what was owed: {:.3f}% of {} losses found, {:.4f}% of {} packets decided\n",
             percent(dues.losses - dues.hidden_losses, dues.losses), dues.losses,
             percent(dues.packets - dues.undecided, dues.packets), dues.packets);
  if (sums.score.flow_seconds > 0) {
    fmt::print("{:.1f}% of flows' {} active seconds have a timed packet\n",
               percent(sums.score.timed_flow_seconds, sums.score.flow_seconds), sums.score.flow_seconds);
  }
  if (sums.failed_lines > 0) return fail("{} of {} lines failed", sums.failed_lines, lines.size());
  return {};
}

}  // namespace sojourn::demo
