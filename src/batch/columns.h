// What a slice says of its records beyond the records themselves (docs/formats/batch.md#columns). Few verdicts read it,
// so it lies apart from them, in an order that the matcher can restore.
#pragma once

#include <bit>
#include <tuple>

#include "batch/slice.h"

namespace sojourn::batch {

/// Of `digest`, only six bits count that follow the least_digest_bits, and that every record carries.
[[nodiscard]] constexpr auto column_order(uint32_t offset_us, int leading_zeros, uint64_t digest) {
  constexpr uint64_t six_bits = 63;
  return std::tuple(offset_us, std::min(leading_zeros, least_digest_bits),
                    digest >> (64 - least_digest_bits - 6) & six_bits);
}

/// Gathers one slice's Evidence::sizes and Evidence::ordinals.
class Columns {
 public:
  Columns(size_t records, bool has_sizes);

  /// Call with each record's sample.
  void add(const packet::Sample& sample, uint32_t offset_us) {
    const int zeros = std::countl_zero(sample.digest);
    if (has_sizes_ || zeros >= zero_bits_) cells_.push_back({column_order(offset_us, zeros, sample.digest), &sample});
  }
  /// Once the witnesses are chosen. Takes the bytes from `allowance`, and leaves out a column that does not fit.
  void fill(Evidence& evidence, size_t& allowance);

 private:
  struct Cell {
    decltype(column_order(0, 0, 0)) order;
    const packet::Sample* sample;
  };

  bool has_sizes_;
  int zero_bits_;
  std::vector<Cell> cells_;
};

}  // namespace sojourn::batch
