// The batches of one shard that were read last, with the slices that no lane has taken yet.
//
// A batch is saved as one record for each shard, but each lane has a matcher of its own. So whichever lane first needs
// a batch reads it, and leaves the other lanes' slices here. Any thread may call.
#pragma once

#include <atomic>
#include <mutex>

#include "store/part.h"

namespace sojourn::cluster {

/// The part's header, with the slices of one lane. They share its bytes.
[[nodiscard]] store::Part share_of(const store::Part& part, config::Lane lane);

class Shelf {
 public:
  /// When it holds more than `most_bytes`, it starts again empty.
  explicit Shelf(size_t most_bytes = SIZE_MAX) : most_bytes_(most_bytes) {}

  /// Does nothing if the batch is here already.
  void put(const store::BatchId& id, const store::Part& part);
  /// The lane's share, unless the batch is not here or that share has gone. It stays for another if `leaves_it`.
  [[nodiscard]] std::optional<store::Part> take(const store::BatchId& id, config::Lane lane, bool leaves_it);
  /// Call once a second. Forgets what has been here for long enough.
  void age();
  void clear();

 private:
  struct Entry {
    store::Part part;
    boost::container::small_vector<config::Lane, 2> taken;
    uint64_t kept_until = 0;
  };
  struct Hash {
    size_t operator()(const store::BatchId& id) const { return boost::hash_value(std::pair(id.probe, id.slot)); }
  };

  std::mutex mutex_;
  boost::unordered_flat_map<store::BatchId, Entry, Hash> entries_;
  uint64_t age_ = 0;
  size_t most_bytes_;
  std::atomic<size_t> bytes_put_ = 0;
};

}  // namespace sojourn::cluster
