// XDP keeps only the head of each frame. This notices traffic for which that is too little.
#pragma once

#include <array>

#include "packet/layers.h"

namespace sojourn::packet {

class HeadCheck {
 public:
  /// Whether whole frames are needed, since heads have lately been too short. It looks at every frame of a quiet tap,
  /// and at a share of a busy one's. `now` is on the steady clock.
  [[nodiscard]] bool needs_whole(std::span<const Frame> frames, Nanos now);

 private:
  struct Head {
    uint64_t hash = 0;
    uint32_t times_seen = 0;
  };

  [[nodiscard]] bool is_too_short(const Frame& head);

  Layers layers_;
  std::array<Head, 256> heads_{};
  Nanos spent_until_{};
  Nanos needed_until_{};
};

}  // namespace sojourn::packet
