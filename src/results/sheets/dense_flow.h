// The bits of one flow's rolled-up rows (docs/formats/block.md). Flows' minutes are most of a collector's disk.
#pragma once

#include "base/bits.h"
#include "results/sheets/legend.h"

namespace sojourn::results {

/// All that a flow's bits start with.
struct DenseStart {
  static constexpr size_t most_rows = 64;

  struct Row {
    uint32_t kind = 0;
    int64_t least_delay = 0;  ///< Its kind's base if it has none.
  };
  boost::container::small_vector<Row, match::main_segment_count> rows;

  /// The legend's bases are known only at a sheet's end, so this part is written last.
  void write(BitWriter& out, const Legend& legend) const;
  void read(BitReader& in, const Legend& legend);
};

/// The rest of them. Every row's counts and extremes come before any sketch, so they are cheap to read.
class DenseRows {
 public:
  [[nodiscard]] static bool can_hold(const Figures& row);
  /// `time` is the sheet's.
  static void write(BitWriter& out, std::span<const Figures* const> rows, const Labels& labels, Second time);

  void read_heads(BitReader& in, const DenseStart& start, const Legend& legend, const Labels& labels);
  /// After that, for each row in turn. Sets all but the terms.
  void read(BitReader& in, size_t index, Figures& row, Second time) const;

  struct Head {
    Sketch::Frame delay;
    Sketch::Frame variation;
    std::optional<uint64_t> copies;  ///< The duplicates of each packet, if the row has nothing else but its sketches.
    size_t rest_start = 0;           ///< Otherwise, where that is in `rests_`.
    size_t rest_size = 0;
  };
  [[nodiscard]] const Head& head(size_t index) const { return heads_[index]; }

 private:
  boost::container::small_vector<Head, match::main_segment_count> heads_;
  Bytes rests_;
};

}  // namespace sojourn::results
