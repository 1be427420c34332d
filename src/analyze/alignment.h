// Captures made on clocks that are seconds or hours apart never meet in the matcher's window, and no collector was
// there to ask for the time. But a packet that two captures hold once each gives their offset to within its delay.
// So each capture is cut into stretches over which one constant shift brings it near the others. Only the place on
// the axis comes from this: delays and their bounds are still the solver's.
#pragma once

#include "analyze/survey.h"

namespace sojourn::analyze {

/// The frames from `first_frame` up to `end_frame`, whose stamps are to be moved by `shift`.
struct Stretch {
  uint64_t first_frame = 0;
  uint64_t end_frame = UINT64_MAX;
  Nanos shift{};

  bool operator==(const Stretch&) const = default;
};

/// In order. A step of the clock lies somewhere in the frames between two stretches, so those are not used.
using Alignment = std::vector<Stretch>;

struct Timeline {
  bool declared = false;  ///< Its stamps are never moved.
  std::span<const Landmark> landmarks;
  std::optional<Setback> setback;
  Nanos declared_error{};
  std::optional<Alignment> placed;               ///< By an earlier call, and not to be moved again.
  std::optional<std::span<const Break>> breaks;  ///< Unset if they are not known.
  std::span<const Break> all_breaks;
  config::SiteId site = 0;
  Nanos tick{};
  Nanos leeway{};  ///< If it is `placed`, as that call gave it.
};

/// With no declared clock in reach, the first timeline stands for true time. `on_adrift` gets the index of any other
/// that has landmarks, and that nothing ties to those placed first. It keeps its stamps, or follows another such.
/// `on_guess` gets the index of any whose place rests on a guess at a WAN's delay, and how many such guesses at most
/// lie between it and those placed first.
/// `on_leeway` gets the index of each that shared packets place, and how far from there they allow it to truly lie.
/// The error of a guess comes on top.
[[nodiscard]] std::vector<Alignment> align(
    std::span<const Timeline> timelines, const std::function<void(size_t)>& on_adrift = [](size_t) {},
    const std::function<void(size_t, int)>& on_guess = [](size_t, int) {},
    const std::function<void(size_t, Nanos)>& on_leeway = [](size_t, Nanos) {});

}  // namespace sojourn::analyze
