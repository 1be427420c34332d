#include "batch/columns.h"

#include <algorithm>

namespace sojourn::batch {
namespace {

/// A slice has about half as many to this many. They take a hundredth of the reference load's reports.
constexpr size_t usual_ordinals = 8;

}  // namespace

Columns::Columns(size_t records, bool has_sizes)
    : has_sizes_(has_sizes), zero_bits_(static_cast<int>(std::bit_width(records / usual_ordinals))) {}

void Columns::fill(Evidence& evidence, size_t& allowance) {
  std::ranges::stable_sort(cells_, {}, &Cell::order);
  const auto takes = [&](size_t bytes) {
    const bool fits = bytes <= allowance;
    allowance -= fits ? bytes : 0;
    return fits;
  };
  Ordinals ordinals{static_cast<uint8_t>(zero_bits_)};
  bool is_sampled = false;
  for (const Cell& cell : cells_) {
    is_sampled |= cell.sample->one_in_log2 > 0;
    if (std::countl_zero(cell.sample->digest) >= zero_bits_) ordinals.counts.push_back(cell.sample->ordinal);
  }
  // Where every packet is listed, each disguised one is a stranger.
  if (is_sampled && evidence.traffic && evidence.witness_zero_bits != 0 && takes(ordinals.counts.size()))
    evidence.ordinals = std::move(ordinals);

  const auto has_size = [](const Cell& cell) { return cell.sample->size != 0; };
  if (!has_sizes_ || std::ranges::none_of(cells_, has_size) || !takes(cells_.size())) return;
  for (const Cell& cell : cells_) {
    const bool is_tied = std::ranges::equal_range(cells_, cell.order, {}, &Cell::order).size() > 1;
    evidence.sizes.push_back(is_tied ? 0 : cell.sample->size);
  }
}

}  // namespace sojourn::batch
