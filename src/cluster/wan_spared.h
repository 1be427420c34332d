#pragma once

namespace sojourn::cluster {

/// A Holdup's `why` if the lane waits for probes, and yet no second of its `wan` or legs is overdue.
inline constexpr const char* wan_is_spared = "records are late, though wan is up to date";

}  // namespace sojourn::cluster
