// Capture from interfaces, each by the fastest way that is safe on it (docs/fast-capture.md).
#pragma once

#include <vector>

#include "packet/capture.h"

namespace sojourn::packet {

/// All of its interfaces are one tap, such as an optical one with a fibre for each direction.
struct TapSettings {
  std::vector<std::string> interfaces;
  bool avoids_xdp = false;
};

struct OpenedTap {
  std::unique_ptr<CaptureSource> source;
  std::vector<std::string> methods;  ///< For each interface, a sentence on how it is captured and why.
};

[[nodiscard]] Result<OpenedTap> open_tap(const TapSettings& settings);

}  // namespace sojourn::packet
