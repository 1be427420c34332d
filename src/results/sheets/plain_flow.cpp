#include "results/sheets/plain_flow.h"

#include <numeric>

namespace sojourn::results {
namespace {

constexpr unsigned shape_order = 2;

/// False if it is as cheap to write the last row like the others: the rows may be unrelated, or list their packets in
/// different orders.
bool find_remainders(const Legend& legend, const Shape& shape, uint32_t packets, const int32_t* delays,
                     uint64_t* remainders) {
  constexpr unsigned widest_order = 24;
  constexpr unsigned spare_bits = 5;
  if (shape.remainder_order >= std::min<unsigned>(legend.kinds[shape.rows.back().kind].scale.order, widest_order))
    return false;
  uint64_t all = 0;
  for (uint32_t packet = 0; packet < packets; ++packet)
    all |= remainders[packet] = remainder_of(shape, delays, packets, packet);
  return all >> (shape.remainder_order + spare_bits) == 0;
}

}  // namespace

int64_t usual_excess(std::span<const int32_t> delays, size_t rows) {
  const auto packets = static_cast<int64_t>(delays.size() / rows);
  const int64_t excess = (std::accumulate(delays.end() - packets, delays.end(), int64_t{0}) -
                          std::accumulate(delays.begin(), delays.end() - packets, int64_t{0})) /
                         packets;
  // So little is rounding.
  return rows == 1 || std::abs(excess) <= 2 ? 0 : excess;
}

[[gnu::flatten]] const int32_t* write_plain_flow(BitWriter& out, const Legend& legend, uint32_t number,
                                                 uint32_t packets, const int32_t* values) {
  // A copy stays in registers, where every byte stored could be the original's.
  BitWriter stream = out;
  const Shape& shape = legend.shapes[number];
  stream.code(number, shape_order);
  stream.code(packets - 1, 0);
  std::array<uint64_t, Shape::most_packets> remainders;
  const bool summed = find_remainders(legend, shape, packets, values, remainders.data());
  stream.bits(summed ? 1 : 0, 1);
  for (size_t row = 0; row < shape.rows.size() - (summed ? 1 : 0); ++row) {
    const Scale scale = legend.kinds[shape.rows[row].kind].scale;
    for (const int32_t delay : std::span(values + row * packets, packets)) stream.code(delay - scale.base, scale.order);
  }
  for (const uint64_t remainder : std::span(remainders).first(summed ? packets : 0))
    stream.code(remainder, shape.remainder_order);
  out = stream;
  return values + shape.rows.size() * packets;
}

bool PlainFlow::read(BitReader& in, const Legend& legend) {
  BitReader stream = in;
  const uint64_t number = stream.code(shape_order);
  const size_t count = stream.code(0) + 1;
  if (number >= legend.shapes.size() || count > Shape::most_packets) return false;
  shape = &legend.shapes[number];
  packets = count;
  const size_t rows = shape->rows.size();
  const bool summed = stream.bits(1) != 0;
  for (size_t row = 0; row < rows - (summed ? 1 : 0); ++row) {
    const Scale scale = legend.kinds[shape->rows[row].kind].scale;
    for (int64_t& delay : std::span(delays[row]).first(count))
      delay = scale.base + static_cast<int64_t>(stream.code(scale.order));
  }
  for (size_t packet = 0; summed && packet < count; ++packet) {
    int64_t delay = shape->excess + unzigzag(stream.code(shape->remainder_order));
    for (size_t row = 0; row + 1 < rows; ++row) delay += delays[row][packet];
    delays[rows - 1][packet] = delay;
  }
  for (size_t row = 0; has_variations(legend, count) && row < rows; ++row) {
    const unsigned order = legend.kinds[shape->rows[row].kind].scale.variation_order;
    for (int64_t& variation : std::span(variations[row]).first(count))
      variation = stream.bits(1) != 0 ? static_cast<int64_t>(stream.code(order)) + 1 : 0;
  }
  in = stream;
  return true;
}

void PlainFlow::fill(Figures& figures, size_t row, const Legend& legend) const {
  figures.terms = legend.kinds[shape->rows[row].kind].terms;
  figures.rolled_up = legend.rolled_up;
  figures.delivered = packets;
  figures.duplicates = packets * shape->rows[row].copies;
  figures.lost = figures.unknown = figures.pending = figures.vanished = 0;
  figures.active_seconds = figures.blind_seconds = 0;
  figures.extras = {};
  figures.unsampled.clear();
  figures.traffic.reset();
  figures.classes.clear();
  figures.timeline.clear();
  figures.mixture.reset();
  figures.delay.assign_list(std::span(delays[row]).first(packets));
  if (!legend.rolled_up) return;
  packets > 1 ? figures.variation.assign_list(std::span(variations[row]).first(packets))
              : figures.variation.assign_one(0);
  figures.variation_blur = 0;
  figures.variation_max = figures.variation.max();
}

}  // namespace sojourn::results
