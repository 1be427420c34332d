#include "results/sheets/sheet_writer.h"

#include "results/sheets/classes.h"

namespace sojourn::results {
namespace {

using Values = std::array<int32_t, Shape::most_rows * Shape::most_packets>;

/// The duplicates of each packet, or nothing unless the row has `packets`, all delivered and timed.
std::optional<uint32_t> copies_in(const auto& counts, uint64_t timed, uint64_t packets) {
  if (((counts.delivered ^ packets) | (timed ^ packets) | counts.lost | counts.unknown | counts.pending) != 0)
    return std::nullopt;
  for (uint32_t copies = 0; copies <= Shape::most_copies; ++copies) {
    if (counts.duplicates == copies * packets) return copies;
  }
  return std::nullopt;
}

bool fits_a_shape(size_t rows, uint64_t packets) {
  return rows <= Shape::most_rows && packets > 0 && packets <= Shape::most_packets;
}

bool is_narrow_list(const Sketch& sketch) {
  return !sketch.has_buckets() && sketch.min() >= INT32_MIN && sketch.max() <= INT32_MAX;
}

}  // namespace

SheetWriter::SheetWriter(Labels& labels, std::vector<Sheet>& out, bool rolled_up)
    : summariser_(labels), rows_(labels, out, rolled_up), losses_(labels, out, false) {}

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
    const auto copies = copies_in(rows[row].counts, rows[row].delays_us.size(), packets);
    if (!copies || extras_of(rows[row].counts) != Extras()) return false;
    shape[row] = {rows[row].kind, *copies};
    for (const int32_t delay : rows[row].delays_us) *end++ = delay;
  }
  rows_.add_plain(flow, std::span(shape).first(rows.size()), {delays.data(), end}, {});
  return true;
}

bool SheetWriter::add_plain(const FlowKey& flow, std::span<const Figures* const> rows) {
  const size_t packets = rows.front()->delay.count();
  if (!fits_a_shape(rows.size(), packets)) return false;
  std::array<Shape::Row, Shape::most_rows> shape;
  Values delays;
  Values variations;
  size_t size = 0;
  for (size_t row = 0; row < rows.size(); ++row) {
    const Figures& figures = *rows[row];
    const auto copies = copies_in(figures, figures.delay.count(), packets);
    if (!copies || figures.extras != Extras() || figures.mixture || !is_narrow_list(figures.delay) ||
        !is_narrow_list(figures.variation))
      return false;
    shape[row] = {rows_.kind_of(figures.terms), *copies};
    for (size_t packet = 0; packet < packets; ++packet, ++size) {
      delays[size] = static_cast<int32_t>(figures.delay.list()[packet]);
      variations[size] = static_cast<int32_t>(figures.variation.list()[packet]);
    }
  }
  rows_.add_plain(flow, std::span(shape).first(rows.size()), std::span(delays).first(size),
                  std::span(variations).first(packets > 1 ? size : 0));
  return true;
}

void SheetWriter::add(const FlowKey& flow, std::span<const Measured> rows) {
  if (rows.empty() || (kind_ == RowKind::flow && add_plain(flow, rows))) return;
  for (const Measured& row : rows) {
    const Terms& terms = rows_.terms_of(row.kind);
    Bytes classes = row.path != nullptr ? classes_of(*row.path, terms, summariser_) : Bytes();
    Figures& figures = summariser_.summarise(row.counts, row.delays_us, terms, kind_, row.path);
    figures.classes = std::move(classes);
    add_row(figures);
  }
  end_flow(flow);
}

void SheetWriter::add(const FlowKey& flow, std::span<const Figures* const> rolled_up_rows) {
  if (rolled_up_rows.empty() || (kind_ == RowKind::flow && add_plain(flow, rolled_up_rows))) return;
  for (const Figures* figures : rolled_up_rows) add_row(*figures);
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
