// Gives each flow that a probe has lately sampled a small number, by which the report link remembers its key.
#pragma once

#include <map>
#include <queue>

#include "batch/repeats.h"

namespace sojourn::batch {

/// A flow with records in this slot.
struct NumberedFlow {
  const packet::Sample* first = nullptr;
  uint32_t number = 0;  ///< Unique within its peer, direction and family.
  uint32_t records = 0;
  bool is_new = false;  ///< No recent batch has held its key.
};

/// Serves one probe, slot after slot.
class FlowNumbers {
 public:
  /// Starts a slot. Returns its flows, and sets each record's index among them. Valid until the next call.
  [[nodiscard]] std::span<const NumberedFlow> number(std::span<Kept> records);
  /// The indices of those flows, by peer, direction, family and number.
  [[nodiscard]] std::span<const uint32_t> order() const { return order_; }
  /// For a new flow whose records were all shed.
  void forget(const FlowKey& flow);

 private:
  /// Hands out the lowest free number, which keeps the gaps between the numbers in use small.
  struct Pool {
    Peer peer = 0;
    Direction direction = Direction::outbound;
    uint32_t next = 0;
    std::priority_queue<uint32_t, std::vector<uint32_t>, std::greater<>> freed;
    std::vector<uint64_t> in_slot;  ///< A bit for each number.
    std::vector<uint32_t> indices;  ///< By number, among the slot's flows.
  };

  /// One cache line.
  struct alignas(64) Entry {
    FlowKey flow;
    bool used = false;
    bool recurs = false;
    Pool* pool = nullptr;  ///< Null while it has no number.
    uint32_t hash = 0;
    uint32_t number = 0;
    uint32_t last_slot = 0;
    uint32_t index = 0;  ///< Among the flows of that slot.
  };

  /// The flow's entry, or the unused one where it belongs.
  Entry& find(const FlowKey& flow, uint32_t hash);
  Entry& find_or_add(const FlowKey& flow, uint32_t hash);
  /// Keeps the entries that have numbers, in a table with room for `count`.
  void rebuild(size_t count);
  void open(const packet::Sample& sample, Entry& entry);
  void put_in_order();
  void expire();

  /// With linear probing. A library's table cannot be asked to fetch an entry ahead of time, and most lie outside the
  /// cache.
  std::vector<Entry> entries_ = std::vector<Entry>(16);
  size_t used_ = 0;
  std::vector<uint32_t> hashes_;
  std::map<std::tuple<Peer, Direction, size_t>, Pool> pools_;
  std::vector<NumberedFlow> flows_;
  std::vector<uint32_t> order_;
  uint32_t slot_ = 0;  ///< Counts calls, and may wrap.
};

}  // namespace sojourn::batch
