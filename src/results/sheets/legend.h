// The start of a sheet: the kinds of row that it holds, so that each row needs only a number for all its names and
// bounds, and the shapes of its plain flows (docs/formats/block.md).
#pragma once

#include <boost/container/static_vector.hpp>

#include "results/figures.h"

namespace sojourn::results {

/// How the numbers of one label are coded.
struct Scale {
  int64_t base = 0;  ///< The least delay.
  uint8_t order = 0;
  uint8_t variation_order = 0;  ///< In a roll-up.
};

struct Kind {
  Terms terms;
  Scale scale;
};

/// Nearly every flow is plain: it has a few packets, and each was delivered and timed in each of its rows. Such flows
/// differ only in their delays, and their rows come in a few shapes.
struct Shape {
  static constexpr size_t most_rows = match::main_segment_count;
  static constexpr size_t most_packets = most_sketch_buckets / 2;
  static constexpr uint32_t most_copies = 3;

  struct Row {
    uint32_t kind = 0;
    uint32_t copies = 0;  ///< Duplicates for each packet.
  };

  boost::container::static_vector<Row, most_rows> rows;
  /// What the last row's delay usually exceeds the sum of the others' by, as end_to_end does that of the segments.
  int64_t excess = 0;
  uint8_t remainder_order = 0;  ///< Of the code for what is left of that delay.
};

/// Version 4 differed from 3 only in a flag of its rows, and reads as 3.
inline constexpr unsigned newest_version = 5;

struct Legend {
  bool rolled_up = false;
  bool is_dense = false;  ///< Its bits hold dense flows, and not plain ones.
  boost::container::small_vector<Kind, 16> kinds;
  boost::container::small_vector<Shape, 8> shapes;
};

void write_legend(ByteWriter& out, const Legend& legend, const Labels& labels);
/// Returns the sheet's version.
unsigned read_legend(ByteReader& in, Legend& legend, Labels& labels);

/// No true offset comes near this, and the cut keeps sums of damaged ones from overflowing.
constexpr int64_t tamed(int64_t offset) { return offset % (int64_t{1} << 40); }

}  // namespace sojourn::results
