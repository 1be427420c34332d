// What the probes on the way counted of all packets, sampled or not. On a thin path that is all that places an outage.
#pragma once

#include "match/legs/itinerary.h"
#include "match/legs/wan_outcome.h"

namespace sojourn::match {

class PassingCounts {
 public:
  PassingCounts(const Route& route, const Window& window, const Itinerary& itinerary);

  /// In the second. Unset if they were not counted, or steps of the other segment begin at the probe.
  [[nodiscard]] std::optional<batch::Traffic> traffic_at(Node node, Segment segment) const;
  /// Gives what `wan` found beyond its samples to the steps of `segment` that it is true of.
  [[nodiscard]] UnsampledByNode place(const WanOutcome& wan, Segment segment) const;
  /// Where the steps of `segment` may have begun for any packets of the second.
  [[nodiscard]] NodeSet entrances_in_use(Segment segment) const;

 private:
  [[nodiscard]] NodeSet entrances(Role role, uint64_t packets_sent) const;
  [[nodiscard]] NodeSet recent_exits() const;
  [[nodiscard]] NodeSet ahead_of(Node source, NodeSet going) const;
  [[nodiscard]] bool leads_to_any_packet(Node exit) const;
  [[nodiscard]] bool may_begin(Segment segment, Node node) const;

  const Route& route_;
  const Window& window_;
  const Itinerary& itinerary_;
  ByNode<batch::Traffic> traffic_;
  ByNode<uint8_t> hops_;
  NodeSet carrying_ = 0;        // In the second.
  NodeSet carrying_later_ = 0;  // In the rest of the window.
  NodeSet uncounted_ = 0;
};

}  // namespace sojourn::match
