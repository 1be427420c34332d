#include "results/sheets/dense_flow.h"

#include "results/sheets/figures_codec.h"

namespace sojourn::results {
namespace {

constexpr unsigned rows_order = 2;
constexpr unsigned kind_order = 3;
constexpr unsigned packets_order = 4;

/// Queues inside a site are tens of microseconds long, and those between sites about a millisecond.
constexpr unsigned span_order_of(Segment segment) { return is_inside_a_site(segment) ? 6 : 12; }
unsigned variation_order_of(const Sketch::Frame& delay) {
  return std::bit_width(static_cast<uint64_t>(delay.max - delay.min));
}
/// Only a packet that shares its second has any variation.
unsigned others_order_of(const Sketch::Frame& variation) { return std::min<unsigned>(variation.count / 11, 2); }

bool has_span(const Sketch::Frame& frame) { return frame.has_buckets || frame.others > 0; }
bool is_a_list(const Sketch::Frame& frame) { return !frame.has_buckets && frame.count > 1; }

/// Nothing is left to say of it but its sketches and each packet's duplicates.
bool is_usual(const Figures& row) {
  const uint64_t packets = row.delay.count();
  const bool has_buckets = packets > most_flow_buckets;
  return packets > 0 && has_only_delays(row) && row.variation.min() == 0 && row.variation_blur == 0 &&
         row.delay.has_buckets() == has_buckets && row.variation.has_buckets() == has_buckets &&
         row.duplicates <= Shape::most_copies * packets && (row.duplicates == 0 || row.duplicates % packets == 0);
}

}  // namespace

void DenseStart::write(BitWriter& out, const Legend& legend) const {
  out.code(rows.size() - 1, rows_order);
  for (const auto& [kind, least_delay] : rows) {
    const Scale& scale = legend.kinds[kind].scale;
    out.code(kind, kind_order);
    out.code(least_delay - scale.base, scale.order);
  }
}

void DenseStart::read(BitReader& in, const Legend& legend) {
  rows.resize(in.code(rows_order) % most_rows + 1);
  for (Row& row : rows) {
    const uint64_t kind = in.code(kind_order);
    if (kind >= legend.kinds.size()) {
      rows.clear();
      return in.reject();
    }
    const Scale& scale = legend.kinds[kind].scale;
    row.kind = static_cast<uint32_t>(kind);
    row.least_delay = scale.base + static_cast<int64_t>(in.code(scale.order));
  }
}

bool DenseRows::can_hold(const Figures& row) {
  return row.delay.fits_in_bits() && row.variation.fits_in_bits() && row.active_seconds == 0 && !row.is_rowless();
}

void DenseRows::write(BitWriter& out, std::span<const Figures* const> rows, const Labels& labels, Second time) {
  boost::container::small_vector<std::pair<Sketch::Frame, Sketch::Frame>, match::main_segment_count> frames;
  for (uint64_t packets = 0; const Figures* row : rows) {
    const auto& [delay, variation] = frames.emplace_back(row->delay.frame(false), row->variation.frame(true));
    if (packets > 0) out.bits(delay.count == packets ? 1 : 0, 1);
    if (std::exchange(packets, delay.count) != delay.count || packets == 0) out.code(packets, packets_order);
    if (is_usual(*row)) {
      out.code(row->duplicates == 0 ? 0 : row->duplicates / row->delivered + 1);
    } else {
      out.code(1);
      out.code(zigzag(static_cast<int64_t>(variation.count - packets)));
      out.code(zigzag(variation.min));
      out.bits((delay.has_buckets ? 1 : 0) | (variation.has_buckets ? 2 : 0), 2);
      thread_local ByteWriter rest;
      rest.clear();
      write_all_but_sketches(rest, *row, time);
      out.code(rest.view().size(), rows_order);
      for (const uint8_t byte : rest.view()) out.bits(byte, 8);
    }
    if (has_span(delay)) out.code(delay.max - delay.min, span_order_of(labels[row->terms.label].segment));
    if (is_a_list(variation)) out.code(variation.others, others_order_of(variation));
    if (has_span(variation)) out.code(variation.max - variation.min, variation_order_of(delay));
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    rows[index]->delay.write_bits(out, frames[index].first);
    rows[index]->variation.write_bits(out, frames[index].second);
  }
}

void DenseRows::read_heads(BitReader& in, const DenseStart& start, const Legend& legend, const Labels& labels) {
  heads_.clear();
  rests_.clear();
  const auto read_span = [&](Sketch::Frame& frame, unsigned order) {
    frame.max = frame.min + (has_span(frame) ? static_cast<uint32_t>(in.code(order)) : 0);
  };
  for (uint64_t packets = 0; const auto& [kind, least_delay] : start.rows) {
    if (packets == 0 || in.bits(1) == 0) packets = static_cast<uint32_t>(in.code(packets_order));
    Head& head = heads_.emplace_back();
    head.variation = head.delay = {.count = packets, .has_buckets = packets > most_flow_buckets};
    head.delay.min = least_delay;
    if (const uint64_t form = in.number(Shape::most_copies + 1); form != 1) {
      head.copies = form == 0 ? 0 : form - 1;
    } else {
      head.variation.count = static_cast<uint32_t>(packets + unzigzag(in.code()));
      head.variation.min = unzigzag(in.code());
      head.delay.has_buckets = in.bits(1) != 0;
      head.variation.has_buckets = in.bits(1) != 0;
      const uint64_t size = in.code(rows_order);
      head.rest_start = rests_.size();
      head.rest_size = std::min<uint64_t>(size, in.left() / 8);
      for (size_t left = head.rest_size; left > 0; --left) rests_.push_back(static_cast<uint8_t>(in.bits(8)));
    }
    if (is_a_list(head.delay)) head.delay.others = packets - 1;
    read_span(head.delay, span_order_of(labels[legend.kinds[kind].terms.label].segment));
    if (is_a_list(head.variation)) head.variation.others = in.code(others_order_of(head.variation));
    read_span(head.variation, variation_order_of(head.delay));
  }
}

void DenseRows::read(BitReader& in, size_t index, Figures& row, Second time) const {
  const Head& head = heads_[index];
  row.rolled_up = true;
  row.delay.read_bits(in, head.delay);
  row.variation.read_bits(in, head.variation);
  ByteReader rest(ByteView(rests_).subspan(head.rest_start, head.rest_size));
  read_all_but_sketches(rest, row, head.copies ? Form::few : Form::full, newest_version, time);
  row.stored_trace = {};
  if (head.copies) row.duplicates = *head.copies * head.delay.count;
  if (rest.failed()) in.reject();
}

}  // namespace sojourn::results
