#pragma once

namespace sojourn::results {

/// Among an Exclusion's `probes`, this makes it take no leg and no transit. No probe has such a name.
inline constexpr const char* spares_steps = "/steps";

}  // namespace sojourn::results
