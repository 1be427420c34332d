// Gives a segment's packets their delays, through the clock solver.
#pragma once

#include "clock/solver.h"
#include "match/fate/packet.h"

namespace sojourn::match {

class Timing {
 public:
  /// Sets the delay of each packet that can be timed, and decides the borderline ones. Where the segment's own probes
  /// have no good anchors, their sites' other probes are required too.
  Timing(Window& window, std::span<Packet> packets);

  /// For two probes between which a packet was timed.
  [[nodiscard]] const clock::PairBound& bound(Node from, Node to) const;

 private:
  void include(const Window& window, NodeSet nodes);
  [[nodiscard]] clock::Crossing crossing(const Sighting& sent, const Sighting& arrival) const;
  void decide_borderline(const Window& window, std::span<Packet> packets) const;

  NodeSet included_ = 0;
  std::array<clock::Node, node_count> places_{};
  std::vector<clock::ProbeClock> clocks_;
  std::optional<clock::Solution> solution_;
};

}  // namespace sojourn::match
