#include "probe/seal/holdover.h"

#include <algorithm>

namespace sojourn::probe {
namespace {

constexpr size_t most_readings = 128;
/// So that they span minutes, however often the source is asked.
constexpr Nanos least_spacing = 900ms;
constexpr Nanos probation = 60s;
/// The source is asked at least every second, so an older reading means that it has stopped answering.
constexpr Nanos fresh_for = 3s;

}  // namespace

void Holdover::reconfigure(const config::ClockSettings& settings) {
  if (settings == settings_) return;
  if (settings.source != settings_.source || settings.path != settings_.path) *this = Holdover(settings, clock_);
  settings_ = settings;
  forget();
}

std::optional<Nanos> Holdover::add(SourceReading reading) {
  if (!settings_.is_read()) return std::nullopt;  // It was asked for before the source was withdrawn.
  failure_.clear();
  reading.error += settings_.max_error + drift_over(reading.unchecked_for, settings_.holdover_drift_ppm);
  std::optional<Nanos> jumped_since;
  if (!readings_.empty()) {
    if (reading.as_of <= readings_.back().as_of) return std::nullopt;
    // A source that is thrown gives a loose reading or two, which agree with both sides of the jump.
    const SourceReading& surest = *std::ranges::min_element(
        readings_, {}, [&](const SourceReading& kept) { return carried(kept, reading.as_of).error; });
    const SourceReading expected = carried(surest, reading.as_of);
    const Nanos miss = std::chrono::abs(reading.offset - expected.offset);
    if (miss > reading.error + expected.error) {
      jumped_since = surest.as_of;
      forget();
      distrusted_until_ = reading.as_of + probation;
      distrust_ = fmt::format("the clock source jumped by {} µs, which its own bound rules out", miss / 1us);
    }
  }
  if (reading.as_of >= distrusted_until_) distrust_.clear();
  if (readings_.size() > 1 && readings_.back().as_of - readings_[readings_.size() - 2].as_of < least_spacing)
    readings_.pop_back();
  if (readings_.size() == most_readings) readings_.pop_front();
  readings_.push_back(reading);
  measure_rate();
  return jumped_since;
}

void Holdover::forget() {
  readings_.clear();
  rate_ppm_ = 0;
  rate_error_ppm_ = settings_.max_drift_ppm;
}

void Holdover::measure_rate() {
  const SourceReading last = readings_.back();
  rate_ppm_ = 0;
  rate_error_ppm_ = settings_.max_drift_ppm;
  for (const SourceReading& first : readings_) {
    if (first.as_of == last.as_of) break;
    const auto ppm = [&](Nanos change) {
      return 1e6 * static_cast<double>(change.count()) / static_cast<double>((last.as_of - first.as_of).count());
    };
    const double error_ppm = ppm(first.error + last.error) + settings_.holdover_drift_ppm;
    if (error_ppm >= rate_error_ppm_) continue;
    rate_ppm_ = ppm(last.offset - first.offset);
    rate_error_ppm_ = error_ppm;
  }
}

SourceReading Holdover::carried(const SourceReading& reading, Nanos to) const {
  const Nanos age = to - reading.as_of;
  const Nanos moved = std::chrono::round<Nanos>(age * (rate_ppm_ * 1e-6));
  // After a step, the offset has stayed put.
  const Nanos doubted = may_step_unseen() ? moved / 2 : 0ns;
  return {to, reading.offset + moved - doubted,
          reading.error + std::chrono::abs(doubted) + drift_over(age, rate_error_ppm_)};
}

std::optional<batch::Anchor> Holdover::anchor(Nanos start, Nanos end) const {
  if (readings_.empty() || !distrust_.empty() || start < distrusted_until_) return std::nullopt;
  const auto distance = [&](const SourceReading& reading) { return std::chrono::abs(reading.as_of - start); };
  const SourceReading& nearest = *std::ranges::min_element(readings_, {}, distance);
  const SourceReading first = carried(nearest, start);
  const SourceReading last = carried(nearest, end);
  Nanos error = std::max(first.error, last.error);
  if (may_step_unseen()) {
    // The slot may lie on either side of a step, so the readings on both sides of it count.
    const auto after_start = std::ranges::upper_bound(readings_, start, {}, &SourceReading::as_of);
    for (auto other = after_start - (after_start != readings_.begin() ? 1 : 0); other != readings_.end(); ++other) {
      for (const SourceReading& own : {first, last}) {
        const SourceReading theirs = carried(*other, own.as_of);
        error = std::max(error, std::chrono::abs(theirs.offset - own.offset) + theirs.error);
      }
      if (other->as_of >= end) break;
    }
  }
  return batch::Anchor{first.offset, last.offset, error,
                       distance(nearest) <= fresh_for ? batch::Basis::anchor : batch::Basis::holdover};
}

}  // namespace sojourn::probe
