#include "demo/latency.h"

#include <algorithm>

namespace sojourn::demo {
namespace {

using emulator::Emulation;

constexpr double seconds_watched_after_kill = 30;

std::string percentiles(std::vector<float> seconds) {
  if (seconds.empty()) return "no samples";
  std::ranges::sort(seconds);
  const auto at = [&](size_t percent) { return seconds[(seconds.size() * percent + 99) / 100 - 1]; };
  return fmt::format("p50 {:.3f} s, p99 {:.3f} s, max {:.3f} s ({} samples)", at(50), at(99), at(100), seconds.size());
}

/// Covers the seconds in which sites were sending.
template <typename Test>
std::string time_to_final(const Emulation& emulation, const ReadFigures& reads, Test test) {
  std::vector<float> seconds;
  for (const Arrival& arrival : reads.arrivals) {
    const bool in_run = arrival.second >= 0 && std::chrono::seconds(arrival.second) < emulation.traffic_end();
    if (in_run && test(arrival)) seconds.push_back(arrival.time_to_final);
  }
  return percentiles(std::move(seconds));
}

std::string describe_cut(const Emulation& emulation, const ReadFigures& reads, const emulator::CutRule& cut) {
  std::vector<bool> is_cut(emulation.sites().size());
  for (const emulator::Tap& tap : emulation.taps()) {
    if (emulator::name_matches(cut.probe, tap.name)) is_cut[tap.site] = true;
  }
  const auto touched = [&](const Arrival& arrival) { return is_cut[arrival.src] || is_cut[arrival.dst]; };
  // A path is live again once it has a final second that began after the return.
  std::map<std::pair<int, int>, double> live_after;
  double backlog_after = 0;
  for (const Arrival& arrival : reads.arrivals) {
    if (!touched(arrival)) continue;
    const double after = arrival.second + 1 + arrival.time_to_final - cut.until_s;
    if (arrival.second < cut.until_s) {
      backlog_after = std::max(backlog_after, after);
    } else {
      double& first = live_after.try_emplace({arrival.src, arrival.dst}, after).first->second;
      first = std::min(first, after);
    }
  }
  double all_live_after = 0;
  for (const auto& [path, after] : live_after) all_live_after = std::max(all_live_after, after);
  return fmt::format(
      "{} site(s) cut off from {} to {} s: live seconds final again {:.2f} s after the return, the backlog after "
      "{:.2f} s\n"
      "  time to final on other paths: {}\n",
      std::ranges::count(is_cut, true), cut.from_s, cut.until_s, all_live_after, backlog_after,
      time_to_final(emulation, reads, std::not_fn(touched)));
}

}  // namespace

std::string describe_reads(const Emulation& emulation, const ReadFigures& reads) {
  std::string text;
  for (const auto& [name, seconds] : reads.poll_seconds)
    text += fmt::format("reading {}: {}\n", name, percentiles(seconds));
  if (reads.failures > 0)
    text += fmt::format("failed reads: {}, such as: {:.200}\n", reads.failures, reads.last_failure);
  for (const emulator::KillRule& kill : emulation.scenario().kill) {
    const auto soon_after = [&](const Arrival& arrival) {
      return arrival.second + 1 + arrival.time_to_final >= kill.from_s &&
             arrival.second < kill.from_s + seconds_watched_after_kill;
    };
    text += fmt::format("time to final in the {} s after collector {} was killed: {}\n", seconds_watched_after_kill,
                        kill.collector, time_to_final(emulation, reads, soon_after));
  }
  for (const emulator::CutRule& cut : emulation.scenario().cut) text += describe_cut(emulation, reads, cut);
  return text;
}

std::string describe_time_to_final(const Emulation& emulation, const ReadFigures& reads) {
  return fmt::format("with nothing unmatched and good clocks: {}\ntime to final: {}\n",
                     time_to_final(emulation, reads, [](const Arrival& arrival) { return arrival.tidy; }),
                     time_to_final(emulation, reads, [](const Arrival&) { return true; }));
}

}  // namespace sojourn::demo
