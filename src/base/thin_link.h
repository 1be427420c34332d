// Where a link counts as thin. The probe's budget and the transport must agree on it.
#pragma once

#include <cstdint>

namespace sojourn {

/// Under this rate limit, two segments are more than a budget's window holds.
inline constexpr uint64_t thin_bytes_per_second = 25'800;
/// Over this one, a window holds two chunks.
inline constexpr uint64_t two_chunks_bytes_per_second = 15'500;

}  // namespace sojourn
