// Looks a flow up in the lists of thinned flows of many slices at once.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "match/input/block.h"

namespace sojourn::match {

class ThinnedIndex {
 public:
  explicit ThinnedIndex(std::span<const Block> blocks);

  /// The most that any of the blocks lists for the flow, or 0.
  [[nodiscard]] uint8_t shed_bits(const FlowKey& flow, bool is_watched) const;
  /// The same, remembered under the flow's id in the blocks' own track.
  [[nodiscard]] uint8_t shed_bits(FlowId id, const FlowKey& flow, bool is_watched);
  [[nodiscard]] bool lists_core(uint32_t core) const { return cores_.contains(core); }

 private:
  static constexpr uint8_t not_asked = UINT8_MAX;

  boost::unordered_flat_map<uint64_t, uint8_t> by_tag_;
  boost::unordered_flat_set<uint32_t> cores_;
  uint64_t widths_ = 0;           // A bit for each width of tag in use.
  std::vector<uint8_t> answers_;  // By flow, unwatched and then watched.
};

}  // namespace sojourn::match
