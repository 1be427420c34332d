// Packets with no identical twin in the window: nearly all packets, and the evidence by which the rest are judged.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// The earliest of `sightings` if they look like one packet: at most one for each probe, none more than `spread` after
/// the first, and no flood. Null otherwise, or if there are none.
inline const Sighting* lone_sighting(std::span<const Sighting> sightings, Time spread) {
  if (sightings.size() < 2) return sightings.empty() || sightings[0].flooded ? nullptr : sightings.data();
  const Sighting* first = sightings.data();
  Time last = first->at();
  NodeSet seen = 0;
  for (const Sighting& sighting : sightings) {
    if ((seen & only(sighting.node)) != 0 || sighting.flooded || !same_bytes(sighting, *first)) return nullptr;
    seen |= only(sighting.node);
    if (sighting.at() < first->at()) first = &sighting;
    last = std::max(last, sighting.at());
  }
  return last - first->at() <= spread ? first : nullptr;
}

/// Two stages of a track, seen through some slots.
struct Stretch {
  const Track& track;

  Stage from;
  Stage to;
  SlotRange slots;
  Time slack;
  Shedding shedding;
};

inline Stretch forward_stretch(const Window& window, Stage from, Stage to) {
  return {*window.route.track, from,         to,
          window.slots,        window.slack, Shedding(*window.route.track, {from, to}, window.slots)};
}

/// The segment's probes, passed in the other direction.
inline Stretch reverse_stretch(const Window& window, Stage from, Stage to) {
  return {*window.route.reverse, opposite(to),
          opposite(from),        window.slots,
          window.slack,          Shedding(*window.route.reverse, {opposite(to), opposite(from)}, window.slots)};
}

/// The second's own slots if a stage has `enough` records there, since they are at hand. Otherwise all witness slots.
inline SlotRange slots_to_sample(const Window& window, const Track& track, Stage stage, size_t enough) {
  return records_in(track.blocks(stage, window.own_slots)) >= enough ? window.own_slots : window.witness_slots();
}

/// Visits (group, block) for about `most` of the blocks' records. A quiet probe gets as many turns as a busy one.
/// It passes over packets that some of the blocks would have shed, whose copies and twins may have no records.
template <typename Visit>
void for_each_sample(std::span<const Block> blocks, size_t most, Visit&& visit) {
  if (blocks.empty() || !blocks.front().joined) return;
  const Shedding shedding(*blocks.front().track, {blocks.front().stage}, {blocks.front().slot, blocks.back().slot + 1});
  const size_t turns = records_in(blocks) <= most ? most : (most - 1) / blocks.size() + 1;
  const auto for_each_pick = [&](const auto& use) {
    for (const Block& block : blocks) {
      const size_t step = (block.groups.size() + turns - 1) / turns;
      // Records are in order of flow, so the same places in each block would show the same few flows.
      const size_t first = step * (static_cast<size_t>(block.slot) * 3 % 8 * 2 + 1) / 16;
      for (size_t index = first; index < block.groups.size(); index += step) use(block.groups[index], block);
    }
  };
  for_each_pick([&](const Group* group, const Block&) { group->prefetch(); });
  for_each_pick([&](const Group* group, const Block& block) {
    if (shedding.keeps_all() ||
        shedding.keeps(*group, group->within(block.stage, {block.slot, block.slot + 1}).front()))
      visit(*group, block);
  });
}

/// Visits (group, sent, arrival) for the lone packets among a sample of those that left in `sent_in`, if the far stage
/// saw them, however late or early.
template <typename Visit>
void for_each_lone_group(const Stretch& stretch, SlotRange sent_in, size_t most, Visit&& visit) {
  const Time spread = copy_spacing + stretch.slack;
  const auto blocks = stretch.track.blocks(stretch.from, {std::max(sent_in.begin, stretch.slots.begin), sent_in.end});
  boost::container::small_vector<std::tuple<const Group*, const Sighting*, const Sighting*>, 4> mirrored;
  size_t single = 0;
  const bool keeps_all = stretch.shedding.keeps_all() && !stretch.shedding.lists_cores();
  for_each_sample(blocks, most, [&](const Group& group, const Block& block) {
    if (group.ordinary && group.sole_at(stretch.to) != nullptr && keeps_all && stretch.slots.contains(block.slot))
        [[likely]] {
      const Sighting& arrival = group.cells[stretch.to].sole;
      if (!stretch.slots.contains(arrival.slot)) return;
      ++single;
      return visit(group, group.cells[stretch.from].sole, arrival);
    }
    const auto near = group.within(stretch.from, stretch.slots);
    const Sighting* sent = lone_sighting(near, spread);
    if (sent == nullptr || sent->node != block.node || !stretch.shedding.keeps(group, *sent)) return;
    const auto far = group.within(stretch.to, stretch.slots);
    const Sighting* arrival = lone_sighting(far, spread);
    // Where the network copies most packets, those that arrive once are the slow ones.
    if (arrival == nullptr && far.size() == 2 && near.size() == 1 && sent->copies == 0 && !far[0].flooded) {
      arrival = &far[far[0].at() <= far[1].at() ? 0 : 1];
      if (arrival->at() < sent->at() - stretch.slack) return;
    }
    if (arrival == nullptr || !same_bytes(*sent, *arrival)) return;
    // Of two copies that pass two probes, the axis may put the second first.
    if (near.size() > 1 && arrival->copies > sent->copies && stretch.slack > in_micros(batch::fold_window)) return;
    if (near.size() + far.size() > 2) return static_cast<void>(mirrored.emplace_back(&group, sent, arrival));
    ++single;
    visit(group, *sent, *arrival);
  });
  // Twins that are sprayed over two probes look like one packet that both saw, but are not this common.
  if (2 * mirrored.size() < single + (single > 0 ? 2 : 0)) return;
  for (const auto& [group, sent, arrival] : mirrored) visit(*group, *sent, *arrival);
}

/// The same, visiting (sent, arrival).
template <typename Visit>
void for_each_lone_crossing(const Stretch& stretch, SlotRange sent_in, size_t most, Visit&& visit) {
  for_each_lone_group(stretch, sent_in, most,
                      [&](const Group&, const Sighting& sent, const Sighting& arrival) { visit(sent, arrival); });
}

}  // namespace sojourn::match
