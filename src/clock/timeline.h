// One probe's window of headers, as times that the solver can compute with.
#pragma once

#include <limits>
#include <memory>
#include <span>

#include "batch/software_stamps.h"
#include "clock/stopwatch.h"

namespace sojourn::clock {

/// Microseconds from the start of the second being solved. A double holds a day of them to 15 picoseconds.
using Us = double;
inline constexpr Us unbounded = std::numeric_limits<Us>::infinity();

inline Us in_us(Nanos time) { return static_cast<Us>(time.count()) / 1000; }

struct Span {
  Us low = unbounded;
  Us high = -unbounded;

  [[nodiscard]] bool empty() const { return high < low; }
  [[nodiscard]] Us width() const { return high - low; }
  [[nodiscard]] Us middle() const { return (low + high) / 2; }
  void include(Us value) {
    low = std::min(low, value);
    high = std::max(high, value);
  }
  void include(Span other) { *this = {std::min(low, other.low), std::max(high, other.high)}; }
};

/// How a stamp is placed on some other clock, and how well.
struct Placement {
  Ruler ruler;
  Us error = unbounded;
  Us wobble = 0;  ///< The most by which two stamps' errors can differ.
  Basis basis = Basis::traffic;
  Us tilt = 0;  ///< How much more the ruler adds to one stamp than to another, where it follows a drift.
};

class SiteMemo;

/// A probe's *own clock* is that of the epoch which fills most of the second, shifted to read about 0 at its start.
/// Stamps of other epochs are of use only through their anchors. It is cheap to copy, and the headers must outlive it.
class Timeline {
 public:
  /// A `memo` is the same for all probes of a site.
  Timeline(const ProbeClock& clock, Second second, SiteMemo* memo = nullptr);

  [[nodiscard]] const config::Probe& probe() const { return *probe_; }
  [[nodiscard]] SiteMemo* memo() const { return memo_; }
  [[nodiscard]] SlotRange slots() const { return {first_slot_, first_slot_ + static_cast<Slot>(slots_.size())}; }
  /// Null unless the slot has a batch that is timed.
  [[nodiscard]] const batch::Header* header(Slot slot) const {
    const auto index = static_cast<size_t>(slot - first_slot_);
    return index < slots_.size() ? slots_[index].header : nullptr;
  }

  /// Whether each of these slots has a timed batch, in which the probe missed nothing.
  [[nodiscard]] bool saw_all(SlotRange wanted) const;
  [[nodiscard]] bool shares_stage_with(const Timeline& other) const {
    return probe_->site == other.probe_->site && probe_->position == other.probe_->position;
  }

  // These three need header(stamp.slot).
  [[nodiscard]] bool on_own_clock(Stamp stamp) const { return at(stamp).own_epoch; }
  /// On the probe's own clock, or for another epoch on the axis.
  [[nodiscard]] Us reading(Stamp stamp) const { return at(stamp).start + stamp.offset_us; }
  /// When the packet truly passed, by its slot's anchor.
  [[nodiscard]] std::optional<Span> true_time(Stamp stamp) const {
    const SlotTimes& times = at(stamp);
    if (times.true_rate == 0) return std::nullopt;
    const Us middle = times.true_start + times.true_rate * stamp.offset_us;
    return Span{middle - times.anchor_error, middle + times.anchor_error + 1};  // Offsets were rounded down.
  }

  /// What the probe's own clock read during the second. Empty if it has no timed batch there.
  [[nodiscard]] Span second() const { return second_; }
  /// The limit on its clock's rate error, as a fraction.
  [[nodiscard]] double drift() const { return probe_->clock.max_drift_ppm * 1e-6; }
  [[nodiscard]] Us lateness() const { return lateness_; }
  /// An interface's stamps are on the machine's crystal, which neither steps nor slews.
  [[nodiscard]] bool is_on_crystal() const { return stamp_lateness_ == batch::software_stamp_lateness; }
  [[nodiscard]] bool has_anchors() const { return anchored_slots_ > 0; }
  /// As in ProbeClock.
  [[nodiscard]] bool is_contradicted() const { return is_contradicted_; }
  /// Whether the window holds more than one epoch.
  [[nodiscard]] bool stepped() const { return stepped_; }
  /// The most by which an anchor moves a stamp from its place on the axis.
  [[nodiscard]] Us anchor_stray() const { return anchor_stray_; }
  /// Whether other probes and traffic can add nothing to its own anchors. A pair of such probes can be solved alone,
  /// and crossings then serve only to expose a clock that lies.
  [[nodiscard]] bool stands_alone() const { return stands_alone_; }

  /// Onto true time, by the anchors of the second's own slots, or of all.
  [[nodiscard]] const Placement& by_anchors_of_the_second() const { return shared_->of_the_second; }
  [[nodiscard]] const Placement& by_all_anchors() const { return shared_->of_all; }
  /// Adds `offset + slope * reading` to each reading of the probe's own clock.
  [[nodiscard]] Ruler by_line(Us offset, double slope) const;

 private:
  struct SlotTimes {
    const batch::Header* header = nullptr;
    bool own_epoch = false;
    Us start = 0;
    Us true_start = 0;
    double true_rate = 0;  ///< 0 with no anchor.
    Us anchor_error = 0;
  };

  struct Shared {
    std::vector<SlotTimes> slots;
    Placement of_the_second;
    Placement of_all;
  };

  [[nodiscard]] const SlotTimes& at(Stamp stamp) const { return slots_[stamp.slot - first_slot_]; }
  void add(const batch::Header& header, const batch::Header& pivot, Second second);
  [[nodiscard]] Placement by_anchors(SlotRange used) const;

  const config::Probe* probe_;
  SiteMemo* memo_;
  Slot first_slot_ = 0;
  std::shared_ptr<const Shared> shared_;
  std::span<SlotTimes> slots_;
  Span second_;
  Us lateness_ = 0;
  Nanos stamp_lateness_{};  // Its part that is not a NIC's.
  Us anchor_stray_ = 0;
  size_t anchored_slots_ = 0;
  bool is_contradicted_;
  bool stands_alone_;
  bool stepped_ = false;
};

/// The arrival's reading less the departure's. Both stamps must be timed.
inline Us lead_of(std::span<const Timeline> timelines, const Crossing& crossing) {
  return timelines[crossing.to].reading(crossing.received) - timelines[crossing.from].reading(crossing.sent);
}

}  // namespace sojourn::clock
