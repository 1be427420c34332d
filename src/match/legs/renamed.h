// Finds packets at the sites on the way under other headers than they left with, as behind a hub's NAT or firewall.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "match/fate/packet.h"

namespace sojourn::match {

struct LookRules;

/// The groups of the packets that came to a hub under one name, and left it under another.
[[nodiscard]] std::vector<std::pair<const Group*, const Group*>> renamed_in_hubs(const Route& route, SlotRange slots);

class RenamedOnTheWay {
 public:
  /// The tracks must be joined, and the ends' translated.
  /// `way` is on the probes on the way.
  RenamedOnTheWay(const Route& route, const Window& way, Time slack);

  /// Copies of the groups on the way that are this packet's, with sightings that count as the same bytes as its own.
  [[nodiscard]] std::span<const Group> of(const Group& at_ends) const;
  /// Whether a group on the way is one of those.
  [[nodiscard]] bool has(const Group& passing) const { return origins_.contains(&passing); }
  /// For such a group: the one that it left in.
  [[nodiscard]] const Group* origin_of(const Group& passing) const { return origins_.at(&passing); }
  /// For a group on the way: a copy of the one that it arrived in, if no departure was paired with that. Or else null.
  [[nodiscard]] const Group* arrival_of(const Group& passing) const;
  /// For a group that left a hub's NAT while the source was blind: a copy of the one that it came in, or else null.
  [[nodiscard]] const Group* coming_of(const Group& passing) const;
  /// For that one: the group that it left in. For any other, itself.
  [[nodiscard]] const Group* going_of(const Group& passing) const;
  /// While an end is blind, a step goes by whether a flow gets across it. But pairing takes a sender, and may fail.
  void doubt_unruled_losses(std::vector<Packet>& packets) const;
  /// Gives each step's packet the flow that the step's first probe saw.
  void name_flows(std::vector<Packet>& packets) const;

 private:
  void add(const Group& at_ends, const Group& passing);
  void pair_strangers_at(Node node, const LookRules& rules);
  void pair_within_hubs();
  const Group& name_after(const Group& passing, const Group& copy);
  void pair_last_legs(const LookRules& rules);
  [[nodiscard]] Group copy_alike(const Group& group, Stage stage, const Sighting& model);

  const Route& route_;
  SlotRange slots_;
  boost::unordered_flat_map<const Group*, boost::container::small_vector<Group, 1>> copies_;
  boost::unordered_flat_map<const Group*, const Group*> origins_;
  boost::unordered_flat_map<const Group*, Group> arrivals_;
  boost::unordered_flat_map<const Group*, Group> comings_;
  boost::unordered_flat_map<const Group*, const Group*> goings_;
  std::forward_list<Crowd> crowds_;
  std::forward_list<Group> stand_ins_;  // With no sightings, and a flow of the ends' track.
  boost::unordered_flat_map<const Sighting*, const Group*> names_;
};

}  // namespace sojourn::match
