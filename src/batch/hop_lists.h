// A header lists the smallest digests of each direction, so that a site's stages can be compared.
#pragma once

#include <algorithm>

#include "batch/batch.h"

namespace sojourn::batch {

inline constexpr size_t most_hop_samples_per_direction = 16;

/// Whether the list has every sample of that direction, and not just the smallest.
inline bool lists_all_hops(const Header& header, Direction direction) {
  if (const auto& whole = header.additions.value.whole_hop_lists) return (*whole)[static_cast<size_t>(direction)];
  const size_t listed = header.hop_samples.size();
  const size_t its_way = std::ranges::count(header.hop_samples, direction, &HopSample::direction);
  // Both directions have the same room, so the shorter list is whole. Records are counted after thinning.
  return 2 * its_way < listed ||
         (header.records <= listed && header.shed_bits[0] == 0 && its_way < most_hop_samples_per_direction);
}

}  // namespace sojourn::batch
