#include "store/input_store.h"

namespace sojourn::store {

Part cut_part(const batch::Batch& batch, ShardSet shards) {
  const batch::Header& header = batch.header;
  batch::Batch kept{header, {}};
  for (const batch::EncodedSlice& slice : batch.slices) {
    if (has(shards, shard_of(config::Lane::between(header.site, slice.peer)))) kept.slices.push_back(slice);
  }
  return {{header.probe, header.slot, header.incarnation}, shards, batch::encode_report(std::move(kept))};
}

ShardSet Needs::shards_needing(config::SiteId site, Slot slot) const {
  ShardSet shards = 0;
  for (const auto& [lane, slots] : lanes) {
    if ((lane.low == site || lane.high == site) && slots.contains(slot)) shards |= only(shard_of(lane));
  }
  return shards;
}

Part Needs::thin(batch::Batch batch, ShardSet shards) const {
  const batch::Header& header = batch.header;
  std::erase_if(batch.slices, [&](const batch::EncodedSlice& slice) {
    const auto lane = lanes.find(config::Lane::between(header.site, slice.peer));
    return lane == lanes.end() || !lane->second.contains(header.slot);
  });
  return cut_part(batch, shards & shards_needing(header.site, header.slot));
}

}  // namespace sojourn::store
