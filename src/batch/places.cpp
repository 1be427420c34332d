#include "batch/places.h"

#include <algorithm>

#include "base/bits.h"

namespace sojourn::batch {
namespace {

/// Most places follow their neighbour. Any other is written out.
constexpr unsigned place_bits = 12;
static_assert(packet::place_count <= 1 << place_bits);
constexpr unsigned doublings_order = 2;
constexpr uint64_t most_doublings = 31;

}  // namespace

Places::Places(std::span<PlaceCount> counts) {
  std::ranges::sort(counts, {}, &PlaceCount::place);
  thread_local Bytes memory;
  BitWriter out(memory);
  for (uint32_t next = 0; !counts.empty(); ++next) {
    const packet::Place place = counts.front().place;
    uint64_t packets = 0;
    for (; !counts.empty() && counts.front().place == place; counts = counts.subspan(1))
      packets += counts.front().packets;
    out.bits(place == next ? 1 : 0, 1);
    if (std::exchange(next, place) != place) out.bits(place, place_bits);
    out.code(std::bit_width(packets) - 1, doublings_order);
  }
  bytes_.assign(out.view().begin(), out.view().end());
}

Places Places::from_bytes(ByteView bytes) {
  Places places;
  places.bytes_.assign(bytes.begin(), bytes.end());
  return places;
}

std::vector<PlaceCount> Places::counts() const {
  std::vector<PlaceCount> counts;
  BitReader in(bytes());
  // The zeros that pad the last byte read as a place that is cut short.
  for (uint64_t next = 0;; ++next) {
    const uint64_t place = in.bits(1) == 1 ? next : in.bits(place_bits);
    const uint64_t doublings = in.code(doublings_order);
    if (in.failed() || place < next || place >= packet::place_count) return counts;
    counts.push_back({static_cast<packet::Place>(place), uint32_t{1} << std::min(doublings, most_doublings)});
    next = place;
  }
}

}  // namespace sojourn::batch
