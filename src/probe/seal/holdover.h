// A clock source's readings, carried to any instant.
#pragma once

#include <deque>
#include <string>

#include "batch/batch.h"
#include "probe/seal/clock_readings.h"

namespace sojourn::probe {

/// Carries the nearest reading along at the measured rate, with an error that grows. A reading that misses where the
/// earlier ones lead shows that they or it were wrong, so the source then gives no anchor until it has agreed with
/// itself for a minute.
class Holdover {
 public:
  /// The clock that the readings describe.
  enum class Of : uint8_t { crystal, system_clock };

  explicit Holdover(config::ClockSettings settings, Of clock = Of::crystal)
      : settings_(std::move(settings)), clock_(clock) {}

  /// Forgets the readings if the settings differ, since their errors were worked out under the old ones.
  void reconfigure(const config::ClockSettings& settings);
  [[nodiscard]] const config::ClockSettings& settings() const { return settings_; }
  /// If the reading shows a jump, returns the time of the reading that it was held against.
  std::optional<Nanos> add(SourceReading reading);
  void note_failure(const Error& error) { failure_ = error.message; }
  /// For when the clock that the readings describe has restarted.
  void forget();

  [[nodiscard]] std::optional<batch::Anchor> anchor(Nanos start, Nanos end) const;
  /// What `reading` says of another time, at the rate measured so far.
  [[nodiscard]] SourceReading carried(const SourceReading& reading, Nanos to) const;
  /// Why the source is not trusted, or empty.
  [[nodiscard]] const std::string& problem() const { return failure_.empty() ? distrust_ : failure_; }

 private:
  /// A file's lines may be so far apart that a step between two looks like a rate.
  [[nodiscard]] bool may_step_unseen() const {
    return clock_ == Of::system_clock && settings_.source == config::ClockSource::file;
  }
  void measure_rate();

  config::ClockSettings settings_;
  Of clock_;
  std::deque<SourceReading> readings_;
  double rate_ppm_ = 0;
  double rate_error_ppm_ = settings_.max_drift_ppm;
  Nanos distrusted_until_ = Nanos::min();
  std::string distrust_;
  std::string failure_;
};

}  // namespace sojourn::probe
