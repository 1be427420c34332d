// Catches a tap that lacks whole flows: a capture filter leaves out a protocol, port or subnet, a mirror has one link
// of a bundle, or it samples so thinly that most flows never show. What it lacks on the way out reaches the next tap.
#pragma once

#include "match/fate/loss/packet_balance.h"
#include "match/notices/review.h"

namespace sojourn::match {

/// When a stage's probes saw each trait on the lane, in either direction.
class SeenTraits {
 public:
  /// Reads every record of the route's `stage`.
  SeenTraits(const Window& window, Stage stage);

  /// Whether they saw it both before `from` and after `to`.
  [[nodiscard]] bool around(batch::Trait trait, Time from, Time to) const;

 private:
  struct Span {
    Time first = INT64_MAX;
    Time last = INT64_MIN;

    void include(Span other) { *this = {std::min(first, other.first), std::max(last, other.last)}; }
  };

  boost::unordered_flat_map<batch::Trait, Span> seen_;
};

/// Other lanes are told only of the few traits that account for most strangers.
enum class Audience : uint8_t { this_lane, other_lanes };

/// What the first stage of `stretch` is seen to lack. It only seems to if the strangers may be a scan, or have passed
/// it in a tunnel.
[[nodiscard]] std::vector<TapDoubt> lacked_flows(const Window& window, const Stretch& stretch,
                                                 const PacketBalance& balance, Audience audience);

}  // namespace sojourn::match
