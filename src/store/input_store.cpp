#include "store/input_store.h"

namespace sojourn::store {

size_t Part::bytes() const {
  size_t bytes = 0;
  for (const batch::EncodedSlice& slice : batch.slices) bytes += slice.bytes.size();
  return bytes;
}

Shard shard_of(const batch::Header& header, const batch::EncodedSlice& slice) {
  return shard_of(config::Lane::between(header.site, slice.peer));
}

Part cut_part(const batch::Batch& batch, ShardSet shards) {
  Part part{shards, {batch.header, {}}};
  part.batch.slices.reserve(batch.slices.size());
  for (const batch::EncodedSlice& slice : batch.slices) {
    if (has(shards, shard_of(batch.header, slice))) part.batch.slices.push_back(slice);
  }
  return part;
}

Holding holding_of(const BatchId& id, ShardSet shards) {
  return {id.probe, id.incarnation, shards, SlotRange{id.slot, id.slot + 1}};
}

ShardSet Needs::shards_needing(config::SiteId site, Slot slot) const {
  ShardSet shards = 0;
  for (const auto& [lane, slots] : lanes) {
    if ((lane.low == site || lane.high == site) && slots.contains(slot)) shards |= only(shard_of(lane));
  }
  return shards;
}

void Needs::thin(batch::Batch& batch) const {
  const batch::Header& header = batch.header;
  std::erase_if(batch.slices, [&](const batch::EncodedSlice& slice) {
    const auto lane = lanes.find(config::Lane::between(header.site, slice.peer));
    return lane == lanes.end() || !lane->second.contains(header.slot);
  });
}

}  // namespace sojourn::store
