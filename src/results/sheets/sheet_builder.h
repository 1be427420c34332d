// Lays out the sheets of one table, direction and interval (docs/formats/block.md).
#pragma once

#include "results/sheet.h"
#include "results/sheets/flow_keys.h"
#include "results/sheets/legend.h"

namespace sojourn::results {

/// It keeps its memory from one begin() to the next. Flows must come in order, and a path's rows have a flow of zeros.
class SheetBuilder {
 public:
  /// Both must outlive it. Each sheet is added to `out` as soon as it is full.
  SheetBuilder(const Labels& labels, std::vector<Sheet>& out, bool rolled_up);

  void begin(const SheetName& name);
  /// Valid until the next begin().
  [[nodiscard]] uint32_t kind_of(const Terms& terms);
  [[nodiscard]] const Terms& terms_of(uint32_t kind) const { return kinds_[kind].terms; }

  /// Only in a second. `delays` has each row's in turn, and equally many of each.
  void add_plain(const FlowKey& flow, std::span<const Shape::Row> rows, std::span<const int32_t> delays);
  /// For any other flow: its rows, and then its key.
  void add_row(const Figures& figures);
  /// In place of rows, in a table that has none.
  void add_bytes(ByteView bytes) { rows_.raw(bytes); }
  /// That of the sheet in hand, for a table whose peaks are not its rows' delays.
  [[nodiscard]] Outline& outline() { return outline_; }
  void end_flow(const FlowKey& flow);
  void finish();

 private:
  static constexpr uint32_t absent = UINT32_MAX;

  struct Known {
    Terms terms;
    uint32_t segment = 0;
    uint32_t number = absent;  ///< In the sheet's legend.
    int32_t least = INT32_MAX;
  };

  struct Flow {
    uint32_t shape = absent;  ///< Absent unless it is plain.
    uint32_t size = 0;        ///< Packets if it is plain, and otherwise bytes.
  };

  struct Hasher {
    size_t operator()(const Terms& terms) const;
    size_t operator()(const std::array<uint32_t, Shape::most_rows>& rows) const;
  };

  uint32_t number_of(uint32_t kind);
  uint32_t shape_of(std::span<const Shape::Row> rows, std::span<const int32_t> delays);
  void add_flow(const FlowKey& key, Flow flow);
  void choose_scales();
  /// Fills heads_. What it returns lies in packed_.
  ByteView pack_flows();

  const Labels& labels_;
  std::vector<Sheet>& out_;
  SheetName name_;
  std::vector<Known> kinds_;
  boost::unordered_flat_map<Terms, uint32_t, Hasher> kind_numbers_;

  // Of the sheet in hand. Its plain flows are packed at its end, when the range of their delays is known.
  Legend legend_;
  boost::unordered_flat_map<std::array<uint32_t, Shape::most_rows>, uint32_t, Hasher> shape_numbers_;
  Outline outline_;
  KeyWriter key_writer_;
  ByteWriter keys_;
  std::vector<Flow> flows_;
  std::vector<int32_t> values_;
  ByteWriter rows_;
  size_t flow_start_ = 0;  ///< In rows_.
  ByteWriter full_row_;
  ByteWriter heads_;
  Bytes packed_;
};

}  // namespace sojourn::results
