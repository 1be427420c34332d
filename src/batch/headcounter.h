// Gives one batch's slices their headcounts (headcount.h), as far as the budget has room.
#pragma once

#include "batch/headcount.h"
#include "batch/shedding.h"
#include "batch/slicer.h"

namespace sojourn::batch {

/// Serves one probe, slot after slot.
class Headcounter {
 public:
  /// `drafts` are in order of peer and direction, and must stay as they are until write().
  void begin(std::span<Draft> drafts, const Sidelights& sidelights);
  /// Call with each record in order of time. `draft` is an index into `drafts`.
  void note_record(size_t draft, const packet::Sample& sample) {
    counted_[draft].ordinals.push_back(sample.ordinal);
    counted_[draft].waymarks.offer(sample);
  }
  /// Keeps as many as fit in `allowance` bytes.
  void note_ties(std::vector<std::pair<Filing, Tie>> ties, size_t allowance);
  /// Steady cores and ties are always written. The rest take up to `allowance` bytes: ordinals, the fewest first, then
  /// all servers or none, and then waymarks. Returns whether it wrote the servers.
  [[nodiscard]] bool write(size_t allowance);
  /// Call it after write(). Each slice with packets gets all of its specimens or none, and those with the fewest come
  /// first.
  void add_specimens(std::span<const packet::SpecimenFrame> frames, size_t allowance);

 private:
  struct Counted {
    std::vector<SteadyCore> steady;
    std::vector<PlaceCount> servers;
    std::vector<uint16_t> ordinals;
    WaymarkPicker waymarks;
    std::vector<Tie> ties;
    std::vector<uint64_t> specimens;  // Each has a name, a rank and a mark, in that order.
  };

  /// Null if the direction has no slice.
  [[nodiscard]] Counted* find(Peer peer, Direction direction);

  std::span<Draft> drafts_;
  std::vector<Counted> counted_;  // For each draft.
};

}  // namespace sojourn::batch
