// The labels of the parts that were saved last. Every shard reads each live part, and a label costs more to find, read
// and decode than one shard's slices do. Private to the input store. Any thread may call.
#pragma once

#include <mutex>

#include "store/segment.h"

namespace sojourn::store {

class RecentLabels {
 public:
  struct Entry {
    std::shared_ptr<const File> file;
    Label label;
  };

  void add(const BatchId& id, Entry entry);
  /// Null if it is not here. Of a batch that was saved in several parts, it gives the last.
  [[nodiscard]] std::shared_ptr<const Entry> find(const BatchId& id) const;
  /// Forgets what was added before the last call.
  void age();

 private:
  struct Hash {
    size_t operator()(const BatchId& id) const { return uint64_t{id.probe} << 32 ^ static_cast<uint64_t>(id.slot); }
  };
  using Entries = boost::unordered_flat_map<BatchId, std::shared_ptr<const Entry>, Hash>;

  mutable std::mutex mutex_;
  Entries young_;
  Entries old_;
};

}  // namespace sojourn::store
