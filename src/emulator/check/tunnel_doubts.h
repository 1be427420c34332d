// When the captures leave room for a missing packet to have arrived in an encrypted tunnel. Nothing pairs a tunnel's
// frames with packets, so that is so whenever one reached the far stage in time (docs/checker.md).
#pragma once

#include "emulator/emulation.h"

namespace sojourn::emulator {

/// For one route. Stages are those of its two ends, and times are those at which the frames pass `far_stage`.
class TunnelDoubts {
 public:
  /// Both must outlive this.
  TunnelDoubts(const Emulation& emulation, const Route& route) : emulation_(emulation), route_(route) {}

  /// Whether a tunnel to an address of no site passes that stage, whatever the network file says of such tunnels.
  /// One that came in by the site's hand-offs cannot have taken a packet since, and counts only if `may_be_joined`.
  [[nodiscard]] bool has_unlisted(int far_stage, bool may_be_joined, double from_s, double until_s) const;
  /// Whether a tunnel between the two sites' own addresses begins between the stages, and no outage stops its frames.
  [[nodiscard]] bool has_own(int near_stage, int far_stage, double from_s, double until_s) const;
  /// Whether one that begins before `near_stage` has ended by `from_s`, and its slow frames may still be arriving.
  /// Counts cannot tell those from the frames of one that begins between the stages.
  [[nodiscard]] bool has_stragglers(int near_stage, double from_s, double until_s) const;
  /// Whether the network file names the circuit of this hand-off, and gives it just one other end.
  [[nodiscard]] bool is_on_a_two_ended_circuit(const Tap& tap) const;

 private:
  [[nodiscard]] bool has_vpn_frame(double from_s, double until_s) const;
  [[nodiscard]] bool sends_frames(const PathRule& rule, double from_s, double until_s) const;
  [[nodiscard]] double earliest_departure_s(double arrival_s) const;

  const Emulation& emulation_;
  const Route& route_;
};

}  // namespace sojourn::emulator
