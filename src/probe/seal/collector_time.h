// The collectors' time of day, as seen from the probe.
#pragma once

#include "probe/seal/clock_readings.h"

namespace sojourn::probe {

/// Add `offset` to one clock to get another, give or take `error`.
struct Offset {
  Nanos offset{};
  Nanos error{};
};

/// Keeps the round trip that says most. While collectors disagree with each other, the error covers them all.
class CollectorTime {
 public:
  explicit CollectorTime(double drift_ppm) : drift_ppm_(drift_ppm) {}

  void add(const RoundTrip& round_trip);
  /// From the steady clock, when it reads `steady`. Unset until a collector has been heard.
  [[nodiscard]] std::optional<Offset> from_steady(Nanos steady) const;
  /// Whether they have just given their time, and no other lately.
  [[nodiscard]] bool is_fresh(Nanos steady) const;
  /// Whether they have given that time for so long that it is not one collector's passing mistake.
  [[nodiscard]] bool is_lasting() const;
  /// Whether it follows a time that most collectors have not borne out. Other probes may have another.
  [[nodiscard]] bool is_unconfirmed() const;

 private:
  struct Measured {
    Offset offset;
    Nanos at{};
  };

  [[nodiscard]] Offset aged(const Measured& measured, Nanos steady) const;

  double drift_ppm_;
  std::optional<Measured> best_;
  std::optional<Nanos> first_slow_at_;  // Of the latest round trips, if they were slow.
  Nanos first_agreed_{};
  Nanos last_agreed_{};
  std::optional<Measured> dissent_;
  std::optional<Offset> confirmed_;  // The last that was.
};

}  // namespace sojourn::probe
