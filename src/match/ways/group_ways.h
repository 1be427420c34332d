// Which branch of a multicast group's tree is one receiver's (docs/routes.md#a-receivers-way).
//
// The source and the hubs make copies for other receivers too. The packets that arrive cannot show which are this
// one's, since in an outage there are none. So the way is worked out backwards, along the network file's circuits and
// carriers, from the hand-offs that remember taking the group.
#pragma once

#include <map>
#include <set>

#include "match/input/window.h"
#include "match/ways/chains.h"
#include "match/ways/signs.h"

namespace sojourn::match {

/// The hand-offs that saw one packet come to their site, and those that saw it go.
struct Passed {
  NodeSet came = 0;
  NodeSet went = 0;
  Time sent = 0;  ///< When it left its source.
};

class GroupWays {
 public:
  /// The verdict on `window` waits for each tap whose signs are read.
  GroupWays(const Route& route, Window& window) : route_(&route), window_(&window) {}

  /// The destination's hand-offs at which the packet arrived or was due.
  [[nodiscard]] NodeSet entries(FlowId flow, Passed passed);
  /// The others at which it may have been due, since they had just joined or were about to leave.
  [[nodiscard]] NodeSet doubtful_entries(FlowId flow, Passed passed);

  /// Those at which a leave applies to the packet.
  [[nodiscard]] NodeSet pruned_entries(FlowId flow, Passed passed);

  /// The hand-offs on some chain from the source to one of `entries`. The packet's own sightings narrow the chains, and
  /// so do the hubs' signs if it `reads_hubs`. Empty if it left only for other receivers, and all if nothing fits.
  [[nodiscard]] NodeSet way(FlowId flow, NodeSet entries, Passed passed, bool reads_hubs);

  /// For a missing packet: the last sightings from which it could still have reached the destination.
  [[nodiscard]] Passed dead_ends(FlowId flow, Passed passed);

 private:
  /// The hand-offs by which a site takes a group at one time.
  struct Choice {
    NodeSet due = 0;
    NodeSet doubtful = 0;
    NodeSet likeliest = 0;  ///< The first of those two that has any, or else those that will take it or last did.

    bool operator==(const Choice&) const = default;
  };

  /// What a site's hand-offs say of a group in the window.
  struct Takers {
    std::map<Node, Signs> signs;
    NodeSet took = 0;         ///< Those that ever wanted it.
    NodeSet listed_late = 0;  ///< Their signs from before the second may be lacking.
    bool is_hub = false;
    bool is_sure = false;          ///< The signs are of this source, and none was left out.
    bool goes_on = false;          ///< The group arrived after the second.
    std::optional<Choice> steady;  ///< If it holds all through the second.
  };

  [[nodiscard]] Choice choose(const Takers& takers, Time sent) const;
  const Takers& takers_among(FlowId flow, NodeSet taps);
  const Takers& receivers_takers(FlowId flow, bool is_missing);
  NodeSet entries_of_hub(FlowId flow, NodeSet hub, Time sent);
  /// The hand-offs by which a hub sends the group on, or did until it stopped with no leave.
  NodeSet exits_of_hub(FlowId flow, NodeSet hub, Time sent);
  NodeSet chains_to(FlowId flow, NodeSet entries, Passed passed, bool reads_hubs);
  Passed dead_ends_before(FlowId flow, NodeSet entries, Passed passed);
  bool is_for_others(FlowId flow, NodeSet left, NodeSet way);

  const Route* route_;
  Window* window_;
  std::map<std::pair<Address, NodeSet>, Takers> takers_;
  std::map<Node, NodeSet> feeders_;
  std::map<Node, NodeSet> sole_ends_;
  std::optional<std::map<FlowId, std::set<NodeSet>>> proven_exits_;  // Those of each packet that arrived.
};

}  // namespace sojourn::match
