#include "results/sheets/sheet_reader.h"

#include "results/sheets/classes.h"
#include "results/sheets/figures_codec.h"
#include "results/sheets/flow_delta.h"

namespace sojourn::results {
namespace {

void note_unexplained(Figures& figures) {
  figures.extras.unexplained =
      figures.delivered + figures.unknown - std::min(figures.timed_samples(), figures.delivered);
  if (figures.mixture) figures.mixture->packets.extras = figures.extras.weighed(figures.terms.one_in);
}

}  // namespace

SheetReader::SheetReader(SharedBytes bytes, Second time, Labels& labels, const LabelFilter& wanted,
                         const LabelFilter& only_counts)
    : bytes_(std::move(bytes)), in_(bytes_.view()), time_(time), labels_(labels) {
  version_ = read_legend(in_, legend_, labels);
  for (const Kind& kind : legend_.kinds) {
    wanted_.push_back(!wanted || wanted(labels[kind.terms.label]));
    only_counted_.push_back(only_counts && wanted_.back() && only_counts(labels[kind.terms.label]));
  }
  if (version_ == 1) return;
  heads_ = ByteReader(in_.sized());
  packed_ = in_.sized();
  keys_ = ByteReader(in_.sized());
  is_of_paths_ = keys_.rest().empty();
}

bool SheetReader::reject() {
  in_.reject();
  heads_.reject();
  plain_bits_ = 0;
  rows_ = {};
  return false;
}

bool SheetReader::next_old_flow(const FlowKey& lowest) {
  while (!in_.rest().empty()) {
    read_flow_delta(in_, old_flow_);
    rows_ = in_.sized();
    if (old_flow_ >= lowest) return !in_.failed();
  }
  return false;
}

bool SheetReader::next_flow(const FlowKey& lowest) {
  if (version_ == 1) return next_old_flow(lowest);
  while (!heads_.rest().empty()) {
    // A sheet of paths has no keys.
    if (!keys_.rest().empty()) key_reader_.read(keys_);
    const uint64_t head = static_cast<uint32_t>(heads_.varint());
    plain_bits_ = head % 2 == 0 ? head / 2 : 0;
    packed_end_ += plain_bits_;
    rows_ = in_.raw(head / 2 - plain_bits_);
    if (key_reader_.flow() < lowest) continue;
    plain_rows_read_ = 0;
    const bool sound = !in_.failed() && !heads_.failed() && !keys_.failed() && packed_end_ <= 8 * packed_.size();
    return sound || reject();
  }
  if (heads_.failed() || keys_.failed()) reject();
  return false;
}

bool SheetReader::read_plain(PlainFlow& plain) {
  BitReader bits(packed_, packed_end_ - plain_bits_);
  return (plain.read(bits, legend_) && bits.position() == packed_end_) || reject();
}

bool SheetReader::read_plain_second(PlainFlow& plain) {
  return plain_bits_ > 0 && !legend_.rolled_up && read_plain(plain);
}

bool SheetReader::next_plain_row(Figures& figures, PlainFlow& plain) {
  if (plain_rows_read_ == 0 && !read_plain(plain)) return false;
  while (plain_rows_read_ < plain.shape->rows.size()) {
    const size_t row = plain_rows_read_++;
    kind_ = plain.shape->rows[row].kind;
    if (!wanted_[kind_]) continue;
    plain.fill(figures, row, legend_);
    return true;
  }
  return false;
}

bool SheetReader::read_dense_heads() {
  dense_bits_ = BitReader(packed_, packed_end_ - plain_bits_);
  dense_start_.read(dense_bits_, legend_);
  dense_rows_.read_heads(dense_bits_, dense_start_, legend_, labels_);
  return dense_bits_.position() <= packed_end_ || reject();
}

bool SheetReader::skim_peaks(Outline& peaks) {
  if (plain_bits_ == 0 || !legend_.is_dense || !read_dense_heads()) return false;
  for (size_t row = 0; row < dense_start_.rows.size(); ++row) {
    const DenseRows::Head& head = dense_rows_.head(row);
    if (!head.copies) return false;
    const Terms& terms = legend_.kinds[dense_start_.rows[row].kind].terms;
    peaks.raise(static_cast<size_t>(labels_[terms.label].segment), terms.unbounded ? no_peak : as_peak(head.delay.max),
                as_peak(head.variation.max));
  }
  return true;
}

bool SheetReader::next_dense_row(Figures& figures) {
  auto& rows = dense_start_.rows;
  if (plain_rows_read_ == 0) {
    if (!read_dense_heads()) return false;
    while (!rows.empty() && !wanted_[rows.back().kind]) rows.pop_back();
  }
  while (plain_rows_read_ < rows.size()) {
    kind_ = rows[plain_rows_read_].kind;
    figures.terms = legend_.kinds[kind_].terms;
    figures.allows_for_sampling = false;
    dense_rows_.read(dense_bits_, plain_rows_read_++, figures, time_);
    if (dense_bits_.position() > packed_end_) return reject();
    if (wanted_[kind_]) return true;
  }
  return false;
}

bool SheetReader::next_row(Figures& figures, PlainFlow& scratch) {
  if (plain_bits_ > 0) return legend_.is_dense ? next_dense_row(figures) : next_plain_row(figures, scratch);
  for (ByteReader in(rows_); !in.rest().empty();) {
    const uint64_t tag = in.varint();
    const uint64_t number = tag >> form_bits;
    const auto form = static_cast<Form>(tag % (1U << form_bits));
    if (number >= legend_.kinds.size() || form > Form::full) return reject();
    const size_t size = form == Form::full ? in.count() : 0;
    if (form == Form::full && !wanted_[number]) {
      in.raw(size);
    } else {
      figures.terms = legend_.kinds[number].terms;
      figures.rolled_up = legend_.rolled_up;
      // Before version 5, a sheet of paths' seconds marked that in the place of plain flows.
      figures.allows_for_sampling =
          version_ < 5 ? legend_.shapes.empty() && !packed_.empty() : is_of_paths_ && !legend_.rolled_up;
      const int64_t base = version_ == 1 ? legend_.kinds[number].scale.base : 0;
      if (form == Form::full && only_counted_[number]) {
        ByteReader row(in.raw(size));
        read_at_least_counts(row, figures, version_, base, time_);
        if (row.failed()) return reject();
      } else {
        read_figures(in, figures, form, version_, base, time_);
      }
      if (version_ < 5 && labels_[figures.terms.label].segment == Segment::egress) note_unexplained(figures);
    }
    if (in.failed()) return reject();
    rows_ = in.rest();
    kind_ = static_cast<uint32_t>(number);
    if (wanted_[number]) return true;
  }
  return false;
}

Result<> for_each_row(const Sheet& sheet, Labels& labels, const RowVisitor& visit, bool by_dscp) {
  const SheetName& name = sheet.name;
  if (name.table == Table::losses) return {};
  Row row{.time = name.time, .state = State::final, .src_site = name.src_site, .dst_site = name.dst_site};
  Figures figures;
  PlainFlow scratch;
  SheetReader reader(sheet.bytes, name.time, labels);
  const auto visit_figures = [&](std::optional<uint8_t> dscp, const Figures& some) {
    fill_row(row, some, labels);
    row.dscp = dscp;
    visit(row);
  };
  bool is_sound = true;
  while (reader.next_flow()) {
    if (name.table == Table::flows) row.flow = reader.flow();
    while (reader.next_row(figures, scratch)) {
      if (figures.is_rowless()) continue;
      if (by_dscp) {
        is_sound &= for_each_class(figures, visit_figures);
      } else {
        visit_figures(std::nullopt, figures);
      }
    }
  }
  if (reader.failed() || !is_sound)
    return fail("the rows from {} to {} at {} are damaged", name.src_site, name.dst_site, name.time);
  return {};
}

}  // namespace sojourn::results
