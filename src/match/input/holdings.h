// Which of one probe's slots the matcher holds, as a batch or as a gap.
#pragma once

#include <map>

#include "batch/batch.h"

namespace sojourn::match {

class Holdings {
 public:
  /// False if the slot already has a batch.
  bool add(const batch::Header& header);
  /// Replaces the gap with the same start. An empty gap only removes it.
  void add(const batch::Gap& gap);
  void forget(SlotRange slots);

  /// Null if the slot has no batch. Valid until the slot is forgotten.
  [[nodiscard]] const batch::Header* header(Slot slot) const;
  /// Why a slot without a batch is unknown. Unset while it is waited for.
  [[nodiscard]] std::optional<Reason> gap_reason(Slot slot) const;
  /// The first of `slots` that is held neither way, or their end.
  [[nodiscard]] Slot first_lacking(SlotRange slots) const;

  template <typename Visit>
  void for_each_header(SlotRange slots, Visit&& visit) const {
    for (auto held = headers_.lower_bound(slots.begin); held != headers_.end() && held->first < slots.end; ++held) {
      visit(held->second);
    }
  }

 private:
  std::map<Slot, batch::Header> headers_;
  std::map<Slot, batch::Gap> gaps_;  // By start.
  Slot gaps_end_ = earliest_slot;    // No gap reaches this slot.
};

}  // namespace sojourn::match
