#include "match/input/holdings.h"

#include "packet/fingerprint.h"

namespace sojourn::match {

Time error_allowed(Nanos axis_error, bool assumed) {
  constexpr int64_t assumed_error_factor = 5;
  const Time stated = std::clamp<Time>(in_micros(axis_error), 0, most_axis_error);
  return std::min(stated * (assumed ? assumed_error_factor : 1), most_axis_error);
}

bool Holdings::add(const std::shared_ptr<const batch::Header>& shared, config::SiteId site) {
  const batch::Header& header = *shared;
  const auto place = batches_.begin() + first_from(header.slot);
  if (place != batches_.end() && place->slot == header.slot) return false;
  const batch::ClockEvidence& clock = header.clock;
  const bool assumed = clock.axis_assumed && !clock.disputes_collectors();
  batches_.insert(place, {.slot = header.slot,
                          .axis_error = static_cast<int32_t>(error_allowed(clock.axis_error, assumed)),
                          .axis_assumed = assumed,
                          .disputes_collectors = clock.disputes_collectors(),
                          .troubled = !header.unhealthy.empty() || header.site != site ||
                                      in_micros(clock.axis_error) > most_axis_error,
                          .one_in_log2 = header.one_in_log2,
                          .fingerprint = packet::settings_in(header.fingerprint),
                          .header = shared});
  may_be_shed_ |= std::ranges::max(header.shed_bits) > 0;
  note_change();
  return true;
}

void Holdings::add(const batch::Gap& gap) {
  gaps_.erase(gap.slots.begin);
  if (gap.slots.empty()) return;
  gaps_.emplace(gap.slots.begin, gap);
  gaps_end_ = std::max(gaps_end_, gap.slots.end);
}

void Holdings::forget(SlotRange slots) {
  batches_.erase(batches_.begin() + first_from(slots.begin), batches_.begin() + first_from(slots.end));
  note_change();
}

void Holdings::note_change() {
  first_ = batches_.empty() ? 0 : batches_.front().slot;
  unbroken_ = batches_.empty() || batches_.back().slot - first_ + 1 == std::ssize(batches_);
}

std::optional<Reason> Holdings::gap_reason(Slot slot) const {
  if (slot >= gaps_end_) return std::nullopt;
  for (auto gap = std::make_reverse_iterator(gaps_.upper_bound(slot)); gap != gaps_.rend(); ++gap) {
    if (gap->second.slots.contains(slot)) return gap->second.reason;
  }
  return std::nullopt;
}

Slot Holdings::first_lacking(SlotRange slots) const {
  const std::span<const Held> held = batches(slots);
  if (std::ssize(held) == slots.end - slots.begin) return slots.end;
  auto next = held.begin();
  for (Slot slot = slots.begin; slot < slots.end; ++slot) {
    if (next != held.end() && next->slot == slot) {
      ++next;
    } else if (!gap_reason(slot)) {
      return slot;
    }
  }
  return slots.end;
}

}  // namespace sojourn::match
