// A mirror that has stopped leaves its port with the frames that any port gets. They are *hollow*: they do not show
// that the tap can see (docs/capture-health.md).
#pragma once

#include "packet/dissect.h"

namespace sojourn::packet {

/// Whether the frame is the capturing host's own, or is addressed to a group.
[[nodiscard, gnu::always_inline]] inline bool reaches_any_port(const Frame& frame) {
  return frame.own || (frame.link_type == link::ethernet && !frame.bytes.empty() && (frame.bytes[0] & 1) != 0);
}

/// Routers greet each other on the link that is tapped, and not on the tap's.
[[nodiscard]] bool is_greeting(const IpPacket& packet);

/// Give it the frames that are on no lane and in no tunnel, in order.
class HollowFrames {
 public:
  /// `packet` is null if the frame holds none.
  [[nodiscard]] bool is_hollow(const Frame& frame, const IpPacket* packet);

 private:
  std::array<uint64_t, most_interfaces> last_broadcasts_{};
};

}  // namespace sojourn::packet
