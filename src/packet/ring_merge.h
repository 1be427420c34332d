// Several capture rings as one tap (docs/capture-health.md, "Several interfaces").
//
// The sampler numbers packets and follows mirrors in the order in which it gets them, so frames are merged by stamp
// before it sees any. No frame is copied: one that must wait for another ring stays in its own.
#pragma once

#include <functional>
#include <vector>

#include "packet/capture.h"

namespace sojourn::packet {

/// One ring of one interface, with the evidence of when it could have missed frames.
class TapRing {
 public:
  /// The spans are valid until release().
  struct Taken {
    CaptureBlock block;
    /// Set if the ring held no more frames at this stamp.
    std::optional<Nanos> empty_at;
  };

  virtual ~TapRing() = default;

  /// Does not wait. Adds to `interface` what has become of it since the last call.
  [[nodiscard]] virtual Taken take(InterfaceState& interface) = 0;
  virtual void release() = 0;
  /// It turns readable when there is something to take. Negative if the ring wakes nobody, and must be looked at.
  [[nodiscard]] virtual int descriptor() const = 0;
  /// Its interface's place in the tap's list, which its frames carry too. An interface may have several rings.
  [[nodiscard]] virtual uint8_t interface() const = 0;
};

/// Each ring keeps its own order. What impairs one ring impairs the tap, which has been read only as far as every ring.
[[nodiscard]] std::unique_ptr<CaptureSource> merge_rings(std::span<const std::string> interfaces,
                                                         std::vector<std::unique_ptr<TapRing>> rings,
                                                         std::function<Nanos()> steady_now);

}  // namespace sojourn::packet
