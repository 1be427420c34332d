// How far apart a lane's clocks can be during one second (docs/clocks.md). A pure function of its input.
//
// Halving the round trip would assume that a path is symmetric, and no traffic can show that it is. So each clock is an
// interval. An anchor limits it from both sides, and a packet from one side only, since it cannot arrive before it
// left. The limits are chained through the lane's probes, and claims that contradict them are dropped and named.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/clock_suspects.h"
#include "clock/timeline.h"

namespace sojourn::clock {

inline constexpr Nanos degraded_above = 200us;

/// Holds for every delay that the pair's stopwatch gives. Rounding is included.
struct PairBound {
  std::optional<Nanos> delay_error;  ///< Unset if no bound is finite.
  Nanos variation_error{};
  Basis basis = Basis::traffic;
  std::string blame;  ///< If degraded: the probe or hop at fault, and what would mend it.
  ClockSuspects suspects = ClockSuspects::unrecorded;
};

/// Whether some hop within a site takes longer than a LAN does for all of its crossings, and none runs the other way. A
/// source that is wrong looks like that. The solver then asks all the hop samples, so give it as many slots as there
/// are.
[[nodiscard]] bool has_unanswered_slow_hop(std::span<const Timeline> timelines, std::span<const Crossing> crossings);

/// Pairs are worked out when first asked for, so one thread at a time may use a solution.
class Solution {
 public:
  /// `network` and `timelines`, which are of `second`, must outlive the solution. The order of `crossings` makes no
  /// difference, and any subset is sound: what matters is each pair's fastest few in every slot, in both directions,
  /// and those of the second that left first, arrived last and took longest. Crossings within a site are also drawn
  /// from the headers' hop samples.
  Solution(const config::Network& network, Second second, std::span<const Timeline> timelines,
           std::span<const Crossing> crossings);
  Solution(Solution&&) noexcept;
  Solution& operator=(Solution&&) noexcept;
  ~Solution();

  /// Every probe stands alone and nothing contradicted them, so slower crossings would have changed nothing.
  [[nodiscard]] bool anchors_sufficed() const;

  [[nodiscard]] const PairBound& bound(Node from, Node to) const;
  /// For packets that left `from` in the second. Keep it outside a loop over packets.
  [[nodiscard]] const Stopwatch& stopwatch(Node from, Node to) const;

  [[nodiscard]] std::optional<int32_t> delay_us(const Crossing& crossing) const {
    return stopwatch(crossing.from, crossing.to).delay_us(crossing.sent, crossing.received);
  }

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::clock
