#include "simulation/link_meter.h"

#include <spdlog/spdlog.h>

namespace sojourn::simulation {

LinkMeter::LinkMeter(Stage& stage) : stage_(stage) {
  for (const emulator::Tap& tap : stage.plan.emulation->taps()) sites_[tap.name] = tap.site;
  stage.world.watch_wire([this](const std::string& from, const std::string& to, size_t bytes) {
    stage_.trace(bytes);
    const auto site = sites_.find(from);
    if (site == sites_.end()) return;
    spdlog::trace("{} sends {} bytes to {}", from, bytes, to);
    count(site->second, bytes);
  });
}

void LinkMeter::count(size_t site, size_t bytes) {
  constexpr Nanos length = 100ms;
  const Nanos now = stage_.world.now();
  Window& window = windows_[site];
  window.messages.emplace_back(now, bytes);
  window.bytes += bytes;
  for (; window.messages.front().first <= now - length; window.messages.pop_front())
    window.bytes -= window.messages.front().second;
  const double link_bytes =
      stage_.plan.emulation->scenario().group_of(site).link_mbps * 1e6 / 8 * emulator::in_seconds(length);
  if (const double percent = 100 * static_cast<double>(window.bytes) / link_bytes; percent >= 1) {
    stage_.report(Promise::within_budget,
                  fmt::format("{} sent {} bytes in {} messages within 100 ms: {:.2f}% of its link",
                              emulator::site_name(site), window.bytes, window.messages.size(), percent));
  }
}

}  // namespace sojourn::simulation
