// Taps that see every packet several times, with a queue in between: a mirror of a port's both sides, or of a bridge.
//
// Runs of identical packets look the same at one tap. But they belong to a few flows and look alike at every stage,
// while a tap treats all flows so, in both directions, and adds gaps of its own.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Within a site, two packets keep their distance this well from one tap to the next.
inline constexpr Time same_spacing = in_micros(batch::fold_window) / 4;

struct Trailing {
  /// From a packet's first frame to its last. With no `frames`, the packets only hint at a habit that would reach so
  /// far.
  Time reach = 0;
  uint32_t frames = 0;    ///< Of each packet. 0 if the tap has no such habit.
  bool overruns = false;  ///< It dropped frames in the window, so a packet's first one may be missing.
  bool are_runs = false;  ///< Its repeats were on the wire, and are none of its making.
};

/// How far the tap's copies trail, as its probe has learned from all its frames. 0 if it has seen no such habit.
[[nodiscard]] Time copy_lag_of(const Window& window, Node node);

/// A few sightings, less the second of each probe that has just two, and says that its tap's copies trail so far.
[[nodiscard]] Crowd without_stated_copies(const Window& window, std::span<const Sighting> sightings);

/// A quick look, which rules out nearly all probes.
[[nodiscard]] NodeSet may_trail(const Window& window, Stage stage);

/// Other stages are required if the probe's flows are too few to tell.
[[nodiscard]] Trailing trailing_of(Window& window, Stage stage, Node node);

}  // namespace sojourn::match
