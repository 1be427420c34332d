// The stored form of rows: those of one direction and interval, in order of flow, cut into sheets small enough to read
// one flow from a busy path (docs/formats/block.md).
#pragma once

#include <algorithm>

#include "base/codec.h"
#include "results/row.h"

namespace sojourn::results {

enum class Table : uint8_t {
  paths,
  flows,
  losses,  ///< The flow rows that lost packets, again, with that count alone, so that ranking them reads little.
  // No block has the rest (docs/formats/archive.md).
  pools,          ///< The sum of all of a watch's flows.
  mentions,       ///< For each flow that is too brief to be summed, the minutes in which it has rows.
  ranked_losses,  ///< As `losses`, in sheets of like counts. An outline's delay peaks are the highest of those.
  peaks,          ///< Only an outline, of the mentioned flows' rows.
  episodes,
};
/// Those that a block may have.
inline constexpr size_t table_count = 3;

constexpr bool has_outlines(Table table) {
  return table != Table::paths && table != Table::losses && table != Table::episodes;
}
constexpr bool has_rows(Table table) { return table <= Table::pools || table == Table::ranked_losses; }

constexpr Table table_of(RowKind kind) { return kind == RowKind::path ? Table::paths : Table::flows; }

/// A bit for each segment of one direction.
using Segments = uint8_t;
inline constexpr Segments every_segment = (1U << match::segment_count) - 1;

constexpr Segments only(Segment segment) { return 1U << static_cast<unsigned>(segment); }

/// What lets a reader skip a sheet knows only the main segments, and files legs and transits under `wan`.
constexpr Segment filed_under(Segment segment) { return match::is_part_of_wan(segment) ? Segment::wan : segment; }
inline constexpr Segments filed_segments = (1U << match::main_segment_count) - 1;
/// All that are filed under these.
constexpr Segments unfiled(Segments filed) {
  return filed | ((filed & only(Segment::wan)) != 0 ? only(Segment::leg) | only(Segment::transit) : 0);
}

inline constexpr int32_t no_peak = std::numeric_limits<int32_t>::min();

constexpr int32_t as_peak(int64_t value) {
  return static_cast<int32_t>(std::clamp<int64_t>(value, no_peak + 1, std::numeric_limits<int32_t>::max()));
}

/// What a reader needs to know to skip a sheet of flows.
struct Outline {
  FlowKey first;
  FlowKey last;
  /// By filed_under(), the highest maximum of any row, cut off at the ends of the type.
  std::array<int32_t, match::main_segment_count> delay_peaks{no_peak, no_peak, no_peak, no_peak};
  std::array<int32_t, match::main_segment_count> variation_peaks{no_peak, no_peak, no_peak, no_peak};

  void raise(size_t segment, int32_t delay, int32_t variation) {
    segment = static_cast<size_t>(filed_under(static_cast<Segment>(segment)));
    delay_peaks[segment] = std::max(delay_peaks[segment], delay);
    variation_peaks[segment] = std::max(variation_peaks[segment], variation);
  }
};

struct SheetName {
  Second time = 0;
  std::string src_site;
  std::string dst_site;
  Table table = Table::paths;
};

struct Sheet {
  SheetName name;
  std::optional<Outline> outline;  ///< Set in the table of flows.
  SharedBytes bytes;
};

/// Those that a sheet may have rows of. It reads only the first byte.
[[nodiscard]] Segments segments_in(ByteView sheet);

/// Whether it was written by a release that did not weigh samples. It too reads only the first byte.
[[nodiscard]] bool predates_weights(ByteView sheet);

/// Checks all but its bytes, which are checked as they are read.
[[nodiscard]] bool is_well_formed(const Sheet& sheet);
/// The same for a roll-up's, which may be a pool.
[[nodiscard]] bool is_well_formed_sum(const Sheet& sheet);

/// The short form of a sheet's outline, for bodies and listings. It is written in terms of `previous`.
void write_outline(ByteWriter& out, const Outline& previous, const Outline& outline);
/// `outline` holds the previous one on entry.
void read_outline(ByteReader& in, Outline& outline);

}  // namespace sojourn::results
