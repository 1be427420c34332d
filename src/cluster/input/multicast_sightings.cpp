#include "cluster/input/multicast_sightings.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/record_file.h"
#include "packet/unmeasured.h"

namespace sojourn::cluster {
namespace {

constexpr Format sightings_format{"the times of unmeasured multicast", 1};
const std::string sightings_file = "multicast";
constexpr Nanos between_saves_of_sightings = 5s;

}  // namespace

bool warns_of_multicast(const ProbeView& probe) {
  return std::ranges::any_of(probe.status.warnings,
                             [](const std::string& warning) { return warning.starts_with(packet::multicast_warning); });
}

MulticastSightings::MulticastSightings(Loop& loop, Disk& disk)
    : loop_(loop), disk_(disk), save_(loop, between_saves_of_sightings, [this] { save(); }) {
  const auto saved = load_whole(disk, sightings_file).and_then([](const std::optional<SharedBytes>& bytes) {
    return bytes ? unpack<RangeSet>(sightings_format, *bytes) : RangeSet();
  });
  if (!saved) spdlog::warn("{}; it will be fetched from the other collectors", saved.error().message);
  seconds_ = saved.value_or(RangeSet());
}

void MulticastSightings::note(const Status& status) {
  // A probe renews its warning this often, so it vouches for no earlier time.
  constexpr Second renewal = 60;
  // A warning can come this long after the batches of its time. A replay may have gone any distance by then.
  constexpr Second latest_warning = 2;
  RangeSet warned;
  for (const ProbeView& probe : status.probes) {
    if (!probe.reported_through) continue;
    const Second through = second_of(*probe.reported_through);
    Second& clear_before = clear_before_.try_emplace(probe.name, earliest_slot).first->second;
    if (warns_of_multicast(probe)) {
      warned.add({std::max(clear_before, through - renewal), through + 1});
    } else if (status.now / 1s - through <= latest_warning) {
      clear_before = through - latest_warning;
    }
  }
  news_ |= warned - seconds_;
  merge(warned);
}

void MulticastSightings::merge(const RangeSet& seconds) {
  if ((seconds - seconds_).empty()) return;
  seconds_ |= seconds;
  save_.request();
}

void MulticastSightings::save() {
  if (std::exchange(is_saving_, true)) return save_.request();
  loop_.compute(
      Pool::disk, [this, bytes = pack(sightings_format, seconds_)] { return save_whole(disk_, sightings_file, bytes); },
      [this](const Result<>& saved) {
        is_saving_ = false;
        if (!saved) save_.request();
      });
}

}  // namespace sojourn::cluster
