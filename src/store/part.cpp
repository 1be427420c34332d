#include "store/part.h"

#include "base/record_file.h"

namespace sojourn::store {

size_t Part::bytes() const {
  size_t bytes = 0;
  for (const batch::EncodedSlice& slice : slices) bytes += slice.bytes.size();
  return bytes;
}

size_t Parcel::bytes() const {
  size_t bytes = header.size();
  for (const auto& [shard, record] : records) bytes += record.size();
  return bytes;
}

Shard shard_of(const batch::Header& header, const batch::EncodedSlice& slice) {
  return shard_of(batch::lane_of(header.site, slice));
}

Holding holding_of(const BatchId& id, ShardSet shards) {
  return {id.probe, id.incarnation, shards, SlotRange{id.slot, id.slot + 1}};
}

Parcel pack_parcel(const batch::Batch& batch, ShardSet shards) {
  constexpr size_t most_bytes_beside_a_slice = 16;
  const batch::Header& header = batch.header;
  std::array<boost::container::small_vector<const batch::EncodedSlice*, 16>, shard_count> by_shard;
  ShardSet filled = 0;
  size_t bytes = shard_count * (record_header_bytes + sizeof slices_mark);
  for (const batch::EncodedSlice& slice : batch.slices) {
    const Shard shard = shard_of(header, slice);
    by_shard[shard].push_back(&slice);
    filled |= only(shard);
    bytes += slice.bytes.size() + most_bytes_beside_a_slice;
  }
  ByteWriter out;
  out.reserve(bytes);
  std::array<size_t, shard_count> ends{};
  for (const Shard shard : each(filled & shards)) {
    frame_record(out, [&out, &slices = by_shard[shard]] {
      out.fixed(slices_mark);
      for (const batch::EncodedSlice* slice : slices) put(out, *slice);
    });
    ends[shard] = out.view().size();
  }
  Parcel parcel{
      {header.probe, header.slot, header.incarnation}, shards, batch::encode_report(batch::Batch{header, {}})};
  parcel.records.reserve(std::popcount(filled & shards));
  const SharedBytes all = out.take();
  size_t begin = 0;
  for (const Shard shard : each(filled & shards)) {
    parcel.records.emplace_back(shard, all.share(all.view().subspan(begin, ends[shard] - begin)));
    begin = ends[shard];
  }
  return parcel;
}

Parcel cut_parcel(const Parcel& parcel, ShardSet shards) {
  Parcel cut{parcel.id, shards, parcel.header};
  cut.records.reserve(std::min<size_t>(parcel.records.size(), std::popcount(shards)));
  for (const auto& record : parcel.records) {
    if (has(shards, record.first)) cut.records.push_back(record);
  }
  return cut;
}

void unpack_slices(const SharedBytes& payload, std::vector<batch::EncodedSlice>& slices) {
  ByteReader in(payload);
  for (in.raw(sizeof slices_mark); !in.rest().empty();) get(in, slices.emplace_back());
}

}  // namespace sojourn::store
