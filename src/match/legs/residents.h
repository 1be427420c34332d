// Hosts that have moved to a hub, as the hub's own taps show. `wan` cannot say so while one of its ends is in doubt.
//
// Packets to such a host come to the hub and do not leave, and its answers leave without having come. An outage inside
// the hub looks the same in one direction, but then nothing answers.
#pragma once

#include <map>

#include "match/fate/spells.h"

namespace sojourn::match {

class Residents {
 public:
  /// Looks for those that the network file puts at the route's destination. All its tracks must be joined.
  /// `blind` is of the probes on the way.
  Residents(const Route& route, Second second, SlotRange slots, const Spells& blind);

  /// Whether the host lived at the sighting's site then, by at least so many packets each way.
  [[nodiscard]] bool has(const Address& host, const Sighting& seen, ptrdiff_t fewest) const;
  /// Whether a packet to the host was still meant to cross the hub, or again, whatever move lies near. `first` is its
  /// first sighting anywhere, and `seen` the hub's.
  [[nodiscard]] bool was_to_cross(const Address& host, const Sighting& first, const Sighting& seen) const;
  /// False if the sighting lies between the last packet that crossed to the host's subnet and its first answer from the
  /// hub, or between the last answer and the next crossing. The move may then be before it or after.
  [[nodiscard]] bool answers_date_the_move(const Address& host, const Sighting& seen) const;

 private:
  /// One direction's packets, by when a hub saw them.
  struct Trail {
    std::vector<const Sighting*> one_sided;
    Time first_crossing = INT64_MAX;
    Time last_crossing = INT64_MIN;
  };
  using Trails = std::array<Trail, 2>;  // To some hosts, and from them.

  [[nodiscard]] bool show_a_move(const Trails& trails, const Sighting& seen, ptrdiff_t fewest) const;
  void note_crossing(const Address& host, std::span<const Sighting> sightings);
  void read(const Route& route, bool is_to_hosts, Second second, SlotRange slots, const Spells& blind);

  std::span<const Tap> taps_;
  std::map<Address, Trails> hosts_;
  std::map<Address, Trails> subnets_;  // Sampling may leave each host of one that has moved with too few packets.
  /// When a probe saw the first and the last of the packets that crossed to a host.
  std::map<std::pair<Address, Node>, std::pair<Time, Time>> crossings_;
};

}  // namespace sojourn::match
