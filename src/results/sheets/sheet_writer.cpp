#include "results/sheets/sheet_writer.h"

#include "results/sheets/classes.h"

namespace sojourn::results {
namespace {

using Values = std::array<int32_t, Shape::most_rows * Shape::most_packets>;

/// The duplicates of each packet, or nothing unless the row has `packets`, all delivered and timed, and no other count.
std::optional<uint32_t> copies_in(const match::Counts& counts, uint64_t timed, uint64_t packets) {
  const match::Counts plain{.delivered = static_cast<uint32_t>(packets), .duplicates = counts.duplicates};
  if (timed != packets || counts != plain) return std::nullopt;
  for (uint32_t copies = 0; copies <= Shape::most_copies; ++copies) {
    if (counts.duplicates == copies * packets) return copies;
  }
  return std::nullopt;
}

bool fits_a_shape(size_t rows, uint64_t packets) {
  return rows <= Shape::most_rows && packets > 0 && packets <= Shape::most_packets;
}

}  // namespace

SheetWriter::SheetWriter(Labels& labels, std::vector<Sheet>& out, Level level)
    : summariser_(labels, level), rows_(labels, out, false), losses_(labels, out, false) {}

void SheetWriter::begin(SheetName name, RowKind kind) {
  kind_ = kind;
  name.table = table_of(kind);
  rows_.begin(name);
  name.table = Table::losses;
  if (kind == RowKind::flow) losses_.begin(name);
}

bool SheetWriter::add_plain(const FlowKey& flow, std::span<const Measured> rows) {
  const size_t packets = rows.front().delays_us.size();
  if (!fits_a_shape(rows.size(), packets)) return false;
  std::array<Shape::Row, Shape::most_rows> shape;
  Values delays;
  int32_t* end = delays.data();
  for (size_t row = 0; row < rows.size(); ++row) {
    const auto copies = copies_in(*rows[row].counts, rows[row].delays_us.size(), packets);
    if (!copies) return false;
    shape[row] = {rows[row].kind, *copies};
    for (const int32_t delay : rows[row].delays_us) *end++ = delay;
  }
  rows_.add_plain(flow, std::span(shape).first(rows.size()), {delays.data(), end});
  return true;
}

void SheetWriter::add(const FlowKey& flow, std::span<const Measured> rows) {
  if (rows.empty() || (kind_ == RowKind::flow && add_plain(flow, rows))) return;
  for (const Measured& row : rows) {
    const Terms& terms = rows_.terms_of(row.kind);
    Bytes classes = row.path != nullptr ? classes_of(*row.path, terms, summariser_) : Bytes();
    Figures& figures = summariser_.summarise(*row.counts, row.delays_us, terms, kind_, row.path);
    figures.classes = std::move(classes);
    add_row(figures);
  }
  end_flow(flow);
}

void SheetWriter::add_row(const Figures& figures) {
  rows_.add_row(figures);
  if (kind_ == RowKind::path || figures.lost == 0) return;
  lost_only_.terms.label = figures.terms.label;
  lost_only_.lost = figures.estimates().lost;
  losses_.add_row(lost_only_);
}

void SheetWriter::end_flow(const FlowKey& flow) {
  rows_.end_flow(flow);
  losses_.end_flow(flow);
}

void SheetWriter::finish() {
  rows_.finish();
  losses_.finish();
}

}  // namespace sojourn::results
