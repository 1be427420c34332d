// Turns rolled-up rows into sheets.
#pragma once

#include "results/sheets/dense_flow.h"
#include "results/sheets/sheet_builder.h"

namespace sojourn::results {

/// It keeps its memory from one begin() to the next.
class RollUpWriter {
 public:
  /// Both must outlive it. Adds its sheets to `out`, for flows those of `losses` too.
  RollUpWriter(const Labels& labels, std::vector<Sheet>& out);

  /// Starts on the rows of one kind, direction and interval. `name.table` is ignored.
  void begin(SheetName name, RowKind kind);
  /// All of a flow's rows. Flows must come in order, and a path's rows have a flow of zeros.
  void add(const FlowKey& flow, std::span<const Figures* const> rows);
  void finish();

 private:
  struct Flow {
    DenseStart start;
    size_t end = 0;  ///< Of the bits of its rows.
  };

  void add_dense(const FlowKey& flow, std::span<const Figures* const> rows);
  uint32_t kind_of(const Terms& terms);
  void choose_scales();
  void finish_dense();

  const Labels& labels_;
  std::vector<Sheet>& out_;
  SheetName name_;
  SheetBuilder in_bytes_;  ///< For paths, and for the rare flow whose numbers are too large to be dense.
  SheetBuilder losses_;
  Figures lost_only_;

  // Of the dense sheet in hand.
  Legend legend_{.rolled_up = true, .is_dense = true};
  Outline outline_;
  KeyWriter key_writer_;
  ByteWriter keys_;
  std::vector<Flow> flows_;
  Bytes rows_memory_;
  BitWriter rows_{rows_memory_};
  Bytes sheet_memory_;
};

}  // namespace sojourn::results
