// The start of a sheet: the kinds of row that it holds, so that each row needs only a number for all its names and
// bounds (docs/formats/block.md).
#pragma once

#include "results/figures.h"

namespace sojourn::results {

struct Kind {
  Terms terms;
  int64_t base = 0;  ///< Its rows' delays are written as differences from this.
};

using Legend = boost::container::small_vector<Kind, 16>;

void write_legend(ByteWriter& out, const Legend& legend, const Labels& labels);
void read_legend(ByteReader& in, Legend& legend, Labels& labels);

/// No true offset comes near this, and the cut keeps sums of damaged ones from overflowing.
constexpr int64_t tamed(int64_t offset) { return offset % (int64_t{1} << 40); }

}  // namespace sojourn::results
