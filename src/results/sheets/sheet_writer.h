// Turns a second's rows into sheets, straight from the matcher's tallies.
#pragma once

#include "results/sheets/sheet_builder.h"

namespace sojourn::results {

/// One row of a second.
struct Measured {
  uint32_t kind = 0;
  const match::Counts* counts = nullptr;
  std::span<const int32_t> delays_us;  ///< It saves room if a flow's rows list their packets in the same order.
  const match::Entry* path = nullptr;  ///< Set in a path's row.
};

/// It keeps its memory from one begin() to the next.
class SheetWriter {
 public:
  /// Both must outlive it. Adds its sheets to `out`, for flows those of `losses` too.
  SheetWriter(Labels& labels, std::vector<Sheet>& out, Level level = levels_of_this_release().newest);

  [[nodiscard]] Summariser& summariser() { return summariser_; }
  /// Starts on the rows of one kind, direction and interval. `name.table` is ignored.
  void begin(SheetName name, RowKind kind);
  /// Valid until the next begin().
  [[nodiscard]] uint32_t kind_of(const Terms& terms) { return rows_.kind_of(terms); }
  /// All of a flow's rows. Flows must come in order, and a path's rows have a flow of zeros.
  void add(const FlowKey& flow, std::span<const Measured> rows);
  void finish();

 private:
  [[nodiscard]] bool add_plain(const FlowKey& flow, std::span<const Measured> rows);
  void add_row(const Figures& figures);
  void end_flow(const FlowKey& flow);

  RowKind kind_ = RowKind::path;
  Summariser summariser_;
  SheetBuilder rows_;
  SheetBuilder losses_;
  Figures lost_only_;
};

/// The sheets of one kind of row, for those of the verdict's segments that `wanted` accepts. `only_flows` are distinct
/// indices into the verdict's flows, or empty for all.
void write_sheets(const match::Verdict& verdict, RowKind kind,
                  const std::function<bool(const match::SegmentVerdict&)>& wanted, SheetWriter& writer,
                  std::span<const uint32_t> only_flows = {});

}  // namespace sojourn::results
