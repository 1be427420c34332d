// Finds the journeys in one window, by looking each packet up in the join of the path's ends and in that of the sites
// on its way.
#pragma once

#include <deque>

#include "match/fate/fragments.h"
#include "match/fate/spells.h"
#include "match/input/own_traffic.h"
#include "match/legs/branches.h"
#include "match/legs/plain_journey.h"
#include "match/legs/renamed.h"
#include "match/legs/residents.h"
#include "match/legs/routed_mirrors.h"
#include "match/legs/shortcuts.h"
#include "match/legs/timetable.h"

namespace sojourn::match {

class Itinerary {
 public:
  /// `window` is the verdict's, in either direction of the route. Both of its tracks must be joined.
  Itinerary(const Route& route, Window& window);

  void for_each_burst(std::span<const GroupPair> packets, const std::function<void(Burst&)>& visit);
  /// Whether some of them are the first sign of packets with other headers on the way. It then pairs those.
  [[nodiscard]] bool finds_renamed_among(std::span<const GroupPair> packets);
  /// As PlainJourneys::find().
  [[nodiscard]] bool find_plain(GroupPair groups, Stops& stops) {
    return plain_.find(groups, stops) && (!renamed_ || renamed_->of(*groups.at_ends).empty());
  }
  /// For a packet that is not traced.
  void learn_from_plain(const Group& group);

  /// For unicast. Also learns from it. Empty if the packet is a hub's own, from a host that has moved there.
  [[nodiscard]] Journey trace(const Burst& burst, const Visit* sent, Journey on_the_way, const Visit* arrival);
  /// The same without learning.
  [[nodiscard]] Journey put_in_order(const Burst& burst, const Visit* sent, Journey on_the_way,
                                     const Visit* arrival) const;
  /// As WayFinder::find(). If a group's packet has only one way, and it `teaches`, this learns from it.
  [[nodiscard]] PossibleWays possible_ways(const Burst& burst, bool teaches = true);
  /// The steps of a group's packet that have the same two ends on all its ways. None if it may have a twin.
  [[nodiscard]] SharedSteps timed_steps(const Burst& burst);
  [[nodiscard]] WayFinder& way_finder() { return way_finder_; }
  /// Whether a group's packet is a hub's own, from a host that has moved there.
  [[nodiscard]] bool began_at_a_hub(const Burst& burst, const PossibleWays& ways);
  /// Whether the host that the flow goes to, or for `Role::goes` comes from, has moved to the visit's site.
  [[nodiscard]] bool lives_there(FlowId flow, const Visit& visit, Role role);
  /// As Residents::was_to_cross(), for a journey that ends at a hub.
  [[nodiscard]] bool was_to_cross(FlowId flow, const Journey& journey);
  /// As Residents::answers_date_the_move().
  [[nodiscard]] bool answers_date_the_move(FlowId flow, const Visit& visit) {
    return residents(Role::comes).answers_date_the_move(route_.track->flow(flow).dst, *visit.seen);
  }
  /// Whether its delay lies well outside those of the other packets between the two probes, or there are too few.
  [[nodiscard]] bool is_unusual(const Visit& from, const Visit& to);
  /// Whether some packet that no site on the way saw arrived about then.
  [[nodiscard]] bool may_come_direct(const Visit& arrival);
  /// One of these probes should have seen a packet between the two visits.
  void note_gap(const Visit& near, const Visit& far, NodeSet missed_by);
  /// Whether a site on the way saw the first fragment of a datagram, and not all the others.
  [[nodiscard]] bool is_torn(const Visit& visit);
  /// Whether some of the path's probes may have left the flow out as a collector's, and others not.
  [[nodiscard]] bool is_disputed(FlowId flow) const { return own_traffic_.has(route_.track->flow(flow)); }
  [[nodiscard]] bool has_disputed_flows() const { return own_traffic_.any(); }

  [[nodiscard]] const Route& route() const { return route_; }
  [[nodiscard]] const std::optional<RenamedOnTheWay>& renamed() const { return renamed_; }
  [[nodiscard]] const Customs& customs() const { return customs_; }
  [[nodiscard]] const Timetable& timetable() const { return timetable_; }
  [[nodiscard]] const Shedding& shedding() const { return shedding_; }
  /// Of the probes on the way, by their own word.
  [[nodiscard]] const Spells& blindness() const { return customs_.blind(); }
  /// The same of the source's hand-offs, and of the destination's.
  [[nodiscard]] const std::array<Spells, 2>& ends_blind() const { return ends_blind_; }
  /// Whether more packets show copies than slow twins would feign.
  [[nodiscard]] bool has_copies() const { return copied_packets_ >= 8; }
  /// The source's other hand-offs by which a copy of it may have left unseen.
  [[nodiscard]] NodeSet blind_as_it_left(const Burst& burst);
  /// No probe on the way was blind, or has been seen to miss a packet so far.
  [[nodiscard]] bool hubs_see_all() const { return leaky() == 0 && blindness().empty(); }
  /// The probes that may lie between a step's two, if one of them may have missed it.
  [[nodiscard]] NodeSet may_have_passed_unseen(const Sighting& from, const Sighting& to) {
    return shortcuts_.may_hide(from, to) | (hubs_see_all() ? 0 : unsound_between(from, to));
  }
  /// The hubs see all, and neither end's hand-offs were blind.
  [[nodiscard]] bool is_sound();
  [[nodiscard]] NodeSet leaky() const { return customs_.leaky(); }
  /// Steps of some packets with no twin, which tie the clocks together.
  [[nodiscard]] std::span<const PlainPacket> witnesses() const { return witnesses_; }
  [[nodiscard]] bool is_an_earlier_twin(const Place& seen, const Place& sent) const;

 private:
  [[nodiscard]] Burst gather(const Group* at_ends, const Group* passing);
  [[nodiscard]] std::vector<Blindness> find_blindness() const;
  [[nodiscard]] const Residents& residents(Role role);
  [[nodiscard]] NodeSet unsound_between(const Sighting& from, const Sighting& to);
  void drop_copies_beyond(Burst& burst) const;
  void survey();
  void survey(const Burst& burst);
  void survey_tree(const Burst& burst);
  [[nodiscard]] bool survey_plain(GroupPair groups);
  void learn(const Group& group, const Stops& stops);
  [[nodiscard]] bool learn_from_copies(const Burst& burst);
  [[nodiscard]] bool would_see_it_leave(const Sighting& seen, Time trip);
  [[nodiscard]] bool leaves_the_source_around(FlowId flow, Time time);
  [[nodiscard]] bool began_at_a_hub(const Burst& burst, const Journey& journey);
  void note_gaps(const Journey& journey);
  void split(const Burst& all, const std::function<void(Burst&)>& visit);

  const Route& route_;
  Route way_;  // The same probes, with the track of those on the way.
  Window way_window_;
  SlotRange slots_;
  Time slack_;
  DisputedOwnTraffic own_traffic_{route_, route_.departures(), slots_, route_.on_the_way | route_.arrivals(), slots_};
  Shedding shedding_;
  Window ends_window_;
  std::array<Spells, 2> ends_blind_;
  Customs customs_;
  WayFinder way_finder_;
  PlainJourneys plain_{route_, slots_, slack_, way_finder_};
  Timetable timetable_;
  Shortcuts shortcuts_;
  RoutedMirrors routed_mirrors_;
  bool has_fragments_ = false;  // On the way.
  bool source_leaks_ = false;   // A packet that it did not see came to a hub, and went on.
  size_t copied_packets_ = 0;   // Of those surveyed.
  Time slowest_ = 0;            // Of the witnesses' whole journeys.
  std::vector<PlainPacket> witnesses_;
  std::map<std::pair<Node, Node>, std::vector<Time>> delays_;  // The witnesses', in order, once asked for.
  std::array<std::optional<Residents>, 2> residents_;          // By the role that their packets have at the hub.
  std::optional<std::vector<Time>> direct_arrivals_;           // In order, once asked for.
  std::optional<std::map<Address, DelayRange>> departures_;    // Each host's first and last, once asked for.
  std::deque<Group> stand_ins_;
  std::optional<RenamedOnTheWay> renamed_;  // Once there is a sign of any.
  std::optional<Fragments> fragments_;
};

}  // namespace sojourn::match
