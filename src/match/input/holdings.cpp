#include "match/input/holdings.h"

namespace sojourn::match {

bool Holdings::add(const batch::Header& header) { return headers_.try_emplace(header.slot, header).second; }

void Holdings::add(const batch::Gap& gap) {
  gaps_.erase(gap.slots.begin);
  if (gap.slots.empty()) return;
  gaps_.emplace(gap.slots.begin, gap);
  gaps_end_ = std::max(gaps_end_, gap.slots.end);
}

void Holdings::forget(SlotRange slots) {
  headers_.erase(headers_.lower_bound(slots.begin), headers_.lower_bound(slots.end));
}

const batch::Header* Holdings::header(Slot slot) const {
  const auto held = headers_.find(slot);
  return held == headers_.end() ? nullptr : &held->second;
}

std::optional<Reason> Holdings::gap_reason(Slot slot) const {
  if (slot >= gaps_end_) return std::nullopt;
  for (auto gap = std::make_reverse_iterator(gaps_.upper_bound(slot)); gap != gaps_.rend(); ++gap) {
    if (gap->second.slots.contains(slot)) return gap->second.reason;
  }
  return std::nullopt;
}

Slot Holdings::first_lacking(SlotRange slots) const {
  auto next = headers_.lower_bound(slots.begin);
  for (Slot slot = slots.begin; slot < slots.end; ++slot) {
    if (next != headers_.end() && next->first == slot) {
      ++next;
    } else if (!gap_reason(slot)) {
      return slot;
    }
  }
  return slots.end;
}

}  // namespace sojourn::match
