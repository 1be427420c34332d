#include "reports/multicast_sightings.h"

#include <algorithm>

#include "packet/unmeasured.h"

namespace sojourn::reports {

bool warns_of_multicast(const cluster::ProbeView& probe) {
  return std::ranges::any_of(probe.status.warnings,
                             [](const std::string& warning) { return warning.starts_with(packet::multicast_warning); });
}

void MulticastSightings::note(const cluster::Status& status) {
  // A probe renews its warning this often, so it vouches for no earlier time.
  constexpr Second renewal = 60;
  // A warning can come this long after the batches of its time. A replay may have gone any distance by then.
  constexpr Second latest_warning = 2;
  for (const cluster::ProbeView& probe : status.probes) {
    if (!probe.reported_through) continue;
    const Second through = second_of(*probe.reported_through);
    Second& clear_before = clear_before_.try_emplace(probe.name, earliest_slot).first->second;
    if (warns_of_multicast(probe)) {
      seconds_.add({std::max(clear_before, through - renewal), through + 1});
    } else if (status.now / 1s - through <= latest_warning) {
      clear_before = through - latest_warning;
    }
  }
}

}  // namespace sojourn::reports
