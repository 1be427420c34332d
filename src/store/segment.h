// One file of saved parts. Private to the input store.
#pragma once

#include "base/record_file.h"
#include "store/input_store.h"

namespace sojourn::store {

struct SegmentEntry {
  ShardSet shards = 0;
  Extent extent;
};

/// An open segment file, and where each part lies in it.
struct SegmentIndex {
  std::shared_ptr<File> file;
  std::multimap<BatchId, SegmentEntry> entries;
  bool damaged = false;

  [[nodiscard]] static Result<SegmentIndex> read(Disk& disk, const std::string& name);
};

/// Appends `parts` without syncing, and returns where they lie.
[[nodiscard]] Result<std::multimap<BatchId, SegmentEntry>> write_parts(File& file, std::span<const Part> parts);
[[nodiscard]] Result<batch::Batch> read_part(const File& file, Extent extent);
[[nodiscard]] Result<batch::Batch> decode_part(const Part& part);

}  // namespace sojourn::store
