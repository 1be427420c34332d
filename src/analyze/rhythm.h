// Behind encryption, two captures share no bytes. But packets arrive with the spacing at which they left, so the counts
// of packets over time agree at one lag, which is the delay plus the clocks' offset.
#pragma once

#include "analyze/survey.h"

namespace sojourn::analyze {

/// What to add to `own`'s stamps to bring it near `other`, whose stamps are moved by `other_shift`. It is 0 if they
/// could be right as they are. Unset unless each direction agrees at one lag alone, which periodic traffic does not.
[[nodiscard]] std::optional<Nanos> shift_by_rhythm(std::span<const Landmark> own, std::span<const Landmark> other,
                                                   Nanos other_shift);

}  // namespace sojourn::analyze
