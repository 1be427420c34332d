// What rules a way of a multicast packet out, besides its own sightings (docs/routes.md#a-receivers-way).
//
// A missing packet does not show where it was going, so the taps' memories of joins and arrivals must. But a tree can
// move with no sign. So each sign counts only where a move would have left one, and the window's other packets may add
// ways but take none away from a hub.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "match/legs/journey.h"
#include "match/ways/group_ways.h"

namespace sojourn::match {

class TreeSigns {
 public:
  /// `hubs_blind` is read only later.
  TreeSigns(const Route& route, Window& window, GroupWays& ways, const Spells& hubs_blind)
      : route_(route), window_(window), ways_(ways), hubs_blind_(hubs_blind) {}

  /// The receiver's hand-offs at which a missing packet may have been due. `unsure` are those that may have missed it.
  [[nodiscard]] NodeSet entries_due(FlowId flow, Passed passed, NodeSet unsure);
  /// Those by which a hub that never saw it may have been taking the group. Empty if the hub is not on its tree.
  [[nodiscard]] NodeSet entrances_due(FlowId flow, NodeSet hub, Passed passed);
  /// Whether one of the receiver's hand-offs had joined the group by then.
  [[nodiscard]] bool has_joined(FlowId flow, Node entry, Time sent);
  /// False if the hub is known not to have been sending the group out by this hand-off.
  [[nodiscard]] bool may_leave_by(FlowId flow, Node exit, Time sent);
  /// The hubs' taps that saw some packet of the flow cross their site, on this side. One may have missed another,
  /// unawares.
  [[nodiscard]] NodeSet usual_taps(FlowId flow, Role role);
  /// Whether one of those packets left by the sighting's tap with its hop limit.
  [[nodiscard]] bool looks_like_a_going(FlowId flow, const Visit& visit);
  /// Whether a hub saw another packet of the flow only like that, and so may miss both sides of one.
  [[nodiscard]] bool seems_to_leak(FlowId flow, NodeSet hub);
  /// Whether more of the flow's packets came to that tap, and were not seen to leave its hub, than a leak explains.
  [[nodiscard]] bool usually_ends_at(FlowId flow, Node tap);
  /// Whether some packet of the flow arrived that no site in its receiver's `fed_by` was seen to send.
  [[nodiscard]] bool belies_fed_by(FlowId flow);
  /// Whether the file leaves the copy that was seen there no other receiver than the route's destination.
  [[nodiscard]] bool is_its_own(FlowId flow, Node tap, Role role);

 private:
  struct Crossings {
    using Side = std::pair<Node, uint8_t>;  // A tap and a hop limit.

    std::array<NodeSet, 2> taps{};  // By role.
    boost::container::flat_set<Side> goings;
    boost::container::flat_map<Side, ptrdiff_t> lone;  // How many packets the hub saw with no other hop limit.
  };
  struct Arrivals {
    std::map<Time, NodeSet> entries;  // By when each packet left.
    bool belie_fed_by = false;
  };

  [[nodiscard]] const Crossings& crossings_of(FlowId flow);
  [[nodiscard]] const Arrivals& arrivals_of(FlowId flow);
  void note_crossing(const Group& group, Crossings& crossings) const;
  void note_arrival(const Group& group, Node entry);
  [[nodiscard]] bool would_show_a_move(FlowId flow, NodeSet taps);
  [[nodiscard]] bool has_had_its_sender(FlowId flow, Time sent);
  [[nodiscard]] NodeSet sent_towards(NodeSet entries, Passed passed);
  [[nodiscard]] config::SiteId source() const { return route_.taps[first_of(route_.departures())].probe->site; }

  const Route& route_;
  Window& window_;
  GroupWays& ways_;
  const Spells& hubs_blind_;
  // Each of these is filled once it is asked for.
  std::optional<std::map<FlowId, Arrivals>> arrivals_;
  std::optional<std::map<FlowId, Crossings>> crossings_;
  std::map<std::pair<Address, Node>, Signs> entries_signs_;
  std::map<std::pair<Address, NodeSet>, bool> show_moves_;
  std::map<std::pair<Address, Address>, Time> first_signs_;  // By group and sender.
  std::map<std::tuple<Address, Node, Role>, bool> own_copies_;
};

}  // namespace sojourn::match
