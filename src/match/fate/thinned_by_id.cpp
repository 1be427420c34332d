#include "match/fate/thinned_by_id.h"

#include <boost/unordered/unordered_flat_set.hpp>

namespace sojourn::match {
namespace {

/// What the far stage has of the listed cores.
struct Arrivals {
  Arrivals(const Window& window, const Shedding& shedding) {
    const Track& track = *window.route.track;
    for (const Block& block : track.blocks(window.to, window.slots)) {
      // A list lasts some seconds longer than its datagrams, but an outage leaves no traffic at all.
      if (block.shared_cores && block.evidence.traffic) {
        for (const uint32_t core : *block.shared_cores) last_slots[core] = block.slot;
      }
      for_each_group(block.groups, [&](const Group& group) {
        const Sighting& seen = group.within(window.to, window.slots).front();
        if (!shedding.goes_by_id(group, seen)) return;
        last_slots[packet::core_of(track.groups().digest_of(group, seen))] = block.slot;
        if (!group.within(window.from, window.slots).empty()) crossing.insert(group.flow);
      });
    }
  }

  boost::unordered_flat_set<FlowId> crossing;
  boost::unordered_flat_map<uint32_t, Slot> last_slots;  ///< By core.
};

}  // namespace

void doubt_those_thinned_by_id(const Window& window, const Shedding& shedding, std::span<Packet> packets) {
  std::optional<Arrivals> arrivals;
  const NodeSet far = window.route.stages[window.to];
  for (Packet& packet : packets) {
    if (packet.fate != Fate::missing && packet.fate != Fate::late) continue;
    const Group& group = *packet.group;
    if (!shedding.goes_by_id(group, *packet.sent) || shedding.bits_of(group, *packet.sent) == 0) continue;
    if (shedding.is_thinned_unlike(group, *packet.sent, window.to)) {
      // A probe that has not seen the core repeat thins by that core.
      packet.mark_unknown(Reason::over_budget, far);
      continue;
    }
    // Beyond a device that gives new IDs, other datagrams are kept.
    if (!arrivals) arrivals.emplace(window, shedding);
    const auto last =
        arrivals->last_slots.find(packet::core_of(window.route.track->groups().digest_of(group, *packet.sent)));
    if (last != arrivals->last_slots.end() && last->second >= packet.sent->slot &&
        !arrivals->crossing.contains(group.flow))
      packet.mark_unknown(Reason::inconclusive, far);
  }
}

}  // namespace sojourn::match
