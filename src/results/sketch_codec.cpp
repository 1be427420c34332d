// A sketch's stored form (docs/formats/block.md).
#include <algorithm>

#include "results/sketch.h"

namespace sojourn::results {
namespace {

/// Limits on what is read, which keep every sum inside its type. Delays are 32-bit, so nothing real comes near them.
constexpr uint64_t longest_span = uint64_t{1} << 40;
constexpr uint64_t largest_count = uint64_t{1} << 47;
constexpr unsigned widest_shift = 36;

/// The first number is one of these, or a list of values with its length and the bits that each takes.
enum Start : uint8_t { no_values, bucketed, first_list };
constexpr uint64_t widths = 33;
constexpr size_t most_list_bytes = most_sketch_buckets * (widths - 1) / 8;

uint64_t read_up_to(ByteReader& in, uint64_t limit) {
  const uint64_t value = in.varint();
  if (value <= limit) return value;
  in.reject();
  return 0;
}

uint8_t* write_varint(uint8_t* at, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *at++ = static_cast<uint8_t>(value | 0x80);
  *at = static_cast<uint8_t>(value);
  return at + 1;
}

}  // namespace

void Sketch::write(ByteWriter& out) const {
  if (count_ == 0) return out.varint(no_values);
  const unsigned width = std::bit_width(static_cast<uint64_t>(max_ - min_));
  out.varint(has_buckets() ? uint64_t{bucketed} : first_list + (count_ - 1) * widths + width);
  out.varint(zigzag(min_));
  if (has_buckets()) return write_buckets(out);

  // The minimum is left out: the first value takes the place of the last that equals it.
  std::array<int64_t, most_sketch_buckets> others;
  size_t minimum_at = 0;
  for (size_t i = 0; i < values_.size(); ++i) {
    others[i] = values_[i] - min_;
    minimum_at = others[i] == 0 ? i : minimum_at;
  }
  others[minimum_at] = others[0];
  std::array<uint8_t, most_list_bytes + sizeof(uint64_t)> packed;
  size_t whole_bytes = 0;
  uint64_t pending = 0;
  unsigned pending_bits = 0;
  for (const int64_t value : std::span(others).subspan(1, values_.size() - 1)) {
    pending |= static_cast<uint64_t>(value) << pending_bits;
    pending_bits += width;
    std::memcpy(&packed[whole_bytes], &pending, sizeof pending);
    whole_bytes += pending_bits / 8;
    pending >>= pending_bits & ~7U;
    pending_bits &= 7;
  }
  out.raw(std::span(packed).first(whole_bytes + (pending_bits > 0 ? 1 : 0)));
}

void Sketch::write_buckets(ByteWriter& out) const {
  out.varint(buckets_.size() - 1);
  out.varint(shift_);
  out.varint(max_ - min_);
  out.varint(static_cast<uint64_t>(bucket_sum_ - Sum{min_} * count_));
  constexpr size_t longest_varint = 10;
  std::array<uint8_t, most_sketch_buckets * 2 * longest_varint> bytes;
  uint8_t* at = bytes.data();
  int64_t previous = min_ >> shift_;
  for (const auto [index, count] : buckets_) {
    // In the dense part of a histogram the step is 1, and in its tail the count is.
    const auto step = static_cast<uint64_t>(index - std::exchange(previous, index));
    const uint64_t has_count = (step != 1 ? 1 : 0) & (count != 1 ? 1 : 0);
    at = write_varint(at, step == 1 ? (count - 1) << 2 : step << 2 | (1 + has_count));
    uint8_t* const after_count = write_varint(at, (count - 2) & -has_count);
    at += (after_count - at) & -has_count;
  }
  out.raw({bytes.data(), at});
}

void Sketch::read(ByteReader& in, int64_t base) {
  clear();
  const uint64_t start = read_up_to(in, first_list + most_sketch_buckets * widths - 1);
  if (start == no_values) return;
  min_ = base + unzigzag(read_up_to(in, longest_span));
  if (start == bucketed) return read_buckets(in);

  count_ = (start - first_list) / widths + 1;
  const size_t width = (start - first_list) % widths;
  const size_t bytes = ((count_ - 1) * width + 7) / 8;
  // Values are loaded eight bytes at a time, which near the end of the input needs a padded copy.
  const uint8_t* packed = in.rest().data();
  std::array<uint8_t, most_list_bytes + sizeof(uint64_t)> padded;
  if (in.rest().size() < bytes + sizeof(uint64_t)) {
    std::fill(std::copy_n(packed, in.rest().size(), padded.begin()), padded.begin() + bytes + sizeof(uint64_t), 0);
    packed = padded.data();
  }
  in.raw(bytes);

  const int64_t min = min_;
  int64_t max = min;
  values_.resize(count_);
  values_.front() = min;
  for (size_t bit = 0; int64_t & value : std::span(values_).subspan(1)) {
    uint64_t word = 0;
    std::memcpy(&word, packed + bit / 8, sizeof word);
    value = min + static_cast<int64_t>(word >> bit % 8 & ((uint64_t{1} << width) - 1));
    max = std::max(max, value);
    bit += width;
  }
  max_ = max;
}

void Sketch::read_buckets(ByteReader& in) {
  buckets_.resize(read_up_to(in, most_sketch_buckets - 1) + 1);
  shift_ = static_cast<unsigned>(read_up_to(in, widest_shift));
  max_ = min_ + static_cast<int64_t>(read_up_to(in, longest_span));
  const uint64_t sum_above_min = read_up_to(in, UINT64_MAX >> 5);
  int64_t index = min_ >> shift_;
  uint64_t total = 0;
  // Which form a bucket has is random, so those of one or two bytes are read without a branch.
  ByteView rest = in.rest();
  for (Bucket& bucket : buckets_) {
    uint64_t code = rest.size() < 2 ? 0x80 : rest[0];
    uint64_t more = rest.size() < 2 ? 0 : rest[1] & -(code >> 1 & 1);
    if ((code | more) < 0x80) [[likely]] {
      rest = rest.subspan(1 + (code >> 1 & 1));
    } else {
      in.raw(in.rest().size() - rest.size());
      code = read_up_to(in, largest_count);
      more = (code & 2) != 0 ? read_up_to(in, largest_count) : 0;
      rest = in.rest();
    }
    const uint64_t if_next = (code & 3) == 0 ? UINT64_MAX : 0;
    index += static_cast<int64_t>((1 & if_next) | (code >> 2 & ~if_next));
    bucket = {index, 1 + (code >> 2 & if_next) + more + (code >> 1 & 1)};
    total += bucket.count;
  }
  in.raw(in.rest().size() - rest.size());
  count_ = total;
  bucket_sum_ = Sum{min_} * count_ + sum_above_min;
  if (index != max_ >> shift_ || buckets_.front().index != min_ >> shift_) {
    in.reject();
    clear();
  }
}

}  // namespace sojourn::results
