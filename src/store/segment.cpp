#include "store/segment.h"

#include <algorithm>

namespace sojourn::store {
namespace {

constexpr Format label_format{"a saved batch", 1};
/// Where a label has its version, a record of slices has this.
constexpr uint8_t slices_mark = 0;
constexpr size_t largest_idle_buffer_bytes = 8 << 20;

struct Label {
  BatchId id;
  ShardSet shards = 0;
  SharedBytes header;                             ///< As a batch with no slices.
  std::vector<std::pair<Shard, uint32_t>> sizes;  ///< Of the records that come just before, in order.

  [[nodiscard]] uint64_t slice_bytes() const {
    uint64_t bytes = 0;
    for (const auto& [shard, size] : sizes) bytes += size;
    return bytes;
  }
};

}  // namespace

Result<SegmentIndex> SegmentIndex::read(const File& file) {
  SegmentIndex index;
  Result<> known_version;
  uint64_t intact_from = 0;
  uint64_t intact_to = 0;
  const auto scan = scan_records(file, [&](Extent extent, ByteView payload) {
    if (std::exchange(intact_to, extent.offset + extent.size) != extent.offset) intact_from = extent.offset;
    if (!payload.empty() && payload.front() == slices_mark) return;
    const auto label = unpack<Label>(label_format, payload);
    if (!label) {
      known_version = fail(label.error());
    } else if (label->slice_bytes() <= extent.offset - intact_from) {
      index.entries_.push_back({label->id, label->shards, static_cast<uint32_t>(extent.offset), extent.size});
    }
  });
  SOJOURN_TRY(known_version);
  std::ranges::stable_sort(index.entries_, {}, &SegmentEntry::id);
  index.damaged_ = !scan || scan->damaged_bytes > 0 || scan->intact_end < file.size();
  return index;
}

void SegmentIndex::add(std::span<const SegmentEntry> entries) {
  const auto added = entries_.insert(entries_.end(), entries.begin(), entries.end());
  std::ranges::stable_sort(added, entries_.end(), {}, &SegmentEntry::id);
  std::ranges::inplace_merge(entries_, added, {}, &SegmentEntry::id);
}

std::span<const SegmentEntry> SegmentIndex::find(const BatchId& id) const {
  return std::ranges::equal_range(entries_, id, {}, &SegmentEntry::id);
}

Result<std::vector<SegmentEntry>> SegmentWriter::write(File& file, std::span<const Part> parts) {
  out_.clear();
  std::vector<SegmentEntry> entries;
  std::vector<std::pair<Shard, const batch::EncodedSlice*>> by_shard;
  const uint64_t start = file.size();
  for (const Part& part : parts) {
    Label label{part.id(), part.shards, batch::encode_report(batch::Batch{part.batch.header, {}}), {}};
    by_shard.clear();
    for (const batch::EncodedSlice& slice : part.batch.slices)
      by_shard.emplace_back(shard_of(part.batch.header, slice), &slice);
    std::ranges::sort(by_shard);
    for (auto next = by_shard.begin(); next != by_shard.end();) {
      const Shard shard = next->first;
      payload_.clear();
      payload_.fixed(slices_mark);
      for (; next != by_shard.end() && next->first == shard; ++next) put(payload_, *next->second);
      frame_record(out_, payload_.view());
      label.sizes.emplace_back(shard, record_header_bytes + payload_.view().size());
    }
    const size_t before = out_.view().size();
    frame_record(out_, pack(label_format, label));
    entries.push_back({label.id, part.shards, static_cast<uint32_t>(start + before),
                       static_cast<uint32_t>(out_.view().size() - before)});
  }
  const Result<> appended = file.append(out_.view());
  if (out_.view().size() > largest_idle_buffer_bytes) out_ = {};
  return appended.map([&] { return std::move(entries); });
}

Result<> read_part(const File& file, const SegmentEntry& entry, ShardSet shards, Part& part) {
  const ShardSet wanted = shards & entry.shards & ~part.shards;
  if (wanted == 0) return {};
  const auto label = read_record(file, {entry.label_offset, entry.label_size}).and_then([](const SharedBytes& payload) {
    return unpack<Label>(label_format, payload);
  });
  SOJOURN_TRY(label);
  auto bare = batch::decode_report(label->header);
  SOJOURN_TRY(bare);
  std::vector<batch::EncodedSlice> slices = part.batch.slices;
  uint64_t offset = entry.label_offset - label->slice_bytes();
  for (const auto& [shard, size] : label->sizes) {
    const Extent extent{std::exchange(offset, offset + size), size};
    if (!has(wanted, shard)) continue;
    const auto payload = read_record(file, extent);
    SOJOURN_TRY(payload);
    ByteReader in(*payload);
    for (in.raw(sizeof slices_mark); !in.rest().empty();) get(in, slices.emplace_back());
  }
  std::ranges::sort(slices, {},
                    [](const batch::EncodedSlice& slice) { return std::pair(slice.peer, slice.direction); });
  part = {part.shards | wanted, {std::move(std::get<batch::Batch>(*bare).header), std::move(slices)}};
  return {};
}

}  // namespace sojourn::store
