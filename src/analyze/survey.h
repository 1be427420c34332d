// A first reading of a capture: landmarks by which to compare its clock.
#pragma once

#include "analyze/lookout.h"
#include "packet/dissect.h"

namespace sojourn::analyze {

/// The stage of a landmark at a site that is neither the packet's source nor its destination.
inline constexpr uint8_t in_transit = 4;

/// A packet that the capture holds once.
struct Landmark {
  uint64_t digest = 0;
  uint64_t frame = 0;  ///< Its place in the file, which unlike its stamp survives a step of the clock.
  Nanos stamp{};
  uint8_t stage = 0;      ///< 0 to 3, along the packet's way, or `in_transit`.
  uint8_t hop_limit = 0;  ///< 0 if it is not known.
};

/// Queues move a delay by less than this on most paths. Drift and steps within it are left to the solver.
inline constexpr Nanos most_wander = 400ms;

/// Sightings of the same bytes this close together are one packet's, or place it as well as if they were.
inline constexpr Nanos copy_span = 20ms;

/// From `frame` on, the capture's stamps are earlier by `size` than those before it.
struct Setback {
  uint64_t frame = 0;
  Nanos size{};
};

/// A hole in the capture's stamps just before `frame`, or with a negative size a run backwards. Every step makes one.
struct Break {
  uint64_t frame = 0;
  Nanos size{};
  Nanos stamp{};  ///< That frame's.
};

struct Survey {
  std::vector<Landmark> landmarks;  ///< In order of frame.
  std::vector<Landmark> passing;    ///< The same, of packets in transit. They may be coming or going, and so say less.
  std::optional<Setback> setback;   ///< Unset if there are several: such a file is more likely out of order.
  std::vector<Break> breaks;        ///< In order.
  std::vector<Break> all_breaks;    ///< With the holes that reported drops explain. Those too may hold a step.
  Nanos first{};                    ///< The first and last frames' stamps.
  Nanos last{};
  Nanos tick{};  ///< Of its clock, if the file states or shows one.
  bool has_samples = false;
  std::vector<uint64_t>
      recurring;  ///< The digests that are no landmarks, since the capture holds them at several times.
};

/// Keeps the landmarks with the smallest digests, up to `most_landmarks`, so that all captures keep the same ones.
[[nodiscard]] Result<Survey> survey(const Capture& capture, const packet::SamplerSettings& settings,
                                    size_t most_landmarks, Lookout& lookout);

/// Landmarks from all packets that enter or leave the probe's site, sampled or not, by their data alone. Translation of
/// addresses, ports and sequence numbers leaves those as they are.
[[nodiscard]] Result<std::vector<Landmark>> survey_data(const Capture& capture, const packet::SamplerSettings& settings,
                                                        size_t most_landmarks);

/// Of a packet's IP ID and the data in its first `hashed_bytes`. Nothing if it has too little to be told from others.
[[nodiscard]] std::optional<uint64_t> digest_of_data(const packet::IpPacket& found, uint32_t hashed_bytes);

/// Reads a capture to its end, or until `visit` fails.
[[nodiscard]] Result<> read_through(const Capture& capture,
                                    const std::function<Result<>(const packet::CaptureBlock&)>& visit);

}  // namespace sojourn::analyze
