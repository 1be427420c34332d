// The flow keys that both ends of a connection remember. Each end makes the same calls, so they stay alike.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "batch/slice_layout.h"

namespace sojourn::batch {

/// The keys of flows with higher numbers are not remembered.
inline constexpr uint32_t most_flow_numbers = 1 << 17;

class FlowDictionary {
 public:
  /// The keys of one lane, direction and family, by number. It has room for `size` of them, or for most_flow_numbers if
  /// that is less. Entries start as zeros. Valid until the next call.
  [[nodiscard]] std::span<uint8_t> table(Peer peer, Direction direction, size_t family, uint64_t size) {
    const Name name = name_of(peer, direction, family);
    const size_t wanted = std::min<uint64_t>(size, most_flow_numbers) * key_bytes[family];
    Bytes* table = &tables_[name];
    if (wanted <= table->size()) return *table;
    bytes_ += wanted - table->size() + (table->empty() ? bytes_for_a_table : 0);
    if (bytes_ > most_bytes) {
      tables_.clear();
      table = &tables_[name];
      bytes_ = wanted + bytes_for_a_table;
    }
    // Tables grow by a few flows at a time, so doubling would leave a quarter of their memory unused.
    if (wanted > table->capacity()) table->reserve(wanted + wanted / 8);
    table->resize(wanted);
    return *table;
  }

  /// Where those keys lie now, for prefetching only. Null if there are none.
  [[nodiscard]] const uint8_t* place_of(Peer peer, Direction direction, size_t family) const {
    const auto found = tables_.find(name_of(peer, direction, family));
    return found != tables_.end() ? found->second.data() : nullptr;
  }

 private:
  using Name = std::pair<Peer, size_t>;

  static Name name_of(Peer peer, Direction direction, size_t family) {
    return {peer, static_cast<size_t>(direction) * family_count + family};
  }

  /// Room for all the flows that a slicer numbers. Past it, everything is forgotten.
  static constexpr size_t most_bytes = 8 << 20;
  static constexpr size_t bytes_for_a_table = 64;

  boost::unordered_flat_map<Name, Bytes> tables_;
  size_t bytes_ = 0;
};

}  // namespace sojourn::batch
