#include "cluster/upkeep/room_forecast.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace sojourn::cluster {
namespace {

/// Input is deleted and rewritten by the file, so only the lows of two such spans show a trend.
constexpr Nanos forecast_span = 15s;
constexpr size_t most_probes_blamed = 8;

std::string in_round_figures(Nanos time) {
  if (time < 1min) return "under a minute";
  return time < 2h ? fmt::format("about {} min", time / 1min) : fmt::format("about {} hours", time / 1h);
}

}  // namespace

void RoomForecast::note(uint64_t input_bytes, uint64_t room, Nanos now) {
  room_ = room;
  samples_.push_back({now, input_bytes});
  while (samples_.size() > 2 && now - samples_[1].at >= 2 * forecast_span) samples_.pop_front();
}

std::optional<Nanos> RoomForecast::full_in() const {
  if (samples_.empty() || samples_.back().at - samples_.front().at < 2 * forecast_span) return std::nullopt;
  const auto middle = samples_.begin() + std::ssize(samples_) / 2;
  const uint64_t earlier = std::ranges::min_element(samples_.begin(), middle, {}, &Sample::input_bytes)->input_bytes;
  const uint64_t later = std::ranges::min_element(middle, samples_.end(), {}, &Sample::input_bytes)->input_bytes;
  if (later <= earlier) return std::nullopt;
  const auto time =
      (middle->at - samples_.front().at) * (static_cast<double>(room_) / static_cast<double>(later - earlier));
  return time < longest_absence ? std::optional(std::chrono::duration_cast<Nanos>(time)) : std::nullopt;
}

std::optional<std::string> describe_filling(Nanos full_in, const Agreement& agreement, const ProbeLiveness& liveness) {
  std::vector<std::string> silent;
  for (const config::Probe& probe : agreement.timeline()->newest()->probes) {
    if (liveness.silence_of(probe.id) > forecast_span && !liveness.retired_since(probe.id))
      silent.push_back(probe.name);
  }
  if (silent.empty() && agreement.can_commit()) return std::nullopt;
  const std::string start =
      fmt::format("will have a full disk in {}, since input waits for", in_round_figures(full_in));
  if (!agreement.can_commit()) return start + " etcd";
  if (const size_t count = silent.size(); count > most_probes_blamed) {
    silent.resize(most_probes_blamed);
    silent.push_back(fmt::format("and {} more probes", count - most_probes_blamed));
  }
  return fmt::format("{} {}; bring back or retire what is silent, or all paths will stop", start,
                     fmt::join(silent, ", "));
}

}  // namespace sojourn::cluster
