// A packet's way from its source's hand-off to its destination's: where it came to each site, and where it left.
//
// A tap on the way cannot say whether a packet is coming or going, and the clocks of two taps in one site may be
// further apart than the packet takes between them. But each router lowers the hop limit, so that gives the order.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "match/fate/packet.h"
#include "match/fate/spells.h"
#include "match/input/affinity.h"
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
  [[nodiscard]] bool is_the_same(const Visit& other) const { return seen == other.seen && role == other.role; }
  void add_copy(const Visit& copy) {
    extra_copies += 1 + copy.extra_copies;
    nodes |= copy.nodes;
  }
};

/// In order. A whole one goes, comes, goes and so on, and ends by coming to the destination.
using Journey = boost::container::small_vector<Visit, 6>;

/// Null if none of them is that sighting.
[[nodiscard]] const Visit* find_at(const Journey& visits, const Place& place);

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

/// What the plain journeys of a window show of the route, by which the others are read.
class Customs {
 public:
  /// `blind` is of the probes on the way.
  explicit Customs(Spells blind = {}) : blind_(std::move(blind)) {}

  void learn(const Route& route, FlowId flow, const Journey& journey);
  void learn_role(FlowId flow, const Visit& visit);
  void add_leaky(NodeSet nodes) { leaky_ |= nodes; }

  [[nodiscard]] std::optional<Role> role_of(FlowId flow, const Visit& visit) const;
  /// That of all flows with its hop limit at its probe, or else the next.
  [[nodiscard]] std::optional<Role> usual_role_of(const Visit& visit) const;
  /// Unset if the probe has had both roles, or neither.
  [[nodiscard]] std::optional<Role> role_of(Node node) const;
  /// Whether a later packet of the flow went on from such a visit. Since an earlier one, its host may have moved.
  [[nodiscard]] bool goes_on(FlowId flow, const Visit& visit) const;
  /// The taps of its site that were blind as it passed.
  [[nodiscard]] NodeSet unsighted_at(const Route& route, const Visit& visit, Time slack) const;
  /// The probes that saw the other side of the transits that this one saw.
  [[nodiscard]] NodeSet mates_of(Node node) const { return mates_[node]; }
  /// The probes that saw packets come together with this one, itself included, if they left with a lower hop limit.
  [[nodiscard]] NodeSet before_the_router(Node node) const { return routed_[node]; }
  [[nodiscard]] const Spells& blind() const { return blind_; }
  /// The probes on the way that missed a packet and did not say so.
  [[nodiscard]] NodeSet leaky() const { return leaky_; }

 private:
  Spells blind_;
  NodeSet leaky_ = 0;
  boost::unordered_flat_map<uint64_t, Role> roles_;                       // By flow, node and hop limit.
  boost::unordered_flat_map<uint64_t, Time> onward_;                      // The latest, by flow, node and role.
  boost::unordered_flat_map<uint64_t, std::optional<Role>> usual_roles_;  // By node and hop limit.
  ByNode<NodeSet> mates_;
  std::array<NodeSet, 2> by_role_{};
  ByNode<NodeSet> routed_;
};

/// Puts a unicast packet's sightings on the way in order, between its visits to the two ends, either of which may be
/// null. `slack` is how far apart two probes' times can be wrong.
[[nodiscard]] Journey trace_journey(const Route& route, const Customs& customs, FlowId flow, Time slack,
                                    const Visit* sent, Journey on_the_way, const Visit* arrival);

}  // namespace sojourn::match
