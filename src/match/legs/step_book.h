// Lists the steps of journeys that began in the second, and gives each its fate.
#pragma once

#include "match/fate/patience.h"
#include "match/fate/twins/onward.h"
#include "match/legs/steps.h"

namespace sojourn::match {

/// The ruling for a step that is known to have delivered its packet, though no sighting ends it.
inline constexpr Packet got_across{.fate = Fate::delivered};

class StepBook {
 public:
  StepBook(const Route& route, Window& window, Itinerary& itinerary, Steps& steps)
      : route_(route), window_(window), itinerary_(itinerary), steps_(steps) {}

  /// `ruling` decides a last step that has no end. It is null if `wan` did not see the packet leave.
  void add_steps(const Burst& burst, const Journey& journey, const Packet* ruling);
  /// With no `to`, the ruling decides it.
  void add_step(const Burst& burst, const Visit& from, const Visit* to, const Packet* ruling, bool is_in_order = true);
  /// For a missing copy of a packet that arrived, which `wan` therefore did not look for.
  void add_spare_copy(const Burst& burst, const Visit& from);
  void add_twin(const Burst& burst, const Visit& from, uint32_t count, bool is_repeat, bool is_delivered);
  /// For a step whose fate, or if it `is_repeat` whose very being, the packet's possible ways disagree on.
  void add_doubt(const Burst& burst, const Visit& from, const Blindness& why, bool is_repeat, const Packet* ruling);
  /// So many frames began a leg or a transit, so they are among the `repeats` of each.
  void add_to_both_segments(const Burst& burst, const Visit& from, const Blindness& why, uint32_t count = 1);
  /// Decides what needs all that the second's journeys show of the taps.
  void close();

  [[nodiscard]] std::vector<Packet>& packets_of(const Visit& from) {
    return steps_.by_role[static_cast<size_t>(from.role)].packets;
  }
  [[nodiscard]] bool is_own(const Visit& visit) const { return window_.own_slots.contains(visit.seen->slot); }
  [[nodiscard]] bool is_slow(const Visit& from, const Visit& to) const {
    return to.at() - from.at() > patience_.longest_timely_delay();
  }
  [[nodiscard]] uint8_t later_fragments(const Visit& visit) const;

 private:
  /// A step with no end.
  struct Missing {
    Visit from;
    size_t index = 0;  // Among the packets.
    std::optional<Packet> ruling;
    bool is_spare = false;
  };

  [[nodiscard]] Blindness why_it_may_miss(const Visit& from) const;
  void arrive(Packet& packet, const Visit& from, const Visit& to, bool is_in_order);
  bool await(Packet& packet, Time time);
  void doubt_a_direct_leg(Packet& packet) const;
  void doubt_own_traffic(Packet& packet) const;
  void decide(const Missing& missing);
  [[nodiscard]] bool has_a_tapped_exit(Node entrance) const;
  bool nothing_hides(const Packet& packet, const Visit& from, NodeSet next);
  void decide_without_wan(Packet& packet, const Missing& missing, NodeSet next, DelayRange wait);
  NodeSet noticed();
  [[nodiscard]] NodeSet suspected();

  const Route& route_;
  Window& window_;
  Itinerary& itinerary_;
  Steps& steps_;
  Patience patience_{window_};
  std::vector<Missing> missing_;
  std::optional<NodeSet> suspected_;
  FanOut fan_out_;
  std::map<std::pair<Node, Slot>, bool> quiet_since_;
  std::optional<NodeSet> noticed_;
};

}  // namespace sojourn::match
