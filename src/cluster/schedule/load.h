// How a collector is coping, as it tells its peers in every beat (docs/formats/peers.md).
#pragma once

#include <boost/describe/enum.hpp>

#include "batch/thinning.h"

namespace sojourn::cluster {

/// What live work has too little of: time to match it, time to save it, or memory.
BOOST_DEFINE_FIXED_ENUM_CLASS(Shortage, uint8_t, none, matching, saving, memory)

struct Load {
  bool strained = false;  ///< Its loop or some shard is late, or has just been.
  /// By how many seconds its slowest shard has fallen behind input that is all there.
  uint8_t lag = 0;
  batch::Thinning thinning;  ///< What it needs of the probes.
  Shortage shortage{};       ///< Why it needs that.

  bool operator==(const Load&) const = default;
};

}  // namespace sojourn::cluster
