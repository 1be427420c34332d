// Finds a packet at another stage under other headers. Probes select by a packet's core, which a NAT, a balancer and a
// firewall that renumbers all leave alone (packet/digest.h). So the other stage has it too: as a stranger if it stayed
// on its lane, and otherwise as a trace.
#pragma once

#include <boost/container/flat_set.hpp>

#include "batch/traces.h"
#include "match/fate/strangers.h"

namespace sojourn::match {

class StrangersByCore {
 public:
  /// The strangers with one core.
  struct Partner {
    Time first = 0;
    Time last = 0;
    uint64_t portable_part = 0;
    std::array<uint32_t, 2> ends{};
    Node node = 0;
    bool varies = false;  ///< They differ in more than their core, so any packet with that core may be among them.
    bool is_found = false;
  };

  StrangersByCore(const Track& track, std::span<const Stranger> strangers);

  /// Null if none could be this packet.
  const Partner* find(const Group& group, const Sighting& sent);
  /// False if the two may just be bare TCP segments of different flows with the same IP ID, or datagrams of one flow
  /// with the same data.
  [[nodiscard]] bool is_sure(const Partner& partner, const Group& group, const Sighting& sent) const;
  [[nodiscard]] bool was_found(const Stranger& stranger) const;

 private:
  const Track& track_;
  boost::unordered_flat_map<uint32_t, Partner> partners_;
};

class HubSightings;

/// The traces of some probes.
class StageTraces {
 public:
  StageTraces(const Route& route, NodeSet nodes, SlotRange slots);
  /// Takes what a hub sent for a packet of the route only if the hub may have moved that one (hub_sightings.h).
  StageTraces(Window& window, NodeSet nodes, SlotRange slots);

  struct Found {
    NodeSet node = 0;       ///< Empty if no probe traced the packet.
    bool is_sure = false;   ///< A bare TCP segment's core is so short that a stranger's may be the same.
    bool is_whole = false;  ///< Only its addresses and ports may differ.
  };

  [[nodiscard]] Found find(const Track& track, const Group& group, const Sighting& sighting, SlotRange slots) const;
  /// The probe, if any, that may have seen this packet as a SYN with other options or numbers.
  [[nodiscard]] NodeSet find_edited_syn(const Window& window, const Group& group, const Sighting& sent,
                                        SlotRange slots) const;
  /// False if none has an extra trace that a proxy could have made of this flow.
  [[nodiscard]] bool may_show_proxy(const FlowKey& flow) const {
    return std::ranges::any_of(batches_, [&](const auto& one) { return one.second->traces->may_show_proxy(flow); });
  }
  /// The same, less the traces of what hubs sent.
  [[nodiscard]] StageTraces without_hubs() const {
    StageTraces others = *this;
    others.hubs_.clear();
    return others;
  }
  [[nodiscard]] bool empty() const { return batches_.empty(); }
  /// Whether it would have left a trace, had it left the lanes.
  [[nodiscard]] bool would_list(const Group& group, const Sighting& sent) const {
    return were_kept_ && !sent.watch_only && group.leading_zeros >= most_shed_bits_;
  }
  /// The same, had a hub on the way moved it to its own lane (batch/hub_traces.h).
  [[nodiscard]] bool would_list_from_a_hub(const Group& group, const Sighting& sent) const {
    return hubs_.empty() || (!sent.watch_only && group.leading_zeros >= hub_shed_bits_);
  }
  /// Only if these were made from a window, which then requires the probes on the way.
  [[nodiscard]] const HubSightings& at_hubs() const;
  /// False if a batch is from before version 6.
  [[nodiscard]] bool were_kept() const { return were_kept_; }

 private:
  [[nodiscard]] bool a_hub_may_have_moved(const Track& track, const Group& group, const Sighting& sent,
                                          batch::Likeness likeness) const;

  const Route& route_;
  Window* window_ = nullptr;
  mutable std::shared_ptr<HubSightings> at_hubs_;  // Made when first needed.
  boost::container::flat_set<config::SiteId> hubs_;
  int hub_shed_bits_ = 0;
  std::vector<std::pair<Node, const Held*>> batches_;  // Those that have any, in order of slot.
  bool were_kept_ = true;
  int most_shed_bits_ = 0;  // Of local frames, and those from outside.
};

}  // namespace sojourn::match
