#include "cluster/schedule/overload.h"

#include <algorithm>
#include <ranges>

namespace sojourn::cluster {
namespace {

// Times that are plain numbers count readings, which come once a second.
constexpr size_t spell = 12;
/// Once probes thin, there is little doubt of the cause. This is about how long a step takes to reach the matcher.
constexpr size_t spell_while_thinning = 8;
constexpr size_t spell_without_memory = 4;
constexpr Second far_lag = 2;
constexpr Nanos far_save_time = 1500ms;

constexpr int calm_before_relaxing = 4;
/// A step back at most doubles the use.
constexpr double roomy_use = 0.45;
/// Much of the work does not grow with the records, so a step back may fit whatever the use.
constexpr int calm_before_trying = 20;
constexpr int trial = 60;
constexpr int least_patience = 300;
constexpr int most_patience = 3600;
/// After a setback, the load counts as another once the use has fallen to this part of what it was.
constexpr double telling_fall = 0.6;
constexpr double smoothing = 0.3;

bool is_calm(const Overload::Reading& reading) {
  return reading.lag < far_lag && reading.save_time < far_save_time / 2 && !reading.lacks_memory;
}

/// Whether nearly all readings are `far` behind, and the later half is no better than the earlier.
template <typename Measure>
bool gains_nothing(const std::deque<Overload::Reading>& readings, Measure Overload::Reading::*measure, Measure far) {
  std::array<Measure, 2> worst{};
  size_t near = 0;
  for (size_t index = 0; index < readings.size(); ++index) {
    Measure& of_half = worst.at(2 * index / readings.size());
    of_half = std::max(of_half, readings[index].*measure);
    // The lag falls to nothing for a moment whenever the late seconds are given up to the backlog.
    near += readings[index].*measure < far ? 1 : 0;
  }
  return near <= readings.size() / 4 && readings.front().*measure >= far && readings.back().*measure >= far &&
         worst[1] >= worst[0];
}

}  // namespace

void Overload::note(const Reading& reading) {
  recent_.push_back(reading);
  if (recent_.size() > spell) recent_.pop_front();
  use_ += (reading.use - use_) * smoothing;
  calm_seconds_ = is_calm(reading) ? std::min(calm_seconds_ + 1, most_patience) : 0;
  if (relaxed_from_ && ++trial_seconds_ > trial) {
    relaxed_from_.reset();
    setback_.reset();
  }
  if (const Shortage shortage = lasting_shortage(); shortage != Shortage::none) return thin(shortage);
  if (thinning_.steps > 0 && has_room()) relax();
}

Shortage Overload::lasting_shortage() const {
  const bool is_known = thinning_.steps > 0 || relaxed_from_;
  // Joins of the old rate stay for as long as their seconds are live.
  const size_t short_for = thinning_.steps > 0 ? spell_while_thinning : spell_without_memory;
  if (recent_.size() >= short_for &&
      std::ranges::all_of(recent_ | std::views::drop(recent_.size() - short_for), &Reading::lacks_memory))
    return Shortage::memory;
  if (recent_.size() < (is_known ? spell_while_thinning : spell)) return Shortage::none;
  if (gains_nothing(recent_, &Reading::lag, far_lag)) return Shortage::matching;
  return gains_nothing(recent_, &Reading::save_time, far_save_time) ? Shortage::saving : Shortage::none;
}

bool Overload::has_room() const {
  if (calm_seconds_ < calm_before_relaxing) return false;
  if (setback_ && use_ >= telling_fall * setback_->use) return calm_seconds_ >= setback_->patience;
  return use_ < roomy_use || calm_seconds_ >= calm_before_trying;
}

void Overload::thin(Shortage shortage) {
  if (relaxed_from_)
    setback_ = {*relaxed_from_, setback_ ? std::min(4 * setback_->patience, most_patience) : least_patience};
  relaxed_from_.reset();
  thinning_.steps = std::min(thinning_.steps + 1, batch::Thinning::most_steps);
  shortage_ = shortage;
  recent_.clear();
}

void Overload::relax() {
  relaxed_from_ = use_;
  trial_seconds_ = calm_seconds_ = 0;
  if (--thinning_.steps == 0) shortage_ = Shortage::none;
  recent_.clear();
}

}  // namespace sojourn::cluster
