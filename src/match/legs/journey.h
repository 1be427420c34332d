// A packet's way from its source's hand-off to its destination's: where it came to each site, and where it left.
//
// A tap on the way cannot say whether a packet is coming or going, and the clocks of two taps in one site may be
// further apart than the packet takes between them. But each router lowers the hop limit, so that gives the order.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "match/fate/packet.h"
#include "match/fate/spells.h"
#include "match/input/affinity.h"
#include "match/legs/feeders.h"
#include "match/ways/chains.h"

namespace sojourn::match {

enum class Role : uint8_t { comes, goes };

/// That of the visits with which a segment's steps begin.
constexpr Role role_in(Segment segment) { return segment == Segment::leg ? Role::goes : Role::comes; }

/// One passing of a site's hand-offs.
struct Visit {
  const Sighting* seen = nullptr;  ///< The first of its copies.
  const Group* group = nullptr;
  uint32_t extra_copies = 0;
  uint8_t hop_limit = 0;        ///< Known only on the way.
  uint8_t later_fragments = 0;  ///< Likewise.
  Role role = Role::comes;
  bool is_guess = false;         ///< Nothing shows its role, or which of its sightings is the first in that role.
  bool has_either_role = false;  ///< Not even its probe's habit gives a guess.
  NodeSet nodes = 0;             ///< All that saw a copy.

  [[nodiscard]] Node node() const { return seen->node; }
  [[nodiscard]] Time at() const { return seen->at(); }
  void add_copy(const Visit& copy) {
    extra_copies += 1 + copy.extra_copies;
    nodes |= copy.nodes;
  }
};

/// In order. A whole one goes, comes, goes and so on, and ends by coming to the destination.
using Journey = boost::container::small_vector<Visit, 6>;

/// Those that have passed the fewest routers first, and then by time.
void sort_by_hops(Journey& on_the_way);

/// False if it has copies, and a step that ends before it begins: the sightings are then not all of one copy. With no
/// copies, that is for the clocks to explain.
[[nodiscard]] bool runs_forwards(const Journey& journey, Time slack);

/// Whether two of a site's probes saw it on the same side of the router, as they do copies over two carriers.
[[nodiscard]] bool passes_abreast(const Route& route, const Journey& on_the_way);

/// Whether a packet that left by one probe, and was next seen at the other, must have passed a site in between. If
/// their circuits differ and no site joins them, the network file is wrong instead.
[[nodiscard]] bool skips_a_site(const Route& route, Node from, Node to);

/// The way of a multicast packet that arrived.
struct ShownWay {
  NodeSet taken = 0;      ///< The hand-offs of the source and of hubs that saw its own copy.
  NodeSet seen = 0;       ///< With the hubs' that saw others leave.
  NodeSet reached = 0;    ///< With the hubs' that saw any.
  NodeSet own_exits = 0;  ///< Those by which its own copy left hubs. One tap may be its way in, and another's way out.
  NodeSet others_exits = 0;

  bool operator==(const ShownWay&) const = default;
};

/// A group and one of its senders, or Address() for all that a site has.
using Tree = std::pair<Address, Address>;

/// What the plain journeys of a window show of the route, by which the others are read.
class Customs {
 public:
  /// `blind` is of the probes on the way.
  explicit Customs(Spells blind = {}, Feeders feeders = Feeders())
      : blind_(std::move(blind)), feeders_(std::move(feeders)) {}

  /// Of a group's copies for any receiver, `others` saw one leave a hub, and `seers` saw one at all.
  void learn(const Route& route, FlowId flow, const Journey& journey, NodeSet others = 0, NodeSet seers = 0);
  void learn_role(FlowId flow, const Visit& visit);
  void add_leaky(NodeSet nodes) { leaky_ |= nodes; }

  [[nodiscard]] std::optional<Role> role_of(FlowId flow, const Visit& visit) const;
  /// That of all flows with its hop limit at its probe, or else the next.
  [[nodiscard]] std::optional<Role> usual_role_of(const Visit& visit) const;
  /// Unset if the probe has had both roles, or neither.
  [[nodiscard]] std::optional<Role> role_of(Node node) const;
  /// Whether a later packet of the flow went on from such a visit. Since an earlier one, its host may have moved.
  [[nodiscard]] bool goes_on(FlowId flow, const Visit& visit) const;
  /// For multicast: the ways of the last packet that left before that time and arrived, and of the next.
  [[nodiscard]] std::array<std::optional<ShownWay>, 2> ways_around(FlowId flow, Time time) const;
  /// Those two, or else the ways of its tree's other flows.
  [[nodiscard]] std::vector<ShownWay> ways_shown(const Tree& tree, FlowId flow, Time time) const;
  /// The hubs' taps that have seen the tree's copies for other receivers, as `seen` and `reached`.
  [[nodiscard]] ShownWay others_copies(const Tree& tree) const;
  /// The taps of its site that were blind as it passed.
  [[nodiscard]] NodeSet unsighted_at(const Route& route, const Visit& visit, Time slack) const;
  /// The probes that saw the other side of the transits that this one saw.
  [[nodiscard]] NodeSet mates_of(Node node) const { return mates_[node]; }
  /// The probes that saw packets come together with this one, itself included, if they left with a lower hop limit.
  [[nodiscard]] NodeSet before_the_router(Node node) const { return routed_[node]; }
  [[nodiscard]] const Spells& blind() const { return blind_; }
  [[nodiscard]] const Feeders& feeders() const { return feeders_; }
  /// The probes on the way that missed a packet and did not say so.
  [[nodiscard]] NodeSet leaky() const { return leaky_; }

 private:
  Spells blind_;
  Feeders feeders_;
  NodeSet leaky_ = 0;
  boost::unordered_flat_map<uint64_t, Role> roles_;                       // By flow, node and hop limit.
  boost::unordered_flat_map<uint64_t, Time> onward_;                      // The latest, by flow, node and role.
  boost::unordered_flat_map<uint64_t, std::optional<Role>> usual_roles_;  // By node and hop limit.
  std::map<std::pair<FlowId, Time>, ShownWay> ways_;
  std::map<Tree, std::vector<ShownWay>> trees_ways_;
  ByNode<NodeSet> mates_;
  std::array<NodeSet, 2> by_role_{};
  ByNode<NodeSet> routed_;
};

/// Puts one packet's sightings on the way in order, between its visits to the two ends, either of which may be null.
/// Those of a multicast packet must be of one branch. `slack` is how far apart two probes' times can be wrong.
[[nodiscard]] Journey trace_journey(const Route& route, const Customs& customs, FlowId flow, Time slack,
                                    const Visit* sent, Journey on_the_way, const Visit* arrival);

}  // namespace sojourn::match
