// The steps of a packet that its source or a hub sent over several carriers at once.
//
// A copy keeps to its carrier on each leg, but a hub may pass it on to another. So each leg can be followed, though
// nothing may show which of the copies that came to a hub is one that left.
#pragma once

#include "match/legs/burst.h"

namespace sojourn::match {

struct CopyStep {
  enum class End : uint8_t {
    missing,
    seen,     ///< At `to`.
    untimed,  ///< It got across, but nothing shows when.
    unclear,  ///< It may be the copy that got across, or one that did not.
  };

  Visit from;
  Visit to{};
  End end = End::missing;
};

struct Copies {
  std::vector<CopyStep> steps;  ///< Empty if the sightings do not fit one copy on each carrier.
  /// They went by different sites, or came to one at different times. Taps that see each other's frames show neither.
  bool are_apart = false;
  /// No tap makes frames of its own, or saw it twice. Only then can sightings alone show that there were copies.
  bool are_clean = false;
};

/// Copies may also have left unseen by the source's `blind` hand-offs.
[[nodiscard]] Copies trace_copies(const Route& route, const Window& window, Time slack, const Burst& burst,
                                  NodeSet blind);

}  // namespace sojourn::match
