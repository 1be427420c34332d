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
  /// The hand-offs that the receiver has left with no join or prune heard: another hand-off had gone
  /// on getting the sender when this packet left, and no circuit on their way is seen to lose it. None is among
  /// entries().
  [[nodiscard]] NodeSet deserted_entries(FlowId flow, Passed passed);

  /// Those at which a leave applies to the packet, or which joined only after it left.
  [[nodiscard]] NodeSet pruned_entries(FlowId flow, Passed passed);

  /// The hand-offs on some chain from the source to one of `entries`, by the network file. Empty if the packet left
  /// only for other receivers, and all if nothing fits.
  [[nodiscard]] NodeSet way(FlowId flow, NodeSet entries, Passed passed);

  /// As feeders_of() and sole_ends_of().
  [[nodiscard]] NodeSet feeders(NodeSet entries);
  [[nodiscard]] NodeSet feeders(FlowId flow, NodeSet entries);
  [[nodiscard]] NodeSet sole_ends(Node exit);
  /// The hand-offs by which a hub takes the group, or all if its signs do not say.
  [[nodiscard]] NodeSet entries_of_hub(FlowId flow, NodeSet hub, Time sent);
  /// Those by which it sends the group on, or did until it stopped with no leave.
  [[nodiscard]] NodeSet exits_of_hub(FlowId flow, NodeSet hub, Time sent);
  /// False if it may have other entries and exits than those, or none.
  [[nodiscard]] bool has_signs(FlowId flow, NodeSet hub);
  /// False if the group comes to those entries with a higher hop limit than it can have had from that hub, whose
  /// routers take `fall` from it. Taps remember hop limits through an outage.
  [[nodiscard]] bool has_hops_for(FlowId flow, NodeSet hub, NodeSet entries, int fall);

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
    std::map<Node, Signs> joins_for_all;  ///< Those that are about any source.
    NodeSet took = 0;                     ///< Those that ever wanted it.
    NodeSet listed_late = 0;              ///< Their signs from before the second may be lacking.
    NodeSet absent = 0;                   ///< They list none.
    bool is_hub = false;
    bool is_sure = false;          ///< The signs are of this source, and none was left out.
    bool goes_on = false;          ///< The group arrived after the second.
    std::optional<Choice> steady;  ///< If it holds all through the second.
  };

  [[nodiscard]] Choice choose(const Takers& takers, Time sent) const;
  const Takers& takers_among(FlowId flow, NodeSet taps);
  const Takers& receivers_takers(FlowId flow, bool is_missing);
  /// What the receiver's hand-offs say, less those that take the group only from the site's other senders.
  Choice senders_choice(FlowId flow, Passed passed);
  /// The same, less the deserted ones.
  Choice receivers_choice(FlowId flow, Passed passed);
  /// The signs of the flow's sender among a tap's channels, and those of its refusal.
  const std::pair<std::optional<Signs>, Signs>& senders_signs(FlowId flow, Node tap);
  bool is_cut_off(FlowId flow, Node entry, Time stopped, NodeSet went);
  size_t flows_of_its_group(FlowId flow);
  NodeSet chains_to(FlowId flow, NodeSet entries);
  bool is_for_others(FlowId flow, NodeSet left, NodeSet way);

  const Route* route_;
  Window* window_;
  std::map<std::pair<Address, NodeSet>, Takers> takers_;
  std::map<Address, NodeSet> standbys_;
  // By group, host and tap.
  std::map<std::tuple<Address, Address, Node>, std::pair<std::optional<Signs>, Signs>> senders_;
  std::map<Node, NodeSet> feeders_;
  std::map<std::pair<Address, Node>, NodeSet> declared_feeders_;
  std::map<Node, NodeSet> sole_ends_;
  std::optional<std::map<Address, std::set<FlowId>>> flows_;         // By group.
  std::optional<std::map<FlowId, std::set<NodeSet>>> proven_exits_;  // Those of each packet that arrived.
};

}  // namespace sojourn::match
