#include "probe/stranding.h"

#include "batch/link/messages.h"

namespace sojourn::probe {
namespace {

/// No report that reaches this far ahead has been sent, unless the collectors' clocks were wrong too.
constexpr Nanos unsent_beyond = batch::future_tolerance + 1s;
/// Less than this is waited out.
constexpr Nanos least_lead = 10s;
/// If the collectors have taken the reports, it may as well be that all the clocks are wrong now. So that is believed
/// only when it lasts, and only for a lead that cannot be waited out.
constexpr Nanos patience = 10s;
constexpr Nanos least_lead_if_taken = 1min;

}  // namespace

std::optional<Slot> Stranding::consider(const Bearings& bearings) {
  const Nanos now = bearings.collectors;
  const bool is_on_time = bearings.capture && std::chrono::abs(*bearings.capture - now) < batch::future_tolerance;
  if (!is_on_time || start_of(bearings.reported_until) - now <= least_lead) {
    since_.reset();
    return std::nullopt;
  }
  since_ = since_.value_or(bearings.steady);
  const SlotRange maybe_sent{slot_at(now), slot_at(now + unsent_beyond)};
  const bool is_taken = !bearings.owed.contains({maybe_sent.end, bearings.reported_until});
  if (is_taken && start_of(bearings.reported_until) - now <= least_lead_if_taken) return std::nullopt;
  if ((is_taken || !bearings.is_independent) && bearings.steady - *since_ < patience) return std::nullopt;
  since_.reset();
  // A batch may follow a gap for its slot, but never another batch.
  Slot from = maybe_sent.end;
  while (from > maybe_sent.begin && bearings.owed_gaps.contains({from - 1, maybe_sent.end})) --from;
  return from;
}

}  // namespace sojourn::probe
