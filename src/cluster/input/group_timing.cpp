#include "cluster/input/group_timing.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

/// An older batch is of a backlog, whose pace is that of its receipts.
constexpr Slot live_slots = 4;
/// One in so many batches is slow. A row waits for several probes, so far more rows than that wait for a slow one.
constexpr size_t slow_one_in = 8;
/// By how much they may come sooner than they did a second ago.
constexpr Nanos slow_margin = 16ms;
constexpr size_t most_delays = 8192;

bool is_of_a_backlog(Slot slot, Nanos now) { return slot < slot_at(now) - live_slots; }

}  // namespace

bool GroupTiming::may_be_urgent(Slot slot, Nanos loss_wait, Nanos now) {
  return is_of_a_backlog(slot, now) || (start_of(slot + 1) - loss_wait) % 1s < slot_length;
}

Nanos GroupTiming::due(Slot slot, Nanos loss_wait, Nanos now) {
  if (is_of_a_backlog(slot, now)) return now;
  if (!may_be_urgent(slot, loss_wait, now) || slot > slot_at(now)) return next_group(now);
  if (slot > newest_ && !delays_.empty()) {
    const auto slow = delays_.begin() + static_cast<ptrdiff_t>(delays_.size() / slow_one_in);
    std::ranges::nth_element(delays_, slow, std::greater());
    slow_delay_ = *slow;
    delays_.clear();
  }
  // This clock may have stepped back.
  newest_ = std::clamp(newest_, slot, slot_at(now));
  if (delays_.size() < most_delays) delays_.push_back(now - start_of(slot + 1));
  return std::clamp(start_of(slot + 1) + slow_delay_ - slow_margin, now, next_group(now));
}

}  // namespace sojourn::cluster
