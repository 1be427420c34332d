#include "probe/seal/collector_time.h"

namespace sojourn::probe {
namespace {

/// An estimate that no round trip has supported for this long gives way, and a dissent this old is forgotten.
constexpr Nanos memory = 5s;
/// A slower round trip was probably held up by an outage. A place on the axis is for good, so a better one is awaited.
constexpr Nanos slow_half_trip = 400ms;
/// A time that has drifted this far from the last confirmed one is another.
constexpr Nanos most_unconfirmed_drift = 50ms;

}  // namespace

Offset CollectorTime::aged(const Measured& measured, Nanos steady) const {
  return {measured.offset.offset, measured.offset.error + drift_over(steady - measured.at, drift_ppm_)};
}

void CollectorTime::add(const RoundTrip& round_trip) {
  const Nanos half = (round_trip.received_steady - round_trip.sent_steady) / 2;
  if (half < 0ns || round_trip.collector_wall < 0ns || round_trip.collector_wall > start_of(latest_slot) / 10 * 9)
    return;
  const Measured measured{{round_trip.collector_wall - round_trip.sent_steady - half, half + 1us},
                          round_trip.received_steady};
  const bool slow = half > slow_half_trip;
  first_slow_at_ = slow ? std::optional(first_slow_at_.value_or(measured.at)) : std::nullopt;
  if (slow && measured.at - *first_slow_at_ < memory) return;
  if (round_trip.is_confirmed) confirmed_ = measured.offset;
  if (dissent_ && measured.at - dissent_->at > memory) dissent_.reset();
  const Offset known = best_ ? aged(*best_, measured.at) : measured.offset;
  const bool agrees = std::chrono::abs(known.offset - measured.offset.offset) <= known.error + measured.offset.error;
  if (!agrees && measured.at - last_agreed_ < memory) {
    dissent_ = measured;
    return;
  }
  if (!agrees || !best_) first_agreed_ = measured.at;
  last_agreed_ = measured.at;
  if (!agrees || measured.offset.error <= known.error) best_ = measured;
  if (agrees || !slow) return;
  // A held-up trip's truth lies near one end. Its middle could be seconds off, and a step back on the axis skips
  // frames.
  const auto [middle, error] = measured.offset;
  const Nanos nearest = std::clamp(known.offset, middle - error, middle + error);
  best_->offset = {nearest, error + std::chrono::abs(nearest - middle)};
}

bool CollectorTime::is_fresh(Nanos steady) const { return best_ && !dissent_ && steady - last_agreed_ < memory / 2; }
bool CollectorTime::is_lasting() const { return best_ && !dissent_ && last_agreed_ - first_agreed_ >= memory; }

bool CollectorTime::is_unconfirmed() const {
  if (!best_) return false;
  return !confirmed_ || std::chrono::abs(best_->offset.offset - confirmed_->offset) >
                            best_->offset.error + confirmed_->error + most_unconfirmed_drift;
}

std::optional<Offset> CollectorTime::from_steady(Nanos steady) const {
  if (!best_) return std::nullopt;
  Offset known = aged(*best_, steady);
  if (dissent_) {
    const Offset other = aged(*dissent_, steady);
    known.error = std::max(known.error, std::chrono::abs(other.offset - known.offset) + other.error);
  }
  return known;
}

}  // namespace sojourn::probe
