#include "match/fate/loss/volumes.h"

#include "packet/outside.h"

namespace sojourn::match {
namespace {

/// While a batch is steered, the places of so few packets may all be in its neighbour.
constexpr uint64_t stray_packets = 8;

}  // namespace

bool Volumes::are_reported(const Track& track, Stage stage, SlotRange slots) {
  return std::ranges::none_of(track.blocks(stage, slots), [](const Block& block) {
    const batch::Evidence& evidence = block.evidence;
    return evidence.places.empty() &&
           (evidence.traffic ? evidence.traffic->packets > stray_packets : !block.groups.empty());
  });
}

Volumes::Volumes(const Track& track, Stage stage, SlotRange slots, bool by_samples) : slots_(slots), all_(slots) {
  for (const Block& block : track.blocks(stage, slots)) {
    if (!by_samples) {
      for (const batch::PlaceCount count : block.places()) add(block.slot, count);
      continue;
    }
    for_each_group(block.groups, [&](const Group& group) {
      const FlowKey& flow = track.flow(group.flow);
      const bool is_esp = flow.proto == packet::protocol::esp;
      // A record does not say whether it is of an echo reply.
      if (is_esp || packet::is_icmp(flow)) add(block.slot, {packet::place_of(flow.src, packet::host_place), 1});
      if (is_esp) return;
      add(block.slot, {packet::place_of(flow.dst, packet::destination_place), 1});
      add(block.slot, {packet::place_of(flow.src, packet::source_place), 1});
    });
  }
}

void Volumes::add(Slot slot, batch::PlaceCount count) {
  if (count.place == packet::tunnel_place) return;
  by_place_.try_emplace(count.place, slots_).first->second.add(slot, count.packets);
  // All but ESP have one destination each. An echo reply counts twice, which is within the rounding.
  if (count.place / packet::places_of_a_kind != 1) all_.add(slot, count.packets);
}

const Series& Volumes::operator[](packet::Place place) const {
  static const Series none;
  const auto found = by_place_.find(place);
  return found != by_place_.end() ? found->second : none;
}

}  // namespace sojourn::match
