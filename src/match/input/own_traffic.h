// Probes leave out the traffic of collectors, and hear of a change of collectors at different times. Meanwhile one may
// keep packets of such a flow that another never would, which is neither loss nor a leak. The same holds between
// probes at different levels, for the flows that may hold ICMP errors (packet/fingerprint.h).
#pragma once

#include "batch/own_traffic.h"
#include "match/input/window.h"

namespace sojourn::match {

class DisputedOwnTraffic {
 public:
  /// Compares two sets of probes, each in slots that the verdict requires. It reads them only once asked.
  DisputedOwnTraffic(const Route& route, NodeSet near, SlotRange sent_in, NodeSet far, SlotRange seen_in)
      : route_(route), ends_{{{near, sent_in}, {far, seen_in}}} {}
  /// Compares two stages of either track.
  DisputedOwnTraffic(const Window& window, const Track& track, Stage from, SlotRange sent_in, Stage to,
                     SlotRange seen_in)
      : DisputedOwnTraffic(window.route, window.route.stages[window.stage_of(track, from)], sent_in,
                           window.route.stages[window.stage_of(track, to)], seen_in) {}
  /// Compares the segment's two.
  explicit DisputedOwnTraffic(const Window& window)
      : DisputedOwnTraffic(window, *window.route.track, window.from, window.slots, window.to, window.slots) {}

  [[nodiscard]] bool any() const { return dispute().mark != 0 || dispute().levels_differ; }
  /// Whether some of their probes may have left a packet of this flow out, and others not.
  [[nodiscard]] bool has(const FlowKey& flow) const {
    return batch::may_be_own_traffic(dispute().mark, flow) || may_be_hashed_unlike(flow);
  }
  /// The same, for their levels alone.
  [[nodiscard]] bool may_be_hashed_unlike(const FlowKey& flow) const;

 private:
  struct Dispute {
    batch::OwnTrafficMark mark = 0;  ///< All the batches' marks in one, or 0 if they are the same.
    bool levels_differ = false;
  };

  [[nodiscard]] const Dispute& dispute() const;

  const Route& route_;
  std::array<std::pair<NodeSet, SlotRange>, 2> ends_;
  mutable std::optional<Dispute> dispute_;
};

}  // namespace sojourn::match
