// Packets with no identical twin in the window: nearly all packets, and the evidence by which the rest are judged.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// The earliest of `sightings` if they look like one packet: at most one for each probe, none more than `spread` after
/// the first, and no flood. Null otherwise, or if there are none.
inline const Sighting* lone_sighting(std::span<const Sighting> sightings, Time spread) {
  if (sightings.empty()) return nullptr;
  const Sighting* first = sightings.data();
  Time last = first->at();
  NodeSet seen = 0;
  for (const Sighting& sighting : sightings) {
    if ((seen & only(sighting.node)) != 0 || sighting.unrecorded > 0 || !same_bytes(sighting, *first)) return nullptr;
    seen |= only(sighting.node);
    if (sighting.at() < first->at()) first = &sighting;
    last = std::max(last, sighting.at());
  }
  return last - first->at() <= spread ? first : nullptr;
}

/// Two stages of a track, seen through some slots.
struct Stretch {
  const Track& track;
  NodeSet senders;
  Stage from;
  Stage to;
  SlotRange slots;
  Time slack;
  Shedding shedding;
};

inline Stretch forward_stretch(const Window& window, Stage from, Stage to) {
  return {*window.route.track,
          window.route.stages[from],
          from,
          to,
          window.slots,
          window.slack,
          Shedding(*window.route.track, window, from, to)};
}

/// The segment's probes, passed in the other direction.
inline Stretch reverse_stretch(const Window& window, Stage from, Stage to) {
  return {*window.route.reverse,
          window.route.stages[to],
          opposite(to),
          opposite(from),
          window.slots,
          window.slack,
          Shedding(*window.route.reverse, window, from, to)};
}

/// Visits (group, block) for what the senders saw in `sent_in`. `most_per_block` thins out busy blocks.
template <typename Visit>
void for_each_sample(const Stretch& stretch, SlotRange sent_in, size_t most_per_block, Visit&& visit) {
  stretch.track.for_each_block(stretch.senders, {std::max(sent_in.begin, stretch.slots.begin), sent_in.end},
                               [&](const Block& block) {
                                 const size_t step = block.groups.size() / most_per_block + 1;
                                 for (size_t index = 0; index < block.groups.size(); index += step) {
                                   visit(stretch.track.group(block.groups[index]), block);
                                 }
                               });
}

/// Visits (sent, arrival) for each lone packet among those that the far stage saw, however late or early.
template <typename Visit>
void for_each_lone_crossing(const Stretch& stretch, SlotRange sent_in, size_t most_per_block, Visit&& visit) {
  const Time spread = copy_spacing + stretch.slack;
  for_each_sample(stretch, sent_in, most_per_block, [&](const Group& group, const Block& block) {
    const Sighting* sent = lone_sighting(group.within(stretch.from, stretch.slots), spread);
    if (sent == nullptr || sent->node != block.node || !stretch.shedding.keeps(group, *sent)) return;
    const Sighting* arrival = lone_sighting(group.within(stretch.to, stretch.slots), spread);
    if (arrival != nullptr && same_bytes(*sent, *arrival)) visit(*sent, *arrival);
  });
}

}  // namespace sojourn::match
