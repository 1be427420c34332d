#include "store/inventory.h"

#include <algorithm>

namespace sojourn::store {

boost::container::small_vector<Shard, shard_count> each(ShardSet shards) {
  boost::container::small_vector<Shard, shard_count> listed;
  for (shards &= all_shards; shards != 0; shards &= shards - 1) listed.push_back(first_of(shards));
  return listed;
}

Shard shard_of(config::Lane lane) {
  // Site ids are hashes already, so one multiplication spreads the pair well.
  const uint64_t mixed = ((uint64_t{lane.low} << 32) | lane.high) * 0x9e3779b97f4a7c15ULL;
  return static_cast<Shard>(((mixed >> 32) * shard_count) >> 32);
}

void Inventory::add(const Holding& holding) {
  if (holding.shards == 0 || holding.slots.empty()) return;
  OfProbe& holdings = probes_[holding.probe];
  const auto order = [](const Holding& item) { return std::pair(item.incarnation, item.shards); };
  const auto place = std::ranges::lower_bound(holdings, order(holding), {}, order);
  if (place != holdings.end() && order(*place) == order(holding)) {
    place->slots |= holding.slots;
  } else {
    holdings.insert(place, holding);
  }
}

void Inventory::remove(const Holding& holding) {
  const auto is_hit = [&holding](const Holding& held) { return held.slots.overlaps(holding.slots.hull()); };
  if (std::ranges::none_of(of(holding.probe), is_hit)) return;
  for (const Holding& held : std::exchange(probes_[holding.probe], {})) {
    const ShardSet hit = held.incarnation == holding.incarnation ? holding.shards : 0;
    add({held.probe, held.incarnation, held.shards, held.slots - holding.slots});
    add({held.probe, held.incarnation, held.shards & ~hit, held.slots & holding.slots});
  }
}

void Inventory::remove_shards(ShardSet shards) {
  Holdings holdings = list();
  probes_.clear();
  for (Holding& holding : holdings) {
    holding.shards &= ~shards;
    add(holding);
  }
}

Inventory::Holdings Inventory::spent(const RangeSet& needed) const {
  constexpr size_t few_holdings = 4;
  constexpr size_t few_ranges = 64;
  Holdings spent;
  for (const auto& [probe, holdings] : probes_) {
    for (const Holding& held : holdings) {
      if (holdings.size() > few_holdings && (held.slots & needed).empty()) {
        spent.push_back(held);
      } else if (held.slots.range_count() > few_ranges) {
        RangeSet old = held.slots - needed - *(held.slots.end() - 1);
        if (!old.empty()) spent.push_back({probe, held.incarnation, held.shards, std::move(old)});
      }
    }
  }
  return spent;
}

const Inventory::OfProbe& Inventory::of(config::ProbeId probe) const {
  static const OfProbe none;
  const auto found = probes_.find(probe);
  return found == probes_.end() ? none : found->second;
}

Inventory::Holdings Inventory::list() const {
  Holdings all;
  for (const auto& [probe, holdings] : probes_) all.insert(all.end(), holdings.begin(), holdings.end());
  return all;
}

ShardSet Inventory::shards_at(config::ProbeId probe, Slot slot) const {
  ShardSet shards = 0;
  for (const Holding& held : of(probe)) {
    if (held.slots.contains(slot)) shards |= held.shards;
  }
  return shards;
}

RangeSet Inventory::slots(config::ProbeId probe, uint64_t incarnation, ShardSet shards) const {
  const OfProbe& holdings = of(probe);
  RangeSet common(SlotRange{earliest_slot, latest_slot});
  while (shards != 0) {
    // Shards that lie in the same holdings have the same slots, so one of them answers for the rest.
    const Shard sample = first_of(shards);
    ShardSet alike = shards;
    RangeSet slots;
    for (const Holding& held : holdings) {
      if (held.incarnation != incarnation) continue;
      alike &= has(held.shards, sample) ? held.shards : ~held.shards;
      if (has(held.shards, sample)) slots |= held.slots;
    }
    common &= slots;
    shards &= ~alike;
  }
  return common;
}

}  // namespace sojourn::store
