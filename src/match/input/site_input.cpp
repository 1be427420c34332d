#include "match/input/site_input.h"

#include <algorithm>

namespace sojourn::match {

SiteInput::SiteInput(const config::Network& network, const config::Site& site)
    : site(&site), holdings(site.probes.size()), terms(site.probes.size()) {
  for (const config::ProbeId probe : site.probes) probes.push_back(network.probe(probe));
}

StageSet stages_of(const config::Network& network, const config::Site& site, bool is_source) {
  StageSet stages = 0;
  for (const config::ProbeId probe : site.probes) stages |= 1U << stage_of(network.probe(probe)->position, is_source);
  return stages;
}

Time SiteInput::largest_axis_error(SlotRange slots) const {
  Time largest = 0;
  for (const Holdings& probe : holdings) largest = std::max(largest, probe.axis_error(slots).largest);
  return largest;
}

bool SiteInput::is_absent(size_t position, Second second) const {
  const Holdings& probe = holdings[position];
  for (const Held& held : probe.batches({first_slot_of(second), first_slot_of(second + 1)})) {
    if (std::ranges::count(held.header->unhealthy, Reason::over_budget, &batch::Unhealthy::reason) > 0) return true;
  }
  const SlotRange slots{std::max(first_slot_of(second), terms[position].begin),
                        std::min(first_slot_of(second + 1), terms[position].end)};
  if (std::ssize(probe.batches(slots)) == slots.end - slots.begin) return false;
  for (Slot slot = slots.begin; slot < slots.end; ++slot) {
    if (probe.batches({slot, slot + 1}).empty() && probe.gap_reason(slot)) return true;
  }
  return false;
}

bool SiteInput::has_absent_probe(Second second) const {
  for (size_t position = 0; position < probes.size(); ++position) {
    if (is_absent(position, second)) return true;
  }
  return false;
}

bool SiteInput::sees_passing(Second second) const {
  return std::ranges::any_of(holdings, [&](const Holdings& probe) {
    return std::ranges::any_of(probe.batches({first_slot_of(second), first_slot_of(second + 1)}),
                               [](const Held& held) { return !held.header->passing.empty(); });
  });
}

bool SiteInput::holds(SlotRange slots) const {
  return std::ranges::all_of(holdings, [&](const Holdings& probe) { return probe.first_lacking(slots) == slots.end; });
}

}  // namespace sojourn::match
