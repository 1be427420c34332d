// A first reading of a capture: how much of each packet it holds, and landmarks by which to compare its clock.
#pragma once

#include <atomic>

#include "analyze/analysis.h"

namespace sojourn::analyze {

/// A packet that the capture holds once.
struct Landmark {
  uint64_t digest = 0;
  uint64_t frame = 0;  ///< Its place in the file, which unlike its stamp survives a step of the clock.
  Nanos stamp{};
  uint8_t stage = 0;  ///< 0 to 3, along the packet's way.
};

struct Survey {
  uint16_t transport_bytes = UINT16_MAX;
  packet::FrameCounts counts;
  std::vector<Landmark> landmarks;  ///< In order of frame.
  std::vector<std::string> warnings;
};

/// Keeps the landmarks with the smallest digests, up to `most_landmarks`, so that all captures keep the same ones.
[[nodiscard]] Result<Survey> survey(const Capture& capture, const packet::SamplerSettings& settings,
                                    size_t most_landmarks, std::atomic<uint64_t>& frames_read);

/// Reads a capture to its end.
[[nodiscard]] Result<> read_through(const Capture& capture,
                                    const std::function<void(const packet::CaptureBlock&)>& visit);

}  // namespace sojourn::analyze
