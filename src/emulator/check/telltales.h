// The packets that could give away a tap that misses frames and does not know it.
//
// An arrival that a last tap misses leaves the same captures as one lost just before it (second_truth_test.cpp). Only
// what the tap misses on its way to another one tells the two apart: a packet that comes there unchanged, in a flow
// that the tap goes on seeing.
#pragma once

#include "emulator/traffic.h"

namespace sojourn::emulator {

class Telltales {
 public:
  /// `emulation` must outlive this.
  Telltales(const Emulation& emulation, const Tap& tap);

  /// Whether the tap was leaking at `time`, with nothing on any of its lanes to show for it by `deadline`.
  [[nodiscard]] bool are_lacking(Nanos time, Nanos deadline) const;

 private:
  void follow(const Route& route, const TapRule& leak);

  const Emulation& emulation_;
  const Tap& tap_;
  Nanos first_ = never;  // When one reached the next tap.
};

}  // namespace sojourn::emulator
