// A group's packet that a receiver lacks is lost only if it was owed to that receiver. The network file says who should
// get a group, but not who has asked for it, nor whose a copy is when the source sends it on a carrier that reaches
// several. So loss needs a sign from the receiver's own taps: a join that covers the sender, or one of its packets.
#pragma once

#include <map>

#include "match/fate/packet.h"
#include "match/fate/spells.h"
#include "match/ways/group_ways.h"

namespace sojourn::match {

/// What the receiver's taps show of the senders that it takes. The verdict waits for each tap that this reads.
class Claims {
 public:
  explicit Claims(Window& window) : window_(window), route_(window.route), ways_(route_, window) {}

  /// Whether the receiver had asked for the flow by then, or had been getting it. `exits` are the source's hand-offs by
  /// which the packet left. With no `src`, the flow stands for all that the source's site sends to the group.
  [[nodiscard]] bool is_wanted(FlowId flow, Time sent, NodeSet exits);
  /// Whether a hub sent a missing packet into a circuit that leads to the receiver alone. If the path has such a
  /// circuit, the verdict waits for the hubs.
  [[nodiscard]] bool is_sent_on_by_a_hub(const Group& group);
  /// For a copy that is missing in `wan`: why it may have been another receiver's.
  [[nodiscard]] std::optional<Blindness> doubt_of(const Group& group, const Sighting& sent);

 private:
  /// What one tap remembers of a sender.
  struct Claim {
    Signs own;
    Signs of_any_sender;
    bool is_vague = false;         ///< `own` is of the sender's site or its group, since the tap lists no senders.
    bool may_be_unlisted = false;  ///< Its signs take turns, and the window does not have them all.
  };
  /// What the window's samples show of one.
  struct Deliveries {
    Time first_sent = INT64_MAX;
    Time first_delivered = INT64_MAX;  ///< When that one left.
    NodeSet entries = 0;
    NodeSet sole_exits = 0;  ///< Each was the only one by which some packet left that arrived.
  };
  using Sender = std::pair<Address, Address>;  // The group, and the host.

  [[nodiscard]] Sender sender_of(FlowId flow) const;
  const Claim& claim_at(Node tap, FlowId flow);
  Deliveries deliveries_of(FlowId flow);
  bool was_arriving(FlowId flow, Time sent);
  bool is_wanted_at(NodeSet taps, FlowId flow, Time sent);
  NodeSet takers_among(NodeSet taps, FlowId flow, bool may_be_vague);
  NodeSet forsaken_by(FlowId flow, Time sent);
  NodeSet leading_to(NodeSet entries, FlowId flow);
  bool has_a_rival(const Group& group, Node exit, NodeSet exits) const;
  const Spells& blindness();

  Window& window_;
  const Route& route_;
  GroupWays ways_;
  std::map<std::pair<Sender, Node>, Claim> claims_;
  std::optional<std::map<Sender, Deliveries>> deliveries_;
  std::optional<Spells> blind_;
  std::optional<NodeSet> hubs_own_exits_;
};

/// Makes unknown the missing packets of groups that nothing shows to have been owed, or that came as another site's.
void excuse_unowed_copies(Window& window, std::span<Packet> packets);

}  // namespace sojourn::match
