#include "results/sheets/sheet_builder.h"

#include <numeric>

#include "results/sheets/figures_codec.h"
#include "results/sheets/plain_flow.h"

namespace sojourn::results {
namespace {

/// A sheet ends with the flow that takes it past about this. Reading one flow costs half a sheet's keys.
constexpr size_t sheet_bytes = 8 << 10;
/// An IPv6 destination takes about nine bytes the first time in a sheet and one after that, so it needs room to recur.
constexpr size_t ipv6_sheet_bytes = 20 << 10;

/// The mean number of bits in some numbers, which is near the best order for their code.
struct MeanWidth {
  uint64_t bits = 0;
  uint64_t count = 0;

  void add(int64_t value) {
    bits += std::bit_width(static_cast<uint64_t>(value));
    ++count;
  }
  [[nodiscard]] uint8_t order() const { return count == 0 ? 0 : static_cast<uint8_t>((bits + count / 4) / count); }
};

}  // namespace

size_t SheetBuilder::Hasher::operator()(const Terms& terms) const {
  return terms.label ^ terms.delay_error_ns << 20 ^ terms.variation_error_ns << 42;
}

size_t SheetBuilder::Hasher::operator()(const std::array<uint32_t, Shape::most_rows>& rows) const {
  return rows[0] ^ uint64_t { rows[1] } << 16 ^ uint64_t { rows[2] } << 32 ^ uint64_t { rows[3] } << 48;
}

SheetBuilder::SheetBuilder(const Labels& labels, std::vector<Sheet>& out, bool rolled_up)
    : labels_(labels), out_(out), legend_{.rolled_up = rolled_up} {}

void SheetBuilder::begin(const SheetName& name) {
  name_ = name;
  kinds_.clear();
  kind_numbers_.clear();
}

uint32_t SheetBuilder::kind_of(const Terms& terms) {
  const auto [found, is_new] = kind_numbers_.try_emplace(terms, kinds_.size());
  if (is_new) kinds_.push_back({terms, labels_.entrance(terms.label) % match::segment_count});
  return found->second;
}

uint32_t SheetBuilder::number_of(uint32_t kind) {
  Known& known = kinds_[kind];
  if (known.number == absent) {
    known.number = static_cast<uint32_t>(legend_.kinds.size());
    legend_.kinds.push_back({known.terms});
  }
  return known.number;
}

uint32_t SheetBuilder::shape_of(std::span<const Shape::Row> rows, std::span<const int32_t> delays) {
  std::array<uint32_t, Shape::most_rows> key{};
  for (size_t row = 0; row < rows.size(); ++row) key[row] = (rows[row].kind + 1) * 4 + rows[row].copies;
  const auto [found, is_new] = shape_numbers_.try_emplace(key, legend_.shapes.size());
  if (!is_new) return found->second;
  Shape& shape = legend_.shapes.emplace_back();
  for (const Shape::Row& row : rows) shape.rows.push_back({number_of(row.kind), row.copies});
  shape.excess = usual_excess(delays, rows.size());
  return found->second;
}

void SheetBuilder::add_plain(const FlowKey& flow, std::span<const Shape::Row> rows, std::span<const int32_t> delays) {
  const auto packets = static_cast<uint32_t>(delays.size()) / static_cast<uint32_t>(rows.size());
  for (size_t row = 0; row < rows.size(); ++row) {
    int32_t least = INT32_MAX;
    int32_t most = INT32_MIN;
    for (const int32_t delay : delays.subspan(row * packets, packets)) {
      least = std::min(least, delay);
      most = std::max(most, delay);
    }
    Known& known = kinds_[rows[row].kind];
    known.least = std::min(known.least, least);
    outline_.raise(known.segment, known.terms.unbounded ? no_peak : as_peak(most), as_peak(int64_t{most} - least));
  }
  values_.insert(values_.end(), delays.begin(), delays.end());
  add_flow(flow, {shape_of(rows, delays), packets});
}

void SheetBuilder::add_row(const Figures& figures) {
  const uint32_t kind = kind_of(figures.terms);
  const Form form = form_of(figures);
  rows_.varint(uint64_t{number_of(kind)} << form_bits | static_cast<unsigned>(form));
  write_figures(form == Form::full ? full_row_ : rows_, figures, form, name_.time);
  if (form == Form::full) rows_.sized(full_row_.view());
  full_row_.clear();
  outline_.raise(kinds_[kind].segment, delay_peak(figures), variation_peak(figures));
}

void SheetBuilder::end_flow(const FlowKey& flow) {
  const size_t bytes = rows_.view().size() - std::exchange(flow_start_, rows_.view().size());
  if (bytes > 0) add_flow(flow, {absent, static_cast<uint32_t>(bytes)});
}

void SheetBuilder::add_flow(const FlowKey& key, Flow flow) {
  if (flows_.empty()) outline_.first = key;
  if (name_.table != Table::paths) key_writer_.write(keys_, key);
  flows_.push_back(flow);
  const size_t bytes = keys_.view().size() + rows_.view().size() + flows_.size() + values_.size();
  if (bytes >= (is_ipv4(key.dst) ? sheet_bytes : ipv6_sheet_bytes)) finish();
}

void SheetBuilder::choose_scales() {
  struct Spread {
    LabelId label = 0;
    int32_t least = INT32_MAX;
    MeanWidth delay;
  };
  boost::container::small_vector<Spread, 16> spreads;
  boost::container::small_vector<uint32_t, 16> spread_of(legend_.kinds.size());
  for (const Known& known : kinds_) {
    if (known.number == absent) continue;
    auto spread = std::ranges::find(spreads, known.terms.label, &Spread::label);
    if (spread == spreads.end()) spread = spreads.insert(spread, {known.terms.label});
    spread->least = std::min(spread->least, known.least);
    spread_of[known.number] = static_cast<uint32_t>(spread - spreads.begin());
  }
  boost::container::small_vector<MeanWidth, 16> remainders(legend_.shapes.size());
  for (const int32_t* values = values_.data(); const auto& [shape, packets] : flows_) {
    if (shape == absent) continue;
    const auto& rows = legend_.shapes[shape].rows;
    remainders[shape].add(static_cast<int64_t>(remainder_of(legend_.shapes[shape], values, packets, 0)));
    for (const Shape::Row& row : rows) {
      Spread& spread = spreads[spread_of[row.kind]];
      spread.delay.add(int64_t{*values} - spread.least);
      values += packets;
    }
  }
  for (size_t shape = 0; shape < remainders.size(); ++shape)
    legend_.shapes[shape].remainder_order = std::min<uint8_t>(remainders[shape].order(), highest_code_order);
  for (size_t kind = 0; kind < legend_.kinds.size(); ++kind) {
    const Spread& spread = spreads[spread_of[kind]];
    if (spread.delay.count > 0) legend_.kinds[kind].scale = {spread.least, spread.delay.order()};
  }
}

ByteView SheetBuilder::pack_flows() {
  BitWriter bits(packed_);
  for (const int32_t* values = values_.data(); const auto& [shape, size] : flows_) {
    const size_t before = bits.position();
    if (shape != absent) values = write_plain_flow(bits, legend_, shape, size, values);
    heads_.varint(shape == absent ? 2 * size_t{size} + 1 : 2 * (bits.position() - before));
  }
  return bits.view();
}

void SheetBuilder::finish() {
  if (flows_.empty()) return;
  if (!legend_.shapes.empty()) choose_scales();
  const ByteView packed = pack_flows();
  ByteWriter sheet;
  sheet.reserve(packed.size() + heads_.view().size() + keys_.view().size() + rows_.view().size() +
                legend_.kinds.size() * 32);
  write_legend(sheet, legend_, labels_);
  for (const ByteView part : {heads_.view(), packed, keys_.view()}) sheet.sized(part);
  sheet.raw(rows_.view());
  outline_.last = key_writer_.last();
  out_.push_back({name_, has_outlines(name_.table) ? std::optional(outline_) : std::nullopt, sheet.take()});

  for (Known& known : kinds_) known = {known.terms, known.segment};
  legend_.kinds.clear();
  legend_.shapes.clear();
  shape_numbers_.clear();
  outline_ = {};
  if (name_.table != Table::paths) key_writer_ = {};
  flows_.clear();
  values_.clear();
  flow_start_ = 0;
  for (ByteWriter* part : {&keys_, &rows_, &heads_}) part->clear();
}

}  // namespace sojourn::results
