#include "demo/trial.h"

#include <fmt/format.h>

#include <algorithm>

#include "analyze/analysis.h"
#include "demo/parallel.h"
#include "emulator/chance.h"
#include "emulator/check/checker.h"
#include "emulator/site_feed.h"

namespace sojourn::demo {
namespace {

using emulator::Scenario;
using emulator::Score;

constexpr size_t examples_shown = 3;

/// Prints the line, and returns whether the scenario passed.
bool report(const Scenario& scenario, std::span<const Result<Score>> outcomes, uint64_t first_seed) {
  Score total;
  std::vector<std::string> notes;
  uint64_t seed = first_seed;
  for (const Result<Score>& outcome : outcomes) {
    if (outcome) total += *outcome;
    for (const std::string& note : outcome ? outcome->examples : std::vector{outcome.error().message}) {
      if (notes.size() < examples_shown) notes.push_back(fmt::format("    seed {}: {}\n", seed, note));
    }
    ++seed;
  }
  const bool decided_enough = total.distinct_decided_share() >= scenario.least_decided_share;
  const auto percent = [](uint64_t part, uint64_t whole) {
    return 100 * static_cast<double>(part) / static_cast<double>(std::max<uint64_t>(whole, 1));
  };
  fmt::print("{:<24} {:>4} {:>10} {:>6} {:>8.3f}% {:>8.3f}% {:>6.1f}% {:>9.2f}% {:>6.1f}% {:>7.1f}%{}{}\n{}",
             scenario.name, scenario.one_in, total.packets, total.wrong(), 100 * total.decided_share(),
             100 * total.distinct_decided_share(), 100 * scenario.least_decided_share,
             percent(total.lost, total.truly_lost), percent(total.timed, total.delivered),
             percent(total.degraded_path_rows, total.path_rows), decided_enough ? "" : "  TOO FEW DECIDED",
             total.wrong() == 0 ? "" : "  WRONG: " + total.fault_list(), fmt::join(notes, ""));
  std::fflush(stdout);
  return decided_enough && notes.empty();
}

}  // namespace

Result<Score> run_trial(const Scenario& scenario, uint64_t seed) {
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
  emulator::VerdictChecker checker(emulation);
  SOJOURN_TRY(analyze::run(*network, secret, captures,
                           {.on_verdict = [&](const match::Verdict& verdict) { checker.add(verdict); },
                            .on_warning = [](const std::string&) {}}));
  return checker.finish();
}

Result<> run_trials(const TrialTable& table) {
  fmt::print("{:<24} {:>4} {:>10} {:>6} {:>9} {:>9} {:>7} {:>10} {:>7} {:>8}\n", "scenario", "1 in", "packets", "wrong",
             "decided", "distinct", "goal", "loss found", "timed", "degraded");
  size_t failed = 0;
  for (Scenario scenario : table.scenarios) {
    for (const uint32_t one_in : table.sampling) {
      scenario.one_in = one_in;
      std::vector<Result<Score>> outcomes(table.seeds);
      for_each_in_parallel(table.seeds, table.threads,
                           [&](size_t index) { outcomes[index] = run_trial(scenario, table.first_seed + index); });
      if (!report(scenario, outcomes, table.first_seed)) ++failed;
    }
  }
  if (failed > 0) return fail("{} of {} lines failed", failed, table.scenarios.size() * table.sampling.size());
  return {};
}

}  // namespace sojourn::demo
