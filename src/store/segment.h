// One file of saved parts (docs/formats/input.md). Private to the input store.
//
// A part is saved as one record for each shard's slices and then a label, which holds the header and the records'
// sizes. So a shard reads and checks its own few bytes, and not the whole batch.
#pragma once

#include "base/record_file.h"
#include "store/input_store.h"

namespace sojourn::store {

struct SegmentEntry {
  BatchId id;
  ShardSet shards = 0;
  uint32_t label_offset = 0;
  uint32_t label_size = 0;
};

struct Label {
  ShardSet shards = 0;
  std::shared_ptr<const batch::Header> header;
  std::vector<std::pair<Shard, Extent>> records;
};

/// Where each part lies in a segment.
class SegmentIndex {
 public:
  /// Reads the whole file. Fails only on a format that this release does not know.
  [[nodiscard]] static Result<SegmentIndex> read(const File& file);
  /// Reads only the footer, if the file ends in one that is intact. Damage elsewhere then shows when a part is read.
  [[nodiscard]] static std::optional<SegmentIndex> read_footer(const File& file);
  /// The record that ends a segment to which nothing more will be added.
  [[nodiscard]] Bytes footer() const;

  void add(std::span<const SegmentEntry> entries);
  [[nodiscard]] std::span<const SegmentEntry> find(const BatchId& id) const;
  /// In order of id.
  [[nodiscard]] const std::vector<SegmentEntry>& entries() const { return entries_; }
  [[nodiscard]] bool damaged() const { return damaged_; }
  /// The disk refused some of the file, so another try may find more.
  [[nodiscard]] bool partly_unread() const { return partly_unread_; }
  /// It has a footer, so its writer saw every sync of its parts succeed.
  [[nodiscard]] bool complete() const { return complete_; }

 private:
  std::vector<SegmentEntry> entries_;
  bool damaged_ = false;
  bool partly_unread_ = false;
  bool complete_ = false;
};

/// Keeps its buffers from one call to the next.
class SegmentWriter {
 public:
  /// Appends `parcels` without syncing, and returns where they lie.
  [[nodiscard]] Result<std::vector<SegmentEntry>> write(File& file, std::span<const Parcel> parcels);

 private:
  ByteWriter out_;
};

[[nodiscard]] Result<Label> read_label(const File& file, const SegmentEntry& entry);
/// The same, for a parcel that has just been written.
[[nodiscard]] Result<Label> label_of(const Parcel& parcel, const SegmentEntry& entry);
/// Adds to `part` the header, and the slices of those of `shards` that the label has and `part` lacks.
[[nodiscard]] Result<> read_part(const File& file, const Label& label, ShardSet shards, Part& part);

}  // namespace sojourn::store
