// What packets from one clock to another say about the two at any instant.
#pragma once

#include <cmath>

#include "clock/timeline.h"

namespace sojourn::clock {

/// When the first clock read `sent`, the second read no more than `received`.
struct Limit {
  Us sent = 0;
  Us received = 0;

  [[nodiscard]] Us lead() const { return received - sent; }
};

inline Us least_lead(std::span<const Limit> limits) {
  Us least = unbounded;
  for (const Limit& limit : limits) least = std::min(least, limit.lead());
  return least;
}

/// How two clocks can move against each other, as fractions.
struct Freedom {
  double drift = 0;   ///< Their rates differ by no more than this.
  double wander = 0;  ///< Within a window, that difference stays this close to some constant.
  double slew = 0;    ///< For a while, a daemon may add this much to it unseen.
};

/// ntpd's and the kernel's rate, which passes for drift.
inline constexpr double quiet_slew = 500e-6;
/// The most that chrony can be set to.
inline constexpr double fastest_slew = 0.1;

enum class Pace : uint8_t { steady, may_slew };

/// Smaller shifts are left to the wander.
inline constexpr Us least_step = 20;

/// Away from a limit, the second clock's lead grows no faster than the drift. Between two limits it stays under their
/// chord, give or take the wander, which cancels a constant skew without estimating it. A slew bends the chord,
/// so where one may have passed unseen, only the two limits next to the instant count.
class Envelope {
 public:
  Envelope(std::vector<Limit> limits, Freedom freedom);

  /// The most that the second clock can read while the first reads `sent`, or `known` if that is less.
  [[nodiscard]] Us latest_received(Us sent, Pace pace, Us known = unbounded) const {
    return tighten<&Limit::sent>(sent, pace, sent, known);
  }
  /// The least that the first clock can read while the second reads `received`, or `known` if that is more.
  [[nodiscard]] Us earliest_sent(Us received, Pace pace, Us known) const {
    return -tighten<&Limit::received>(received, pace, -received, -known);
  }
  [[nodiscard]] const std::vector<Limit>& corners() const { return hull_; }
  /// Whether two neighbouring limits are so far apart that a quiet slew between them would count.
  [[nodiscard]] bool has_gap() const { return has_gap_; }

 private:
  /// The lesser of `known` and `base` plus the most lead. Each stage can only raise the lead, and costs more than the
  /// last.
  template <Us Limit::*Clock>
  [[nodiscard]] Us tighten(Us reading, Pace pace, Us base, Us known) const {
    if (base + least_lead_ >= known) return known;
    const Us steady = base + steady_lead<Clock>(reading);
    if (steady >= known) return known;
    if (pace == Pace::steady || nearby_.empty()) return steady;
    return std::clamp(base + (slewed_lead<Clock>(reading) - least_step), steady, known);
  }

  template <Us Limit::*Clock>
  [[nodiscard]] Us slewed_lead(Us reading) const {
    const auto next = std::ranges::upper_bound(nearby_, reading, {}, Clock);
    const auto from = [&](const Limit& limit) {
      return limit.lead() + (freedom_.drift + freedom_.slew) * std::abs(reading - limit.*Clock);
    };
    if (next == nearby_.begin()) return from(*next);
    const Limit& last = *(next - 1);
    if (next == nearby_.end()) return from(last);
    const Us since = reading - last.*Clock;
    const Us until = (*next).*Clock - reading;
    const Us gap = since + until;
    // A slew that is fast, or that the two show, may have come all at once, next to either.
    const bool is_sudden =
        freedom_.slew > quiet_slew || std::abs(next->lead() - last.lead()) > freedom_.drift * gap + 2 * least_step;
    const Us between =
        is_sudden ? std::max(last.lead(), next->lead()) : (last.lead() * until + next->lead() * since) / gap;
    // A quiet slew may have begun or ended under the chord.
    const Us bow = quiet_slew * since * until / gap;
    return std::min({from(last), from(*next), between + bow});
  }

  template <Us Limit::*Clock>
  [[nodiscard]] Us steady_lead(Us reading) const {
    Us lead = unbounded;
    for (size_t i = 0; i < hull_.size(); ++i) {
      const Us since = reading - hull_[i].*Clock;
      lead = std::min(lead, hull_[i].lead() + freedom_.drift * std::abs(since));
      if (since <= 0 || i + 1 == hull_.size()) continue;
      const Us until = hull_[i + 1].*Clock - reading;
      if (until <= 0) continue;
      const Us chord = hull_[i].lead() * until + hull_[i + 1].lead() * since + 2 * freedom_.wander * since * until;
      lead = std::min(lead, chord / (since + until));
    }
    return lead;
  }

  std::vector<Limit> hull_;    ///< The lower convex hull of lead over time.
  std::vector<Limit> nearby_;  ///< If a clock may slew: each limit that is the tightest at its own instant.
  Freedom freedom_;
  Us least_lead_ = unbounded;  ///< At any instant, less a hair for the rounding of chords.
  bool has_gap_ = false;
};

/// A wrong clock moves every packet. A few limits far below all the others come from records that were wrongly paired.
void drop_strays(std::vector<Limit>& limits);

/// For stamps that may now and then be very late: limits that each hold if any one of several does.
[[nodiscard]] std::vector<Limit> outvote_late_stamps(std::vector<Limit> limits, double drift);

}  // namespace sojourn::clock
