#include "batch/places.h"

#include <algorithm>

#include "base/bits.h"

namespace sojourn::batch {
namespace {

/// Most places follow their neighbour, at once or after a short gap. Any other is written out.
constexpr unsigned gap_bits = 2;
constexpr unsigned place_bits = 12;
static_assert(packet::place_count <= 1 << place_bits);
constexpr int64_t most_doublings = 31;

/// How many doublings one step of a count's level stands for. Sources are many, and matter only by their magnitude.
int doublings_a_level(uint64_t place) { return place < packet::places_of_a_kind ? 1 : 2; }

void write_place(BitWriter& out, uint64_t place, uint64_t next) {
  if (place == next) return out.bits(1, 1);
  const uint64_t beyond = place - next - 1;
  if (beyond >> gap_bits == 0) return out.bits(beyond << 2 | 2, 2 + gap_bits);
  out.bits(place << 2, 2 + place_bits);
}

uint64_t read_place(BitReader& in, uint64_t next) {
  if (in.bits(1) == 1) return next;
  return in.bits(1) == 1 ? next + 1 + in.bits(gap_bits) : in.bits(place_bits);
}

}  // namespace

Places::Places(std::span<PlaceCount> counts) {
  std::ranges::sort(counts, {}, &PlaceCount::place);
  thread_local Bytes memory;
  BitWriter out(memory);
  int level = 0;
  for (uint32_t next = 0; !counts.empty(); ++next) {
    const packet::Place place = counts.front().place;
    uint64_t packets = 0;
    for (; !counts.empty() && counts.front().place == place; counts = counts.subspan(1))
      packets += counts.front().packets;
    write_place(out, place, next);
    next = place;
    const int rise = (static_cast<int>(std::bit_width(packets)) - 1) / doublings_a_level(place) - level;
    out.code(rise > 0 ? 2 * rise - 1 : -2 * rise);
    level += rise;
  }
  bytes_.assign(out.view().begin(), out.view().end());
}

Places Places::from_bytes(ByteView bytes) {
  Places places;
  places.bytes_.assign(bytes.begin(), bytes.end());
  return places;
}

std::vector<PlaceCount> Places::counts() const {
  // Matchers keep the list, so it is made once, at its exact size.
  thread_local std::vector<PlaceCount> counts;
  counts.clear();
  BitReader in(bytes());
  int64_t level = 0;
  // The zeros that pad the last byte read as a place that is cut short.
  for (uint64_t next = 0;; ++next) {
    const uint64_t place = read_place(in, next);
    const auto code = static_cast<int64_t>(in.code());
    level += code % 2 == 1 ? (code + 1) / 2 : -code / 2;
    if (in.failed() || place < next || place >= packet::place_count) return counts;
    counts.push_back({static_cast<packet::Place>(place),
                      uint32_t{1} << std::clamp<int64_t>(level * doublings_a_level(place), 0, most_doublings)});
    next = place;
  }
}

}  // namespace sojourn::batch
