// A quiet probe's part has a few bytes for each of many shards, and a system call for each would cost more than the
// matching. So the first shard reads all of it, for the others too. Private to the input store. Any thread may call.
#pragma once

#include <deque>
#include <mutex>

#include "base/record_file.h"
#include "base/time.h"

namespace sojourn::store {

class SmallParts {
 public:
  static constexpr size_t largest_bytes = 32 << 10;
  /// Shards that are on time read a part within this of each other. One that has gone is read again.
  static constexpr Slot kept_slots = 6;
  static constexpr size_t most_kept_bytes = 32 << 20;

  /// A view of `file` for reading within `part`. This object must outlive its use.
  [[nodiscard]] std::shared_ptr<const File> view(std::shared_ptr<const File> file, Extent part, Slot slot);

 private:
  class View;

  void keep(Slot slot, std::shared_ptr<const Bytes> bytes);

  std::mutex mutex_;  // Guards the rest.
  std::deque<std::pair<Slot, std::shared_ptr<const Bytes>>> kept_;
  size_t kept_bytes_ = 0;
};

}  // namespace sojourn::store
