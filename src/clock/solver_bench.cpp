// What one second of one lane costs the solver: two sites of two edges and two hand-offs, with hop samples.
// And how often a faulty clock escapes its bounds.
#include <benchmark/benchmark.h>

#include "clock/random_lane_test.h"

namespace sojourn::clock {
namespace {

void solve(benchmark::State& state, config::ClockSource edges, config::ClockSource handoffs) {
  Lab lab(1);
  for (const config::SiteId site : {0, 1}) {
    for (int i = 0; i < 2; ++i) lab.add({.site = site, .position = config::Position::edge, .source = edges});
    for (int i = 0; i < 2; ++i) lab.add({.site = site, .position = config::Position::handoff, .source = handoffs});
  }
  const auto per_second = static_cast<double>(state.range(0));
  for (const Node edge : {0, 1, 4, 5}) {
    for (const int handoff : {2, 3})
      lab.both_ways({edge, static_cast<Node>(edge / 4 * 4 + handoff), 50, 16, 20, 0.5, true});
  }
  for (const Node near : {0, 1, 2, 3}) lab.both_ways({near, static_cast<Node>(near + 4), 20'000, per_second / 8});
  lab.run(1, 1);
  for ([[maybe_unused]] const auto iteration : state) {
    lab.solve();
    for (const Node near : {0, 1, 2, 3}) benchmark::DoNotOptimize(lab.solution().bound(near, near + 4));
  }
}

using config::ClockSource;
BENCHMARK_CAPTURE(solve, all_anchored, ClockSource::declared, ClockSource::declared)->Arg(100)->Arg(5000);
BENCHMARK_CAPTURE(solve, handoffs_anchored, ClockSource::none, ClockSource::declared)->Arg(100)->Arg(5000);
BENCHMARK_CAPTURE(solve, none_anchored, ClockSource::none, ClockSource::none)->Arg(100)->Arg(5000);

void escapes(benchmark::State& state) {
  for (auto seed = static_cast<int>(state.range(0)); [[maybe_unused]] const auto iteration : state) {
    for (const Lab::Score& score : score_random_lane(seed++)) {
      state.counters["pairs"] += 1;
      state.counters["delay_outside"] += score.outside_bound > 0 ? 1 : 0;
      state.counters["variation_outside"] += score.variation_holds ? 0 : 1;
      const bool escapes = score.outside_bound > 0 || !score.variation_holds;
      state.counters["with_no_second_truth"] += escapes && !score.has_second_truth ? 1 : 0;
    }
  }
}
BENCHMARK(escapes)->Arg(1'000'000)->Iterations(40'000);

}  // namespace
}  // namespace sojourn::clock

BENCHMARK_MAIN();
