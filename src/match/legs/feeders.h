// Which of several sites passed a multicast group on, where each sends it over the same carrier.
//
// A packet that is held up on its way to one hub is late at that hub's receivers, and at no others. So a receiver's
// delay is steadier from its own hub than from another. And it gets no packet that its own hub did not send.
#pragma once

#include <map>

#include "match/input/window.h"

namespace sojourn::match {

class Feeders {
 public:
  /// One packet's first sighting at each probe. Packets must come in the order in which they left.
  void add(const Address& group, std::span<const Sighting* const> sightings);

  /// Above 0 if `to` has the group by `one` rather than by `other`, below 0 for the reverse, and 0 if nothing shows it.
  /// Unless they `are_abreast`, it may have passed both, so only a clear difference counts.
  [[nodiscard]] int compare(const Address& group, Node one, Node other, Node to, bool are_abreast) const;

 private:
  struct Link {
    Time last_delay = 0;
    Time changes = 0;  ///< Of the delay, from each packet to the next, summed.
    int64_t packets = 0;
  };

  std::map<std::tuple<Address, Node, Node>, Link> links_;
};

}  // namespace sojourn::match
