#include "io/segment_size.h"

#include <fmt/format.h>

#include <utility>

namespace sojourn::io {
namespace {

/// A connection that has delivered more has probably had a whole segment through. This much is a handshake and pings.
constexpr uint64_t most_bytes_in_small_segments = 4 << 10;
constexpr std::chrono::milliseconds least_stall{400};
/// One may have been cut off just after its handshake.
constexpr int least_stalls = 2;

}  // namespace

void SegmentSize::note_end(int segment_bytes, const Flight& flight) {
  if (segment_bytes != bytes() || step_ + 1 == sizes.size()) return;
  if (flight.acknowledged_bytes > most_bytes_in_small_segments) return void(stalls_ = 0);
  const bool has_stalled = flight.since_last_acknowledged > least_stall + flight.round_trip &&
                           std::cmp_greater(flight.unacknowledged_bytes, sizes.at(step_ + 1));
  if (!has_stalled || ++stalls_ < least_stalls) return;
  stalls_ = 0;
  ++step_;
}

std::optional<std::string> SegmentSize::warning() const {
  if (step_ == 0) return std::nullopt;
  return fmt::format(
      "large packets to the collectors are dropped, so reports now go in segments of {} bytes; check the MTU on the "
      "way, "
      "and then restart the probe",
      bytes());
}

}  // namespace sojourn::io
