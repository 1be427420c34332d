// Reads a sheet of any version (docs/formats/block.md).
#pragma once

#include "results/sheet.h"
#include "results/sheets/dense_flow.h"
#include "results/sheets/flow_keys.h"
#include "results/sheets/plain_flow.h"

namespace sojourn::results {

using LabelFilter = std::function<bool(const Label&)>;

/// Goes flow by flow. Damage ends it early and sets failed().
class SheetReader {
 public:
  /// Passes over the rows that `wanted`, if given, rejects. Those that `only_counts` accepts may get no more.
  SheetReader(SharedBytes bytes, Second time, Labels& labels, const LabelFilter& wanted = {},
              const LabelFilter& only_counts = {});

  /// Moves to the next flow that is not before `lowest`, past any rows that were not read. False at the end.
  [[nodiscard]] bool next_flow(const FlowKey& lowest = {});
  [[nodiscard]] const FlowKey& flow() const { return version_ == 1 ? old_flow_ : key_reader_.flow(); }
  /// Reads the flow's next row. False if it has no more. `scratch` must be the same for all of a flow's rows.
  [[nodiscard]] bool next_row(Figures& figures, PlainFlow& scratch);
  /// In place of next_row(), for a roll-up of seconds: reads all rows of a plain flow. False if it is not one.
  [[nodiscard]] bool read_plain_second(PlainFlow& plain);
  /// Before next_row(), and far cheaper: raises `peaks` by the flow's rows. True if that took them all, and none lost a
  /// packet.
  [[nodiscard]] bool skim_peaks(Outline& peaks);
  /// In place of next_row(), in a table that has no rows: what SheetBuilder::add_bytes() was given.
  [[nodiscard]] ByteView bytes_of_flow() const { return rows_; }
  /// Null if the kind's rows are passed over.
  [[nodiscard]] const Terms* terms_of(uint32_t kind) const {
    return wanted_[kind] ? &legend_.kinds[kind].terms : nullptr;
  }
  [[nodiscard]] bool is_only_counted(uint32_t kind) const { return only_counted_[kind]; }
  /// Of the row that next_row() gave.
  [[nodiscard]] uint32_t kind() const { return kind_; }
  [[nodiscard]] unsigned version() const { return version_; }
  [[nodiscard]] bool failed() const { return in_.failed(); }

 private:
  [[nodiscard]] bool next_old_flow(const FlowKey& lowest);
  [[nodiscard]] bool next_plain_row(Figures& figures, PlainFlow& plain);
  [[nodiscard]] bool read_dense_heads();
  [[nodiscard]] bool next_dense_row(Figures& figures);
  [[nodiscard]] bool read_plain(PlainFlow& plain);
  bool reject();

  SharedBytes bytes_;
  ByteReader in_;  ///< At the rows of the next flow that is not plain. In version 1, at the next flow.
  Second time_;
  const Labels& labels_;
  unsigned version_ = 0;
  bool is_of_paths_ = false;
  Legend legend_;
  boost::container::small_vector<bool, 16> wanted_;  ///< Beside the kinds.
  boost::container::small_vector<bool, 16> only_counted_;
  uint32_t kind_ = 0;

  ByteReader heads_{ByteView()};
  ByteReader keys_{ByteView()};
  ByteView packed_;
  size_t packed_end_ = 0;  ///< In bits, of the current flow.
  KeyReader key_reader_;
  FlowKey old_flow_;

  // The current flow has bits or rows.
  size_t plain_bits_ = 0;
  size_t plain_rows_read_ = 0;
  ByteView rows_;
  BitReader dense_bits_{ByteView()};
  DenseStart dense_start_;
  DenseRows dense_rows_;
};

/// Visits the rows of a block's sheet, as final. A sheet of `losses` has none. `by_dscp` is as in Query.
[[nodiscard]] Result<> for_each_row(const Sheet& sheet, Labels& labels, const RowVisitor& visit, bool by_dscp = false);

}  // namespace sojourn::results
