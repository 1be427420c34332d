#include "store/remnant.h"

namespace sojourn::store {
namespace {

/// Each is synced, so that live input never queues behind much of a copy.
constexpr size_t remnant_piece_bytes = 4 << 20;

}  // namespace

Remnant::Remnant(const File& file, const SegmentIndex& index, const Needs& needs) : file_(file), needs_(needs) {
  for (const SegmentEntry& entry : index.entries()) {
    if (!needs.any.contains(entry.id.slot)) continue;
    auto label = read_label(file, entry);
    whole_ &= label.has_value();
    if (!label) continue;
    ShardSet shards = needs.shards_for(*label->header);
    if (shards == 0) continue;
    // A shard with no slices costs nothing, and a lane that a later network file adds may need to know that it had
    // none.
    ShardSet filled = 0;
    for (const auto& [shard, extent] : label->records) filled |= only(shard);
    shards = (shards | ~filled) & label->shards;
    if (shards == 0) continue;
    std::erase_if(label->records, [shards](const auto& record) { return !has(shards, record.first); });
    bytes_ += entry.label_size;
    for (const auto& [shard, extent] : label->records) bytes_ += extent.size;
    parts_.emplace_back(std::move(*label), shards);
  }
}

Result<std::vector<SegmentEntry>> Remnant::copy_to(File& file) {
  SegmentWriter writer;
  std::vector<SegmentEntry> entries;
  for (auto next = parts_.begin(); next != parts_.end();) {
    std::vector<Parcel> piece;
    for (size_t bytes = 0; next != parts_.end() && bytes < remnant_piece_bytes; ++next) {
      Part part;
      SOJOURN_TRY(read_part(file_, next->first, next->second, part).or_else([this](const Error&) { whole_ = false; }));
      batch::Batch batch = part.batch();
      needs_.thin(batch);
      bytes += piece.emplace_back(pack_parcel(batch, part.shards)).bytes();
    }
    const auto written = writer.write(file, piece);
    SOJOURN_TRY(written);
    SOJOURN_TRY(file.sync());
    entries.insert(entries.end(), written->begin(), written->end());
  }
  return entries;
}

}  // namespace sojourn::store
