#include "demo/demo.h"

#include <fmt/format.h>
#include <unistd.h>

#include "demo/audit.h"
#include "demo/live_table.h"
#include "demo/local_run.h"
#include "demo/real_time.h"

namespace sojourn::demo {
namespace {

using emulator::Emulation;

constexpr Second shown_seconds = 6;
constexpr size_t most_lines = 24;
constexpr Nanos final_patience = 60s;

/// What the scenario is doing to the network just now.
std::string story_line(const Emulation& emulation, Nanos time) {
  const emulator::Scenario& scenario = emulation.scenario();
  std::vector<std::string> events;
  const auto tell = [&](const auto& rules) {
    for (const emulator::Window& rule : rules) {
      if (!rule.story.empty() && rule.covers(time)) events.push_back(rule.story);
    }
  };
  tell(scenario.path);
  tell(scenario.tap);
  tell(scenario.cut);
  tell(scenario.kill);
  for (const emulator::ClockRule& rule : scenario.clock) {
    if (!rule.story.empty() && emulator::in_seconds(time) >= rule.lost_at_s) events.push_back(rule.story);
  }
  if (time >= emulation.traffic_end()) return "the traffic has ended";
  return events.empty() ? "all is well" : fmt::format("{}", fmt::join(events, "; "));
}

void show_paths(const Emulation& emulation, const Apis& apis, Record& record, const std::stop_token& stop) {
  const bool terminal = isatty(STDOUT_FILENO) != 0;
  ClusterClient client(apis, 0, 2s);
  size_t lines_shown = 0;
  for (Nanos next = 2s; !stop.stop_requested(); std::this_thread::sleep_for(100ms)) {
    const Nanos time = time_into(emulation);
    if (time < next) continue;
    const Second end = emulation.start() + time / 1s;
    api::Target target("/api/v1/paths");
    const auto rows = client.get_rows(
        target.add("start", std::max(end - shown_seconds, emulation.start())).add("end", end).add("segment", "wan"));
    next = time + (terminal || !rows ? 1s : 5s);
    if (!rows) continue;
    record.observe(*rows, client.url());
    const std::string text = fmt::format("\n{} s: {}\nsampled packets across the WAN in the last {} s:\n{}", time / 1s,
                                         story_line(emulation, time), shown_seconds, live_table(*rows, most_lines));
    // Line wrap is off while the table is drawn, so that counting lines finds its top again.
    if (terminal && lines_shown > 0) fmt::print("\x1b[{}A\x1b[J", lines_shown);
    fmt::print(fmt::runtime(terminal ? "\x1b[?7l{}\x1b[?7h" : "{}"), text);
    std::fflush(stdout);
    lines_shown = std::ranges::count(text, '\n');
  }
}

}  // namespace

Result<> run_demo(const RunSettings& settings) {
  catch_signals(FirstSignal::ends_traffic);
  const auto started = LocalRun::start(settings);
  SOJOURN_TRY(started);
  LocalRun& run = **started;
  const Emulation& emulation = *run.emulation();
  const Apis apis = run.apis();
  fmt::print(
      "{} sites, {} probes and {} collectors are running in {}\nconsole: {}/\nCtrl-C stops the demo and checks its "
      "results.\n",
      emulation.sites().size(), emulation.taps().size(), apis.size(), run.folder().string(), apis.front().url);
  std::fflush(stdout);

  Record record;
  std::jthread table([&](const std::stop_token& stop) { show_paths(emulation, apis, record, stop); });
  const Result<FeedFigures> feed = run.play([] {});
  table = {};
  SOJOURN_TRY(feed);
  for (const std::string& probe : feed->abandoned)
    fmt::print("no longer fed, so its rows will be missing: {}\n", probe);

  await_final_rows(emulation, apis, feed->abandoned.empty() ? final_patience : 5s);
  const emulator::Score score = audit(emulation, apis, record, settings.flow_seconds);
  if (abandoned()) return fail("interrupted");
  fmt::print("\n{}", score.summary());
  if (score.outcome()) return {};
  run.keep_folder();
  return fail("the final rows differ from the truth; the logs are in {}", run.folder().string());
}

}  // namespace sojourn::demo
