// A trace of what a hub sent may be that of another site's packet, which the hub's NAT moved to the hub's own lane. Or
// a host at the hub may have sent the same data. What the hub's taps saw of the packet tells the two apart
// (journal/bugs/gleaner-1.md).
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/earlier_likes.h"
#include "match/fate/spells.h"

namespace sojourn::match {

class HubSightings {
 public:
  /// Requires the probes on the way, so only a verdict that has found such a trace should make one.
  explicit HubSightings(Window& window);

  /// For a packet of the route's track. False if it reached no hub, or the hub is seen to send its data separately.
  /// `has_another_id` says that the trace is of a datagram with another IP ID, which few NATs give.
  [[nodiscard]] bool may_have_moved(const Group& group, const Sighting& sent, bool has_another_id) const;
  /// The same for one whose trace would have been shed. False if it reached no hub, or left under its own name.
  [[nodiscard]] bool may_have_moved_untraced(const Group& group, const Sighting& sent) const;
  /// Its last sighting, if it came to a hub and no tap saw it leave. Otherwise null.
  [[nodiscard]] const Sighting* end_of_the_way(const Group& group) const;

 private:
  [[nodiscard]] bool came_and_went(const Group& passing) const;
  /// The trace of its like, if it left a hub under its own name and the hub sent that as well.
  [[nodiscard]] StageTraces::Found like_beside(const Group& passing) const;
  /// Where a trace cannot be that of a twin which the hub moved before or after the others went.
  [[nodiscard]] SlotRange slots_of_likes(const Group& passing) const;
  [[nodiscard]] bool would_have_seen_it_come(const Group& group, const Sighting& sent) const;
  /// Whether the hubs saw nothing that left in that slot, and some of it left no trace either.
  [[nodiscard]] bool is_cut_off_in(Slot slot) const;
  [[nodiscard]] bool is_traced_twice(uint64_t digest) const;
  /// Whether two of a hub's addresses sent some packet of the flow that did not arrive.
  [[nodiscard]] bool has_a_second_like(FlowId flow) const;
  /// Null if no hub saw it under its own name.
  [[nodiscard]] const Group* passing_of(const Group& group) const;
  /// The last of the hubs' strangers with its core, if that came after it left.
  [[nodiscard]] const Group* stranger_like(const Group& group, const Sighting& sent) const;

  const Window& window_;
  const Track& through_;
  std::optional<StageTraces> traces_;  // Unset while a hub's batches are awaited.
  std::vector<std::pair<Node, StageTraces>> traces_by_tap_;
  mutable EarlierLikes earlier_likes_;
  Spells blind_;
  Shedding rates_;
  std::vector<Slot> cut_off_;
  bool sees_both_sides_ = false;
  boost::unordered_flat_map<uint32_t, boost::container::small_vector<const Group*, 1>> by_core_;
  struct Likes {
    size_t all = 0;
    size_t whole = 0;  // With the same IP ID too.
  };
  boost::unordered_flat_map<FlowKey, Likes> sent_twice_;  // How many of each flow's packets went beside their like.
  mutable std::optional<boost::unordered_flat_set<FlowId>> with_second_likes_;
  boost::unordered_flat_set<FlowKey> moved_;  // The flows with a packet that came, and left only as a trace.
};

}  // namespace sojourn::match
