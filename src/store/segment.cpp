#include "store/segment.h"

#include <algorithm>

#include "base/salvaged.h"

namespace sojourn::store {
namespace {

constexpr Format label_format{"a saved batch", 1};
constexpr Format footer_format{"a segment's footer", 1};
/// A footer starts with this, where a label has its version.
constexpr uint8_t footer_mark = 255;
/// A slow disk makes large groups. A fresh buffer for the whole of each would make it slower still.
constexpr size_t piece_bytes = 512 << 10;
constexpr size_t largest_idle_buffer_bytes = 8 << 20;

struct SavedLabel {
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

SavedLabel saved_label_of(const Parcel& parcel) {
  SavedLabel label{parcel.id, parcel.shards, parcel.header, {}};
  label.sizes.reserve(parcel.records.size());
  for (const auto& [shard, record] : parcel.records) label.sizes.emplace_back(shard, record.size());
  return label;
}

Result<Label> decode(const SavedLabel& saved, const SegmentEntry& entry) {
  auto report = batch::decode_report(saved.header);
  SOJOURN_TRY(report);
  auto* bare = std::get_if<batch::Batch>(&*report);
  if (bare == nullptr) return fail("{} has no header", label_format.name);
  Label label{saved.shards, std::make_shared<const batch::Header>(std::move(bare->header)), {}};
  label.records.reserve(saved.sizes.size());
  uint64_t offset = entry.label_offset - saved.slice_bytes();
  for (const auto& [shard, size] : saved.sizes)
    label.records.emplace_back(shard, Extent{std::exchange(offset, offset + size), size});
  return label;
}

}  // namespace

Result<SegmentIndex> SegmentIndex::read(const File& file) {
  SegmentIndex index;
  Result<> known_version;
  uint64_t intact_from = 0;
  uint64_t intact_to = 0;
  const Salvaged salvaged(file);
  const auto scan = scan_records(salvaged, [&](Extent extent, ByteView payload) {
    if (std::exchange(intact_to, extent.offset + extent.size) != extent.offset) intact_from = extent.offset;
    index.complete_ = !payload.empty() && payload.front() == footer_mark;
    if (!payload.empty() && (payload.front() == slices_mark || payload.front() == footer_mark)) return;
    const auto label = unpack<SavedLabel>(label_format, payload);
    if (!label) {
      known_version = fail(label.error());
    } else if (label->slice_bytes() <= extent.offset - intact_from) {
      index.entries_.push_back({label->id, label->shards, static_cast<uint32_t>(extent.offset), extent.size});
    }
  });
  SOJOURN_TRY(known_version);
  std::ranges::stable_sort(index.entries_, {}, &SegmentEntry::id);
  index.damaged_ = !scan || scan->damaged_bytes > 0 || scan->intact_end < file.size();
  index.partly_unread_ = salvaged.has_holes();
  return index;
}

std::optional<SegmentIndex> SegmentIndex::read_footer(const File& file) {
  const auto tail = file.read(file.size() - sizeof(uint32_t), sizeof(uint32_t));
  const uint32_t size = tail ? ByteReader(*tail).fixed<uint32_t>() : 0;
  if (size < record_header_bytes + sizeof footer_mark + sizeof size || size > file.size()) return std::nullopt;
  const auto payload = read_record(file, {file.size() - size, size});
  if (!payload || payload->view().front() != footer_mark) return std::nullopt;
  const ByteView packed =
      payload->view().subspan(sizeof footer_mark, payload->size() - sizeof footer_mark - sizeof size);
  auto entries = unpack<std::vector<SegmentEntry>>(footer_format, packed);
  if (!entries) return std::nullopt;
  SegmentIndex index;
  index.add(*entries);
  index.complete_ = true;
  return index;
}

Bytes SegmentIndex::footer() const {
  ByteWriter out;
  frame_record(out, [&] {
    out.fixed(footer_mark);
    out.raw(pack(footer_format, entries_));
    out.fixed(static_cast<uint32_t>(out.view().size() + sizeof(uint32_t)));
  });
  return out.take();
}

void SegmentIndex::add(std::span<const SegmentEntry> entries) {
  const auto added = entries_.insert(entries_.end(), entries.begin(), entries.end());
  std::ranges::stable_sort(added, entries_.end(), {}, &SegmentEntry::id);
  std::ranges::inplace_merge(entries_, added, {}, &SegmentEntry::id);
}

std::span<const SegmentEntry> SegmentIndex::find(const BatchId& id) const {
  return std::ranges::equal_range(entries_, id, {}, &SegmentEntry::id);
}

Result<std::vector<SegmentEntry>> SegmentWriter::write(File& file, std::span<const Parcel> parcels) {
  std::vector<SegmentEntry> entries;
  const uint64_t start = file.size();
  for (auto next = parcels.begin(); next != parcels.end();) {
    out_.clear();
    for (; next != parcels.end() && out_.view().size() < piece_bytes; ++next) {
      for (const auto& [shard, record] : next->records) out_.raw(record.view());
      const size_t before = out_.view().size();
      frame_record(out_, pack(label_format, saved_label_of(*next)));
      entries.push_back({next->id, next->shards, static_cast<uint32_t>(file.size() + before),
                         static_cast<uint32_t>(out_.view().size() - before)});
    }
    SOJOURN_TRY(file.append(out_.view()).or_else([&](const Error&) { std::ignore = file.truncate(start); }));
  }
  if (out_.view().size() > largest_idle_buffer_bytes) out_ = {};
  return entries;
}

Result<Label> read_label(const File& file, const SegmentEntry& entry) {
  return read_record(file, {entry.label_offset, entry.label_size})
      .and_then([](const SharedBytes& payload) { return unpack<SavedLabel>(label_format, payload); })
      .and_then([&entry](const SavedLabel& saved) { return decode(saved, entry); });
}

Result<Label> label_of(const Parcel& parcel, const SegmentEntry& entry) {
  return decode(saved_label_of(parcel), entry);
}

Result<> read_part(const File& file, const Label& label, ShardSet shards, Part& part) {
  constexpr size_t usual_slices = 8;
  const ShardSet wanted = shards & label.shards & ~part.shards;
  if (wanted == 0) return {};
  std::vector<batch::EncodedSlice> slices = part.slices;
  for (const auto& [shard, extent] : label.records) {
    if (!has(wanted, shard)) continue;
    const auto payload = read_record(file, extent);
    SOJOURN_TRY(payload);
    slices.reserve(usual_slices);
    unpack_slices(*payload, slices);
  }
  if (!std::has_single_bit(part.shards | wanted))
    std::ranges::sort(slices, {},
                      [](const batch::EncodedSlice& slice) { return std::pair(slice.peer, slice.direction); });
  part = {part.shards | wanted, label.header, std::move(slices)};
  return {};
}

}  // namespace sojourn::store
