#include "results/sheets/roll_up_writer.h"

namespace sojourn::results {
namespace {

/// A sheet ends with the flow that takes it past this. Its legend is then about a fiftieth of it.
constexpr size_t sheet_bytes = 20 << 10;
constexpr int64_t no_delay = INT64_MAX;

}  // namespace

RollUpWriter::RollUpWriter(const Labels& labels, std::vector<Sheet>& out)
    : labels_(labels), out_(out), in_bytes_(labels, out, true), losses_(labels, out, false) {}

void RollUpWriter::begin(SheetName name, RowKind kind) {
  name.table = table_of(kind);
  in_bytes_.begin(name_ = name);
  name.table = Table::losses;
  if (kind == RowKind::flow) losses_.begin(name);
}

void RollUpWriter::add(const FlowKey& flow, std::span<const Figures* const> rows) {
  if (rows.empty()) return;
  if (name_.table == Table::flows && rows.size() <= DenseStart::most_rows &&
      std::ranges::all_of(rows, [](const Figures* row) { return DenseRows::can_hold(*row); })) {
    add_dense(flow, rows);
  } else {
    for (const Figures* row : rows) in_bytes_.add_row(*row);
    in_bytes_.end_flow(flow);
  }
  for (const Figures* row : rows) {
    if (name_.table == Table::paths || row->lost == 0) continue;
    lost_only_.terms.label = row->terms.label;
    lost_only_.lost = row->estimates().lost;
    losses_.add_row(lost_only_);
  }
  losses_.end_flow(flow);
}

uint32_t RollUpWriter::kind_of(const Terms& terms) {
  const auto number = std::ranges::find(legend_.kinds, terms, &Kind::terms) - legend_.kinds.begin();
  if (number == std::ssize(legend_.kinds)) legend_.kinds.push_back({terms});
  return static_cast<uint32_t>(number);
}

void RollUpWriter::add_dense(const FlowKey& flow, std::span<const Figures* const> rows) {
  if (flows_.empty()) outline_.first = flow;
  outline_.last = flow;
  key_writer_.write(keys_, flow);
  Flow& added = flows_.emplace_back();
  for (const Figures* row : rows) {
    added.start.rows.push_back({kind_of(row->terms), row->delay.count() > 0 ? row->delay.min() : no_delay});
    outline_.raise(static_cast<size_t>(labels_[row->terms.label].segment), delay_peak(*row), variation_peak(*row));
  }
  DenseRows::write(rows_, rows, labels_, name_.time);
  added.end = rows_.position();
  if (added.end / 8 + keys_.view().size() >= sheet_bytes) finish_dense();
}

void RollUpWriter::choose_scales() {
  struct Spread {
    int64_t least = no_delay;
    uint64_t bits = 0;
    uint64_t rows = 0;
  };
  std::map<LabelId, Spread> by_label;
  std::vector<Spread*> spreads;
  spreads.reserve(legend_.kinds.size());
  for (const Kind& kind : legend_.kinds) spreads.push_back(&by_label[kind.terms.label]);
  for (const Flow& flow : flows_) {
    for (const auto& [kind, delay] : flow.start.rows) spreads[kind]->least = std::min(spreads[kind]->least, delay);
  }
  for (auto& [label, spread] : by_label) spread.least = spread.least == no_delay ? 0 : spread.least;
  for (Flow& flow : flows_) {
    for (auto& [kind, delay] : flow.start.rows) {
      Spread& spread = *spreads[kind];
      if (delay == no_delay) delay = spread.least;
      spread.bits += std::bit_width(static_cast<uint64_t>(delay - spread.least));
      ++spread.rows;
    }
  }
  for (size_t kind = 0; kind < spreads.size(); ++kind)
    legend_.kinds[kind].scale = {spreads[kind]->least, static_cast<uint8_t>(spreads[kind]->bits / spreads[kind]->rows)};
}

void RollUpWriter::finish_dense() {
  if (flows_.empty()) return;
  choose_scales();
  ByteWriter heads;
  BitWriter bits(sheet_memory_);
  for (BitReader rows(rows_.view()); const Flow& flow : flows_) {
    const size_t before = bits.position();
    flow.start.write(bits, legend_);
    while (const size_t count = std::min<size_t>(flow.end - rows.position(), bit_window))
      bits.bits(rows.bits(count), count);
    heads.varint(2 * (bits.position() - before));
  }
  ByteWriter sheet;
  write_legend(sheet, legend_, labels_);
  for (const ByteView part : {heads.view(), bits.view(), keys_.view()}) sheet.sized(part);
  out_.push_back({name_, std::exchange(outline_, {}), sheet.take()});
  legend_.kinds.clear();
  key_writer_ = {};
  keys_.clear();
  flows_.clear();
  rows_ = BitWriter(rows_memory_);
}

void RollUpWriter::finish() {
  finish_dense();
  in_bytes_.finish();
  losses_.finish();
}

}  // namespace sojourn::results
