#include "cluster/judging/awaited.h"

namespace sojourn::cluster {

RangeSet slots_of(const RangeSet& seconds) {
  RangeSet slots;
  for (const SlotRange range : seconds) slots.add({first_slot_of(range.begin), first_slot_of(range.end)});
  return slots;
}

void Awaited::add(Second second, config::ProbeId probe, Slot slot) {
  needs_[{probe, slot - first_slot_of(second)}].add(second);
}

void Awaited::remove(const RangeSet& seconds) {
  if (seconds.empty()) return;
  for (auto& [need, waiting] : needs_) waiting -= seconds;
  std::erase_if(needs_, [](const auto& entry) { return entry.second.empty(); });
}

RangeSet Awaited::seconds() const {
  RangeSet all;
  for (const auto& [need, waiting] : needs_) all |= waiting;
  return all;
}

std::pair<RangeSet, RangeSet> Awaited::weigh(const Come& come) const {
  RangeSet met;
  RangeSet unmet;
  for (const auto& [need, waiting] : needs_) {
    const Slot distance = need.second;
    const auto first_from = [distance](Slot slot) { return second_of(slot - distance - 1) + 1; };
    RangeSet served;
    for (const SlotRange slots : come(need.first)) served.add({first_from(slots.begin), first_from(slots.end)});
    met |= waiting & served;
    unmet |= waiting - served;
  }
  return {met, unmet};
}

RangeSet Awaited::take_if_any(const Come& come) {
  RangeSet woken = weigh(come).first;
  remove(woken);
  return woken;
}

RangeSet Awaited::take_if_all(const Come& come) {
  const auto [met, unmet] = weigh(come);
  RangeSet woken = met - unmet;
  remove(woken);
  return woken;
}

}  // namespace sojourn::cluster
