#include "clock/timeline.h"

#include <algorithm>
#include <cmath>

namespace sojourn::clock {
namespace {

/// Headers further than this from the second are ignored, which keeps a ruler's fixed-point numbers in range.
constexpr Slot most_slots_away = 4096;
constexpr Us furthest_reading = 2e9;
/// Two sources this good make a pair that is not degraded, so traffic need not be consulted.
constexpr Nanos tight_anchor = 90us;

/// In floating point, because a header's numbers come from outside and may be anything.
Us wide_in_us(__int128 nanos) {
  const auto narrow = static_cast<int64_t>(nanos);  // Converts without a library call.
  return (narrow == nanos ? static_cast<Us>(narrow) : static_cast<Us>(nanos)) / 1000;
}
Us difference(Nanos later, Nanos earlier) { return wide_in_us(__int128{later.count()} - earlier.count()); }

Ruler::Line line_from(Us start, double rate) {
  if (std::abs(start) > furthest_reading || std::abs(rate - 1) > 0.25) return {};
  constexpr double one = int64_t{1} << Ruler::fraction_bits;
  return {static_cast<int64_t>(start * one), static_cast<int64_t>(rate * one)};
}

/// The timed header nearest to the middle of the second.
const batch::Header* pivot_of(std::span<const batch::Header* const> headers, Second second) {
  const auto distance = [&](const batch::Header* header) {
    return header->clock.timed ? std::abs(header->slot - first_slot_of(second) - 2) : latest_slot;
  };
  return *std::ranges::min_element(headers, {}, distance);
}

bool needs_no_help(const ProbeClock& probe) {
  // A declared clock promises no steady rate, so traffic at one instant says nothing about it at the next.
  const bool declared = probe.probe->clock.source == config::ClockSource::declared;
  return std::ranges::all_of(probe.headers, [&](const batch::Header* header) {
    const auto& anchor = header->clock.anchor;
    return !header->clock.timed || (anchor && (declared || anchor->error <= tight_anchor));
  });
}

}  // namespace

Timeline::Timeline(const ProbeClock& clock, Second second, SiteMemo* memo)
    : probe_(clock.probe), memo_(memo), is_contradicted_(clock.is_contradicted), stands_alone_(needs_no_help(clock)) {
  const auto slot_of = [](const batch::Header* header) { return header->slot; };
  const std::span headers(
      std::ranges::lower_bound(clock.headers, first_slot_of(second) - most_slots_away, {}, slot_of),
      std::ranges::lower_bound(clock.headers, first_slot_of(second) + most_slots_away, {}, slot_of));
  const auto shared = std::make_shared<Shared>();
  if (!headers.empty()) {
    first_slot_ = headers.front()->slot;
    shared->slots.resize(headers.back()->slot - first_slot_ + 1);
    slots_ = shared->slots;
    const batch::Header* pivot = pivot_of(headers, second);
    for (const batch::Header* header : headers) {
      if (header->clock.timed) add(*header, *pivot, second);
    }
  }
  shared->of_the_second = by_anchors({first_slot_of(second), first_slot_of(second + 1)});
  shared->of_all = by_anchors(slots());
  shared_ = shared;
}

void Timeline::add(const batch::Header& header, const batch::Header& pivot, Second second) {
  const Nanos origin = start_of(first_slot_of(second));
  const batch::ClockEvidence& clock = header.clock;
  SlotTimes& times = slots_[header.slot - first_slot_];
  times.header = &header;
  times.own_epoch = clock.epoch == pivot.clock.epoch;
  stepped_ |= !times.own_epoch;
  times.start = times.own_epoch ? in_us(start_of(pivot.slot) - origin) + difference(clock.start, pivot.clock.start)
                                : in_us(start_of(header.slot) - origin);
  if (times.own_epoch && second_of(header.slot) == second) {
    second_.include(times.start);
    second_.include(times.start + in_us(clock.length));
  }
  // A stamp that errs either way is only ever late on a clock that is behind by as much.
  lateness_ = std::max(lateness_, in_us(clock.stamp_lateness) + 2 * in_us(clock.stamp_error));
  stamp_lateness_ = std::max(stamp_lateness_, clock.stamp_lateness);
  if (!clock.anchor || clock.length <= 0ns) return;
  ++anchored_slots_;
  times.true_start = wide_in_us(__int128{clock.start.count()} + clock.anchor->offset_at_start.count() - origin.count());
  times.anchor_error = in_us(clock.anchor->error);
  times.true_rate = 1 + difference(clock.anchor->offset_at_end, clock.anchor->offset_at_start) / in_us(clock.length);
  const Us at_start = std::abs(times.true_start - in_us(start_of(header.slot) - origin));
  anchor_stray_ = std::max(anchor_stray_, at_start + std::abs(times.true_rate - 1) * in_us(clock.length));
}

bool Timeline::saw_all(SlotRange wanted) const {
  for (Slot slot = wanted.begin; slot < wanted.end; ++slot) {
    if (header(slot) == nullptr || !header(slot)->unhealthy.empty()) return false;
  }
  return true;
}

Placement Timeline::by_anchors(SlotRange used) const {
  Placement placement{
      .ruler = {first_slot_, std::vector<Ruler::Line>(slots_.size())}, .error = 0, .basis = Basis::anchor};
  for (Slot slot = std::max(used.begin, first_slot_); slot < std::min(used.end, slots().end); ++slot) {
    const SlotTimes& times = at({slot});
    if (times.header == nullptr) continue;
    if (times.true_rate == 0) return {};
    placement.ruler.lines[slot - first_slot_] = line_from(times.true_start + 0.5, times.true_rate);
    placement.error = std::max(placement.error, times.anchor_error + 0.5);
    placement.basis = std::max(placement.basis, times.header->clock.anchor->basis);
  }
  placement.wobble = 2 * placement.error;
  return placement;
}

Ruler Timeline::by_line(Us offset, double slope) const {
  Ruler ruler{first_slot_, std::vector<Ruler::Line>(slots_.size())};
  for (size_t i = 0; i < slots_.size(); ++i) {
    if (slots_[i].own_epoch) ruler.lines[i] = line_from(slots_[i].start * (1 + slope) + offset, 1 + slope);
  }
  return ruler;
}

}  // namespace sojourn::clock
