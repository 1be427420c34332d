// A hub that receives a multicast group may also send it on, so a second hand-off sees each packet. That sighting is
// on its way out, as its lower hop limit shows. It is no copy, and no arrival by that hand-off's carrier.
#pragma once

#include <list>
#include <set>

#include "match/fate/packet.h"

namespace sojourn::match {

class OnwardCopies {
 public:
  /// The group, or one without those sightings that lasts as long as this.
  [[nodiscard]] const Group* leave_out(const Window& window, const Group& group);
  /// The hand-offs by which the window shows this multicast flow to come. Nothing unless the destination is a hub.
  [[nodiscard]] std::optional<NodeSet> ways_in(const Window& window, FlowId flow);
  /// Whether the hand-off that brought some packet missed it, so that only its way out was seen.
  [[nodiscard]] bool has_lone_ones(Window& window, std::span<const Group* const> unusual);
  /// Such a packet did not enter by that hand-off. It did arrive, but at a time that nothing shows.
  void discount_lone_ones(std::vector<Packet>& packets) const;

 private:
  struct Ways {
    NodeSet alone = 0;  ///< Saw a packet that no other did.
    NodeSet in = 0;
    NodeSet out = 0;
  };

  void find_halves(const Window& window);
  bool ends_at_a_hub(const Window& window);

  std::optional<bool> ends_at_a_hub_;
  std::map<FlowId, Ways> ways_;
  std::set<const Sighting*> lone_;
  std::set<const Sighting*> halves_;             // Goings whose comings were missed at the same probe.
  std::map<const Sighting*, Blindness> unsure_;  // Comings, or goings whose comings that spell hid.
  std::list<std::pair<Group, Crowd>> trimmed_;
};

}  // namespace sojourn::match
