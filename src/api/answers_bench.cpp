// The cost of turning results into each large answer, by the number of sites. The cluster's share is left out.

#include <benchmark/benchmark.h>

#include "api/matrix.h"
#include "api/metrics/metrics.h"
#include "api/page.h"
#include "api/views.h"
#include "reports/sla/sla_report.h"

namespace sojourn::api {
namespace {

/// Every direction has traffic over two carriers.
struct Mesh {
  explicit Mesh(int64_t sites) {
    std::string text = "sla = [{max_loss_percent = 0.1, max_p99_delay_ms = 90}]\n";
    for (int64_t site = 0; site < sites; ++site) {
      text += fmt::format("[[site]]\nname = \"site{0}\"\nprefixes = \"10.{0}.0.0/16\"\n", site);
      for (const char* carrier : {"blue", "red"}) {
        text +=
            fmt::format("[[probe]]\nname = \"{1}{0}\"\nsite = \"site{0}\"\nposition = \"handoff\"\ncarrier = \"{1}\"\n",
                        site, carrier);
      }
    }
    overview.network = or_throw(config::parse_network(text, "mesh"));
    for (const config::Probe& probe : overview.network->probes) {
      const std::string& src = overview.network->site(probe.site)->name;
      overview.status.probes.push_back({.name = probe.name, .site = src, .silent_for = 1s});
      for (const config::Site& dst : overview.network->sites) {
        if (dst.name != src) add_path(src, dst.name, probe.name, dst.id % 9973);
      }
    }
  }

  void add_path(const std::string& src, const std::string& dst, const std::string& from, uint32_t spread) {
    const double delay = 10'000.5 + spread;
    answer.rows.push_back({.src_site = src,
                           .dst_site = dst,
                           .from = from,
                           .one_in = 16,
                           .delivered = spread,
                           .lost = spread % 3,
                           .delay = results::Delay{spread, delay, delay, delay, delay, delay, 51},
                           .variation = results::Variation{270, 1942, 4}});
    const match::Entry entry{.from = from, .path = {.counts = {.delivered = spread}}};
    counters.add({.src_site = src, .dst_site = dst, .segments = {{results::Segment::wan, true, {}, {entry}}}},
                 *overview.network);
  }

  [[nodiscard]] reports::SlaReport report() const {
    return reports::make_report({query, {}, {{0, overview.network}}}, {answer});
  }

  results::Query query{.segment = results::Segment::wan};
  results::Answer answer;
  Overview overview;
  PathCounters counters;
};

void answer(benchmark::State& state, std::string (*write)(const Mesh&)) {
  const Mesh mesh(state.range(0));
  for (auto unused : state) state.counters["bytes"] = static_cast<double>(write(mesh).size());
}

const bool registered = [] {
  const std::map<std::string, std::string (*)(const Mesh&)> answers{
      {"paths", [](const Mesh& mesh) { return write_page(mesh.answer, {}); }},
      {"matrix", [](const Mesh& mesh) { return matrix_json(mesh.query, mesh.answer, mesh.overview); }},
      {"status", [](const Mesh& mesh) { return status_json(mesh.overview.status); }},
      {"metrics", [](const Mesh& mesh) { return metrics_text(mesh.overview, mesh.counters.series(), 1s); }},
      {"report_csv", [](const Mesh& mesh) { return reports::report_csv(mesh.report()); }},
      {"report_html", [](const Mesh& mesh) { return reports::report_html(mesh.report()); }}};
  for (const auto& [name, write] : answers) {
    benchmark::RegisterBenchmark(name.c_str(), answer, write)
        ->Arg(40)
        ->Arg(126)
        ->Arg(250)
        ->Unit(benchmark::kMillisecond);
  }
  return true;
}();

}  // namespace
}  // namespace sojourn::api

BENCHMARK_MAIN();
