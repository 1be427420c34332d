#include "match/fate/answered.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <set>

#include "match/fate/lone.h"

namespace sojourn::match {
namespace {

/// In either order.
using Hosts = std::pair<Address, Address>;
Hosts hosts_of(const FlowKey& flow) { return std::minmax(flow.src, flow.dst); }

std::set<Hosts> hosts_with_unsent_arrivals(const Window& window, const Stretch& stretch, Time room) {
  std::set<Hosts> hosts;
  const SlotRange seen_in = window.witness_slots();
  stretch.track.groups().for_each_irregular(
      seen_in, {seen_in.begin - window.slots.begin, room}, [&](const Group& group) {
        if (!group.within(stretch.from, window.slots).empty()) return;
        for (const Sighting& arrival : group.within(stretch.to, seen_in)) {
          if (arrival.at() + room < window.end() && stretch.shedding.keeps(group, arrival))
            hosts.insert(hosts_of(stretch.track.flow(group.flow)));
        }
      });
  return hosts;
}

void add_matched_hosts(const Stretch& stretch, std::set<Hosts>& hosts) {
  boost::unordered_flat_set<FlowId> flows;
  for (const Block& block : stretch.track.blocks(stretch.from, stretch.slots)) {
    for (const GroupId id : block.groups) {
      const Group& group = stretch.track.groups()[id];
      if (!group.within(stretch.to, stretch.slots).empty()) flows.insert(group.flow);
    }
  }
  for (const FlowId flow : flows) hosts.insert(hosts_of(stretch.track.flow(flow)));
}

}  // namespace

void excuse_answered(const Window& window, Time lead, std::span<Packet> packets) {
  if (std::ranges::find(packets, Fate::missing, &Packet::fate) == packets.end()) return;
  const Stretch back = reverse_stretch(window, window.from, window.to);
  const std::set<Hosts> answered = hosts_with_unsent_arrivals(window, back, lead + copy_spacing);
  if (answered.empty()) return;

  std::set<Hosts> matched;
  add_matched_hosts(forward_stretch(window, window.from, window.to), matched);
  add_matched_hosts(back, matched);
  for (Packet& packet : packets) {
    if (packet.fate != Fate::missing) continue;
    const Hosts hosts = hosts_of(window.route.track->flow(packet.group->flow));
    if (matched.empty() || (answered.contains(hosts) && !matched.contains(hosts)))
      packet.give_up(Reason::packets_rewritten, window.route.stages[window.to]);
  }
}

}  // namespace sojourn::match
