// Keeps one collector's wrong clock from mattering: where most of the cluster proves it wrong, theirs is used. Probes
// with no clock source take their time from collectors, and would otherwise have to distrust it.
//
// An offset here is a machine's Unix time less this machine's steady clock.
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"

namespace sojourn::cluster {

/// Bounds a peer's offset. A late loop or a slow link can only widen what one beat says, so the best beats are kept.
struct PeerClock {
  Nanos least = Nanos::min();
  Nanos most = Nanos::max();
  Nanos noted_at{};

  /// The peer read `wall` at some moment from `after` until `now`.
  void note(Nanos wall, Nanos after, Nanos now);
};

class ClockVote {
 public:
  /// `peers` are those in reach, and `absent` counts the other members. This machine has one vote beside them.
  void hold(std::vector<PeerClock> peers, size_t absent, Nanos steady_now, Nanos wall_now);

  /// Most members have borne out the time, or all have been heard, or they have been awaited for long enough.
  [[nodiscard]] bool is_settled() const { return is_settled_; }
  [[nodiscard]] Nanos agreed_time(Nanos steady_now, Nanos wall_now) const;
  /// Whether most members have borne out the agreed time, and it has neither stepped nor lost their backing since.
  [[nodiscard]] bool confirms(Nanos steady_now, Nanos wall_now) const;

 private:
  void count(std::vector<PeerClock> peers);
  void confirm(const std::vector<PeerClock>& heard, size_t members, Nanos offset, Nanos own_offset);

  std::optional<Nanos> first_held_at_;
  bool is_settled_ = false;
  std::optional<Nanos> confirmed_;
  // An offset outside these is outvoted.
  Nanos least_ = Nanos::min();
  Nanos most_ = Nanos::max();
  Nanos in_place_of_fast_{};
};

}  // namespace sojourn::cluster
