// How many bytes of its digest a record has beyond its word (docs/selection.md#false-matches).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "batch/shedding.h"

namespace sojourn::batch {

class DigestWidths {
 public:
  /// Sets each draft's `spill_bytes`. With no `budget_bytes` they are about to be shed, so their records do not count.
  void choose(std::span<Draft> drafts, Nanos loss_wait, size_t budget_bytes) const;
  /// Once for each slot, with the records that are sent.
  void note(std::span<const Draft> drafts);

 private:
  boost::unordered_flat_map<std::pair<Peer, Direction>, size_t> recent_;  // Records of about the last 2 s.
};

}  // namespace sojourn::batch
