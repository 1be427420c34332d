#include "match/fate/loss/volumes.h"

namespace sojourn::match {
namespace {

/// While a batch is steered, the places of so few packets may all be in its neighbour.
constexpr uint64_t stray_packets = 8;

/// The block keeps them for the next windows, unless its records are for the moment in other flows than their own.
std::span<const batch::PlaceCount> places_of_samples(const Track& track, const Block& block) {
  thread_local std::vector<batch::PlaceCount> unkept;
  thread_local std::array<uint16_t, packet::place_count> positions{};  // May be stale.
  const bool is_kept = track.translation() == nullptr && block.joined;
  if (is_kept && std::exchange(block.has_places_of_samples, true)) return block.place_counts;
  std::vector<batch::PlaceCount>& counts = is_kept ? block.place_counts : unkept;
  counts.clear();
  const auto count = [&](packet::Place place) {
    uint16_t& position = positions[place];
    if (position >= counts.size() || counts[position].place != place) {
      position = counts.size();
      counts.push_back({place});
    }
    ++counts[position].packets;
  };
  for_each_group(block.groups, [&](const Group& group) { for_each_place(track.flow(group.flow), count); });
  return counts;
}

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
    for (const batch::PlaceCount count : by_samples ? places_of_samples(track, block) : block.places())
      add(block.slot, count.place, count.packets);
  }
}

void Volumes::add(Slot slot, packet::Place place, int64_t packets) {
  if (place == packet::tunnel_place) return;
  count_again(slot, place, packets);
  // All but ESP have one destination each. An echo reply counts twice, which is within the rounding.
  if (place / packet::places_of_a_kind != 1) all_.add(slot, packets);
}

const Series& Volumes::operator[](packet::Place place) const {
  static const Series none;
  const auto found = by_place_.find(place);
  return found != by_place_.end() ? found->second : none;
}

}  // namespace sojourn::match
