// A multicast packet's sightings at a path's ends that are of copies for other receivers.
//
// The source may send such copies by its other hand-offs. And a hub that receives a group may also send it on, so a
// second hand-off sees each packet. That sighting is on its way out, as its lower hop limit shows. It is no copy, and
// no arrival by that hand-off's carrier.
#pragma once

#include <list>
#include <set>

#include "match/fate/packet.h"
#include "match/ways/group_ways.h"

namespace sojourn::match {

/// The destination's hand-offs that saw the packet with the highest hop limit.
[[nodiscard]] NodeSet first_to_see(const Window& window, const Group& group);

/// That hop limit, or 0 if none of them gives one.
[[nodiscard]] int hop_limit_on_arrival(const Window& window, const Group& group);

/// A site may send a group into one tunnel or VLAN for each receiver, all past one tap. Nothing then shows which of a
/// packet's frames there is this receiver's.
class FanOut {
 public:
  /// For a packet of a group that has so many frames at a probe of that stage.
  [[nodiscard]] bool may_explain(const Window& window, const Track& track, Stage stage, Node node, size_t frames);

 private:
  std::map<Node, size_t> frames_of_any_packet_;
};

class OnwardCopies {
 public:
  /// The group, or one without those sightings that lasts as long as this. Null if no copy of the second is left.
  [[nodiscard]] const Group* leave_out(Window& window, const Group& whole);
  /// The hand-offs by which the window shows this multicast flow to come. Nothing unless the destination is a hub.
  [[nodiscard]] std::optional<NodeSet> ways_in(const Window& window, FlowId flow);
  /// Whether the hand-off that brought some packet missed it, so that only its way out was seen, or the
  /// source sent several copies past one tap.
  [[nodiscard]] bool has_lone_ones(Window& window, std::span<const Group* const> unusual);
  /// Such a packet did not enter by that hand-off. It did arrive, but at a time that nothing shows.
  void discount_lone_ones(const Shedding& shedding, std::vector<Packet>& packets) const;
  /// The probes that were found to have such copies, which their counts of all packets cannot leave out.
  [[nodiscard]] NodeSet mixed() const { return mixed_; }
  /// Those of them that show nothing of the path's own.
  [[nodiscard]] NodeSet off_the_way(const Window& window) const;

 private:
  struct Ways {
    NodeSet alone = 0;  ///< Saw a packet that no other did.
    NodeSet in = 0;
    NodeSet out = 0;
  };

  const Group* with_only(const Window& window, const Group& group, Stage stage, NodeSet nodes);
  const Group* trim(Window& window, const Group& whole);
  void note_left_out(FlowId flow, NodeSet nodes);
  void find_fanned_out(const Window& window);
  bool finds_goings(Window& window, std::span<const Group* const> unusual);
  void find_halves(const Window& window);
  void add_half(const Window& window, const Sighting& going, const Blindness& why);
  void doubt_copies_to(const Window& window, const Group& group, NodeSet seers, const Blindness& blind);
  void find_renamed_goings(const Window& window);
  void doubt_copies(const Window& window, const Group& group, NodeSet exits);
  void set_aside(const Window& window, const Group& group, NodeSet exits);
  bool ends_at_a_hub(const Window& window);

  std::optional<bool> ends_at_a_hub_;
  std::optional<GroupWays> group_ways_;
  std::map<FlowId, bool> passes_on_;
  std::map<FlowId, Ways> ways_;
  std::set<const Sighting*> lone_;
  std::set<uint64_t> goings_;                    // The keys of the packets that only a way out may have seen.
  std::set<const Sighting*> halves_;             // Goings whose comings were missed at the same probe.
  std::map<const Sighting*, Blindness> unsure_;  // Comings, or goings whose comings that spell hid.
  // Departures that may be for other receivers. They go by probe and time, since Carriers::split copies sightings.
  std::set<std::pair<Node, Time>> maybe_others_;
  std::set<std::pair<Node, Time>> fanned_out_;  // Likewise.
  // By key and probe: the same of packets that arrived by another hand-off.
  std::map<std::pair<uint64_t, Node>, Packet> set_aside_;
  std::map<std::pair<Node, Time>, Blindness> for_ways_out_;  // Likewise.
  NodeSet late_ = 0;                                         // The hub's hand-offs that the verdict awaits.
  NodeSet arrivals_ = 0;
  NodeSet mixed_ = 0;
  std::set<std::pair<Node, FlowId>> left_out_;
  std::list<std::pair<Group, Crowd>> trimmed_;
};

}  // namespace sojourn::match
