// The bits of one plain flow: its shape, its number of packets, and their delays (docs/formats/block.md).
#pragma once

#include "base/bits.h"
#include "results/sheets/legend.h"

namespace sojourn::results {

/// Only in the roll-ups of earlier releases. A single packet is its second's minimum.
inline bool has_variations(const Legend& legend, size_t packets) { return legend.rolled_up && packets > 1; }

/// For a shape, from one flow's delays, which are each row's in turn.
[[nodiscard]] int64_t usual_excess(std::span<const int32_t> delays, size_t rows);

/// The signed code of what the last row's delay has beyond the others' and the excess. `delays` are as above.
inline uint64_t remainder_of(const Shape& shape, const int32_t* delays, size_t packets, size_t packet) {
  const size_t last = shape.rows.size() - 1;
  int64_t left = delays[last * packets + packet] - shape.excess;
  for (size_t row = 0; row < last; ++row) left -= delays[row * packets + packet];
  return zigzag(left);
}

/// `values` has each row's delays in turn. Returns their end.
const int32_t* write_plain_flow(BitWriter& out, const Legend& legend, uint32_t shape, uint32_t packets,
                                const int32_t* values);

struct PlainFlow {
  using Values = std::array<std::array<int64_t, Shape::most_packets>, Shape::most_rows>;

  const Shape* shape = nullptr;
  size_t packets = 0;
  Values delays;
  Values variations;  ///< In a roll-up.

  /// False if it is damaged.
  [[nodiscard]] bool read(BitReader& in, const Legend& legend);
  void fill(Figures& figures, size_t row, const Legend& legend) const;
};

}  // namespace sojourn::results
