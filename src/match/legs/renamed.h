// Finds packets at the sites on the way under other headers than they left with, as behind a hub's NAT or firewall.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/packet.h"

namespace sojourn::match {

struct LookRules;

class RenamedOnTheWay {
 public:
  /// The tracks must be joined, and the ends' translated.
  RenamedOnTheWay(const Route& route, Second second, SlotRange slots, Time slack);

  /// Copies of the groups on the way that are this packet's, with sightings that count as the same bytes as its own.
  [[nodiscard]] std::span<const Group> of(const Group& at_ends) const;
  /// Whether a group on the way is one of those.
  [[nodiscard]] bool has(const Group& passing) const { return taken_.contains(&passing); }
  /// While an end is blind, a step goes by whether a flow gets across it. But pairing takes a sender, and may fail.
  void doubt_unruled_losses(std::vector<Packet>& packets) const;
  /// Gives each step's packet the flow that the step's first probe saw.
  void name_flows(std::vector<Packet>& packets) const;

 private:
  void add(const Group& at_ends, const Group& passing);
  void pair_strangers_at(Node node, const LookRules& rules);

  const Route& route_;
  SlotRange slots_;
  boost::unordered_flat_map<const Group*, boost::container::small_vector<Group, 1>> copies_;
  boost::unordered_flat_set<const Group*> taken_;
  std::forward_list<Crowd> crowds_;
  std::forward_list<Group> stand_ins_;  // With no sightings, and a flow of the ends' track.
  boost::unordered_flat_map<const Sighting*, const Group*> names_;
};

}  // namespace sojourn::match
