// XDP keeps only the head of each frame. This notices traffic for which that is too little.
#pragma once

#include <vector>

#include "packet/layers.h"

namespace sojourn::packet {

class HeadCheck {
 public:
  /// Whether whole frames are needed, since heads have lately been too short. It looks at every frame of a quiet tap,
  /// and at a share of a busy one's. `now` is on the steady clock.
  [[nodiscard]] bool needs_whole(std::span<const Frame> frames, Nanos now);

 private:
  [[nodiscard]] bool is_too_short(const Frame& head);

  Layers layers_;
  /// Hashes, with room for more than are looked at in a second.
  std::vector<uint64_t> heads_ = std::vector<uint64_t>(1 << 16);
  Nanos spent_until_{};
  Nanos needed_until_{};
};

}  // namespace sojourn::packet
