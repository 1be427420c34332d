#include "cluster/schedule/overload.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

namespace sojourn::cluster {
namespace {

// Times that are plain numbers count readings, which come once a second.
/// Overload makes a lag grow. A fault makes it leap, and then it stays level or falls.
constexpr size_t growing_spell = 10;
constexpr size_t lasting_spell = 24;
/// Once probes thin, there is little doubt of the cause.
constexpr size_t growing_spell_again = 6;
constexpr size_t lasting_spell_again = 12;
constexpr size_t spell_without_memory = 4;
/// A step reaches the matcher this long after the lag that it meets.
constexpr Second step_travels = 3;
constexpr Second lag_that_may_be_shed = 6;
constexpr Second far_lag = 2;
constexpr Nanos far_save_time = 1500ms;
/// In those units, how much readings differ by chance.
constexpr double leeway = 0.5;
/// And their growth in a second, under a load of about 1.4 times the capacity.
constexpr double telling_growth = 0.14;
/// The first step aims at this use, which leaves time to catch up and allows for work that does not go with the
/// records.
constexpr double aimed_use = 0.8;
/// Beyond this, lags that grow almost as fast as time passes cannot be told apart, nor from a stall.
constexpr int most_first_halvings = 3;

constexpr int calm_before_relaxing = 4;
/// A step back at most doubles the use.
constexpr double roomy_use = 0.45;
/// Much of the work does not grow with the records, so after longer one is tried at a higher use.
constexpr int calm_before_trying = 20;
constexpr double most_use_for_trying = 0.85;
/// A step back would take the time that the seconds which were given up need. A longer backlog has another cause.
constexpr int time_to_catch_up = 120;
/// A step back that is taken again within this time was too early.
constexpr int trial = 300;
constexpr int least_patience = 300;
constexpr int most_patience = 3600;
/// After a setback, the load counts as another once the use has fallen to this part of what it was.
constexpr double telling_fall = 0.6;
constexpr double smoothing = 0.3;

bool is_calm(const Overload::Reading& reading) {
  return reading.lag < far_lag && reading.save_time < far_save_time / 2 && !reading.lacks_memory;
}

/// In a second, going by the two halves. `behind` gives 1 for a reading that is just far behind, and more for worse
/// ones.
double growth(std::span<const Overload::Reading> readings, auto behind) {
  const size_t half = readings.size() / 2;
  double sum = 0;
  for (size_t index = 0; index < half; ++index) sum += behind(readings[half + index]) - behind(readings[index]);
  return sum / static_cast<double>(half * half);
}

bool falls_further(std::span<const Overload::Reading> readings, size_t spell, auto behind) {
  if (readings.size() < spell) return false;
  const auto values = readings.last(spell) | std::views::transform(behind);
  return std::ranges::min(values) >= 1 && values.back() >= std::ranges::max(values) - leeway &&
         growth(readings.last(spell), behind) >= telling_growth;
}

/// The lag falls to nothing for a moment whenever the late seconds are given up to the backlog.
bool stays_behind(std::span<const Overload::Reading> readings, size_t spell, auto behind) {
  const auto is_far = [&](const Overload::Reading& reading) { return behind(reading) >= 1; };
  return readings.size() >= spell && is_far(readings.last(spell).front()) &&
         std::ranges::all_of(readings.last(spell / 4), is_far) &&
         std::cmp_greater_equal(std::ranges::count_if(readings.last(spell), is_far), spell * 3 / 4) &&
         growth(readings.last(spell / 2), behind) >= 0;
}

}  // namespace

void Overload::note(const Reading& reading) {
  since_upheaval_ = std::min(since_upheaval_ + 1, upheaval_spacing);
  // It has caught up by its own work, and not by giving seconds up.
  if (!recent_.empty() && is_calm(reading) && !is_calm(recent_.back()) && recent_.back().lag < lag_that_may_be_shed)
    recent_.clear();
  unheeded_ = std::max<Second>(unheeded_ - 1, 0);
  if (unheeded_ == 0) recent_.push_back(reading);
  if (recent_.size() > lasting_spell) recent_.erase(recent_.begin());
  use_ += (reading.use - use_) * smoothing;
  calm_seconds_ = is_calm(reading) ? std::min(calm_seconds_ + 1, most_patience) : 0;
  left_to_catch_up_ =
      reading.has_backlog || calm_seconds_ < calm_before_relaxing ? std::max(left_to_catch_up_ - 1, 0) : 0;
  since_step_ = std::min(since_step_ + 1, trial);
  if (relaxed_from_ && since_step_ == trial) {
    relaxed_from_.reset();
    if (setback_ && thinning_ < setback_->thinning) setback_.reset();
  }
  if (const Shortage shortage = lasting_shortage(); shortage != Shortage::none) return thin(shortage);
  if (thinning_.steps > 0 && has_room()) relax();
}

void Overload::note_upheaval() {
  if (since_upheaval_ < upheaval_spacing || recent_.empty() || is_calm(recent_.back())) return;
  since_upheaval_ = 0;
  recent_.clear();
}

bool Overload::is_known() const {
  return thinning_.steps > 0 || (relaxed_from_ && std::cmp_less(since_step_, lasting_spell));
}

Shortage Overload::lasting_shortage() const {
  if (recent_.size() >= spell_without_memory &&
      std::ranges::all_of(std::span(recent_).last(spell_without_memory), &Reading::lacks_memory))
    return Shortage::memory;
  const auto lasts = [&](auto behind) {
    return falls_further(recent_, is_known() ? growing_spell_again : growing_spell, behind) ||
           stays_behind(recent_, is_known() ? lasting_spell_again : lasting_spell, behind);
  };
  if (lasts([](const Reading& reading) { return static_cast<double>(reading.lag) / far_lag; }))
    return Shortage::matching;
  return lasts([](const Reading& reading) { return 1.0 * reading.save_time / far_save_time; }) ? Shortage::saving
                                                                                               : Shortage::none;
}

bool Overload::has_room() const {
  // The use does not show a step back until that has reached the matcher.
  if (calm_seconds_ < calm_before_relaxing + (relaxed_from_ ? step_travels : 0) || left_to_catch_up_ > 0) return false;
  if (setback_ && thinning_ == setback_->thinning && use_ >= telling_fall * setback_->use)
    return calm_seconds_ >= setback_->patience;
  return use_ < roomy_use || (calm_seconds_ >= calm_before_trying && use_ < most_use_for_trying) ||
         calm_seconds_ >= least_patience;
}

/// Under a load of N times the capacity, the lag grows by 1 - 1/N in a second.
int Overload::first_halvings(Shortage shortage) const {
  if (shortage == Shortage::memory) return 1;
  const auto behind = [shortage](const Reading& reading) {
    return shortage == Shortage::matching ? static_cast<double>(reading.lag) : reading.save_time / 1.0s;
  };
  const auto readings = std::span(recent_).last(std::min(recent_.size(), growing_spell));
  double grown = 0;
  int seconds = 0;
  for (size_t index = 1; index < readings.size(); ++index) {
    const double change = behind(readings[index]) - behind(readings[index - 1]);
    if (change <= -lag_that_may_be_shed) continue;
    grown += change;
    ++seconds;
  }
  int halvings = 1;
  while (halvings < most_first_halvings && (seconds - grown) * (1 << halvings) * aimed_use < seconds) ++halvings;
  return halvings;
}

void Overload::thin(Shortage shortage) {
  const int halvings = is_known() ? 1 : first_halvings(shortage);
  thinning_.steps = std::min(thinning_.steps + 1, batch::Thinning::most_steps);
  if (const std::optional<double> use = std::exchange(relaxed_from_, {}))
    setback_ = {thinning_, *use, setback_ ? std::min(4 * setback_->patience, most_patience) : least_patience};
  thinning_.steps += halvings - 1;  // A setback says nothing against taking these back.
  shortage_ = shortage;
  left_to_catch_up_ = time_to_catch_up;
  since_step_ = 0;
  unheeded_ = recent_.back().lag + recent_.back().save_time / 1s + step_travels;
  recent_.clear();
}

void Overload::relax() {
  relaxed_from_ = use_;
  since_step_ = calm_seconds_ = 0;
  // It takes as many steps as it would have room for one by one.
  for (double use = 2 * use_; thinning_.steps > 1 && !setback_ && use < roomy_use; use *= 2) --thinning_.steps;
  if (--thinning_.steps == 0) shortage_ = Shortage::none;
  recent_.clear();
}

}  // namespace sojourn::cluster
