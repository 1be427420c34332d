// The steps of a packet that left over several carriers at once.
//
// A copy keeps to its carrier on each leg, but a hub may pass it on to another. So each leg can be followed, though
// nothing may show which of the copies that came to a hub is one that left.
#pragma once

#include "match/legs/journey.h"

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

/// Empty if the sightings do not fit one copy on each carrier.
[[nodiscard]] std::vector<CopyStep> trace_copies(const Route& route, Time slack, const Journey& sent,
                                                 Journey on_the_way, const Journey& arrived);

}  // namespace sojourn::match
