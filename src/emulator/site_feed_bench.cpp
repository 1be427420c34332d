// What it costs to feed one site of the reference load, with and without the packets that are not kept.
#include <benchmark/benchmark.h>

#include "emulator/capture_writer.h"
#include "emulator/site_feed.h"

namespace sojourn::emulator {
namespace {

void feed_one_site(benchmark::State& state) {
  Scenario scenario = or_throw(load_scenario("reference"));
  scenario.seconds = 1e6;
  scenario.traffic.every_frame = state.range(0) != 0;
  const EmulationPtr emulation = or_throw(Emulation::create(scenario, 1));
  const std::vector<size_t>& taps = emulation->sites().front().taps;
  SiteFeed feed(emulation, or_throw(emulation->network()), {}, taps);
  CaptureWriter writer(emulation->taps().front());
  Bytes bytes;
  Nanos until{};
  double frames = 0;
  while (state.KeepRunning()) {
    until += 10ms;
    for (const size_t tap : taps) {
      const packet::CaptureBlock block = or_throw(feed.take(tap, until));
      bytes.clear();
      writer.append(block, bytes);
      frames += static_cast<double>(block.frames.size());
    }
  }
  state.counters["records"] = {static_cast<double>(feed.records()), benchmark::Counter::kIsRate};
  state.counters["frames"] = {frames, benchmark::Counter::kIsRate};
}

BENCHMARK(feed_one_site)->ArgName("every_frame")->Arg(0)->Arg(1)->MinTime(1);

}  // namespace
}  // namespace sojourn::emulator

BENCHMARK_MAIN();
