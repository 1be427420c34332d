// Copies that the WAN made of bytes which it also rewrote, so that no earlier stage has a record to count them by.
//
// The source's other packets speak for them. Many pairs that arrive at one distance are copies, if no twins leave at a
// distance that would give it.
#pragma once

#include "match/fate/neighbours.h"
#include "match/fate/twins/habits.h"

namespace sojourn::match {

class RewrittenCopies {
 public:
  /// The near stage must be the first behind the WAN. The source's stages are required.
  explicit RewrittenCopies(Window& window);

  /// For a group's only two sightings at the near stage.
  [[nodiscard]] bool include(const Sighting& first, const Sighting& second) const;

 private:
  std::vector<std::pair<NodeSet, DelayRange>> lags_;
};

}  // namespace sojourn::match
