// A sketch's stored form in a dense flow (docs/formats/block.md).
//
// Sorted values, the places of buckets and their running counts are all rising sequences with known ends. Each number
// is written within the range that two earlier ones leave it, as in Moffat and Stuiver's interpolative code. That needs
// no model, and spends few bits where delays crowd together (journal/dense-minutes.md).
#include <algorithm>

#include "base/bits.h"
#include "results/sketch.h"

namespace sojourn::results {
namespace {

using Rising = std::array<uint64_t, most_flow_buckets + 1>;

constexpr unsigned widest_bit_shift = 24;
constexpr unsigned shift_order = 1;
constexpr unsigned buckets_order = 2;

/// Calls `visit` with each index between 0 and `last`, and two around it that have had their turn.
[[gnu::always_inline]] inline void halve(size_t last, const auto& visit) {
  for (size_t step = last < 2 ? 0 : std::bit_floor(last - 1); step > 0; step /= 2) {
    for (size_t at = step; at < last; at += 2 * step) visit(at - step, at, std::min(at + step, last));
  }
}

/// Among `choices`, the first `shorts` take `width` bits and the others one more.
struct Choice {
  explicit Choice(uint64_t choices) : width(63 - std::countl_zero(choices)), shorts((uint64_t{2} << width) - choices) {}
  unsigned width;
  uint64_t shorts;
};

/// The reader knows the first and the last.
void write_rising(BitWriter& out, const Rising& numbers, size_t last) {
  BitWriter stream = out;
  halve(last, [&](size_t below, size_t at, size_t above) {
    const Choice choice(numbers[above] - numbers[below] + 1);
    const uint64_t value = numbers[at] - numbers[below];
    const uint64_t is_long = value >= choice.shorts ? 1 : 0;
    const uint64_t code = value + (choice.shorts & -is_long);
    stream.bits(code >> is_long | (code & is_long) << choice.width, choice.width + is_long);
  });
  out = stream;
}

/// Whatever the bits are, the numbers rise.
void read_rising(BitReader& in, Rising& numbers, size_t last) {
  BitReader stream = in;
  halve(last, [&](size_t below, size_t at, size_t above) {
    const Choice choice(numbers[above] - numbers[below] + 1);
    const uint64_t word = stream.peek();
    const uint64_t start = word & low_bits(choice.width);
    const uint64_t is_long = start >= choice.shorts ? 1 : 0;
    numbers[at] = numbers[below] + start + ((start + (word >> choice.width & 1) - choice.shorts) & -is_long);
    stream.skip(choice.width + is_long);
  });
  in = stream;
}

/// By counting the smaller ones, which has no branch to mispredict.
void sort_into(Rising& sorted, std::span<const int64_t> values, int64_t least) {
  constexpr size_t lanes = 4;
  const auto biased = [least](int64_t value) { return static_cast<int32_t>(value - least + INT32_MIN); };
  std::array<int32_t, most_flow_buckets> all;
  all.fill(INT32_MAX);
  std::ranges::transform(values, all.begin(), biased);
  std::array<int32_t, most_flow_buckets> ranks{};
  for (size_t first = 0; first < values.size(); first += lanes) {
    std::array<int32_t, lanes> smaller{};
    for (const int32_t other : std::span(all).first(values.size())) {
      for (size_t lane = 0; lane < lanes; ++lane) smaller[lane] += other < all[first + lane] ? 1 : 0;
    }
    std::ranges::copy(smaller, &ranks[first]);
  }
  // Equal values have one rank, and fill the places after it.
  std::fill_n(sorted.begin(), values.size(), 0);
  for (size_t at = 0; at < values.size(); ++at) sorted[ranks[at]] = values[at] - least;
  for (size_t at = 1; at < values.size(); ++at) sorted[at] = std::max(sorted[at], sorted[at - 1]);
}

}  // namespace

Sketch::Sum Sketch::sum_within_buckets() const {
  Sum sum = bucket_sum_;
  for (const auto [index, count] : buckets_) sum -= Sum{index * (int64_t{1} << shift_)} * count;
  return sum;
}

bool Sketch::fits_in_bits() const {
  return count_ <= UINT32_MAX && values_.size() + buckets_.size() <= most_flow_buckets && min_ >= INT32_MIN &&
         max_ <= INT32_MAX && shift_ <= widest_bit_shift &&
         sum_within_buckets() >> (shift_ > 0 ? shift_ + std::bit_width(count_) : 0) == 0;
}

Sketch::Frame Sketch::frame(bool is_mostly_least) const {
  const size_t least = is_mostly_least ? std::ranges::count(values_, min_) : std::min<size_t>(values_.size(), 1);
  return {count_, min_, max_, has_buckets(), values_.size() - least};
}

void Sketch::write_bits(BitWriter& out, const Frame& frame) const {
  Rising numbers;
  if (!has_buckets()) {
    if (frame.others < 2) return;
    std::span<const int64_t> values = values_;
    std::array<int64_t, most_flow_buckets + 1> raised;
    if (frame.others + 1 < count_) {
      raised[0] = min_;
      for (size_t next = 1; const int64_t value : values_) {
        raised[next] = value;
        next += value != min_ ? 1 : 0;
      }
      values = std::span(raised).first(frame.others + 1);
    }
    sort_into(numbers, values, min_);
    return write_rising(out, numbers, frame.others);
  }
  out.code(shift_, shift_order);
  const int64_t first = buckets_.front().index;
  out.code(std::min<uint64_t>(buckets_.back().index - first + 1, most_flow_buckets) - buckets_.size(), buckets_order);
  // The empty places before each bucket, and then the values beyond one a bucket.
  for (size_t at = 0; at < buckets_.size(); ++at) numbers[at] = buckets_[at].index - first - at;
  write_rising(out, numbers, buckets_.size() - 1);
  for (size_t at = 0; at < buckets_.size(); ++at) numbers[at + 1] = numbers[at] + buckets_[at].count - 1;
  write_rising(out, numbers, buckets_.size());
  if (shift_ > 0) out.bits(static_cast<uint64_t>(sum_within_buckets()), shift_ + std::bit_width(count_));
}

void Sketch::read_bits(BitReader& in, const Frame& frame) {
  clear();
  if (frame.count == 0) return;
  const auto refuse = [&] {
    in.reject();
    clear();
  };
  const uint64_t count = count_ = frame.count;
  min_ = frame.min;
  max_ = frame.max;
  Rising numbers;
  numbers[0] = 0;
  if (!frame.has_buckets) {
    if (count > most_flow_buckets || frame.others >= count) return refuse();
    numbers[frame.others] = max_ - min_;
    read_rising(in, numbers, frame.others);
    values_.resize(count, min_);
    for (size_t at = 0; at <= frame.others; ++at) values_[at] += static_cast<int64_t>(numbers[at]);
    return;
  }
  shift_ = std::min<uint64_t>(in.code(shift_order), widest_bit_shift);
  const int64_t first = min_ >> shift_;
  const auto places = static_cast<uint64_t>((max_ >> shift_) - first + 1);
  const uint64_t most = std::min<uint64_t>(places, most_flow_buckets);
  const uint64_t size = most - in.code(buckets_order);
  if (size > std::min(most, count) || size < std::min<uint64_t>(places, 2)) return refuse();
  buckets_.resize(size);
  numbers[size - 1] = places - size;
  read_rising(in, numbers, size - 1);
  for (size_t at = 0; at < size; ++at) buckets_[at].index = first + static_cast<int64_t>(numbers[at] + at);
  numbers[size] = count - size;
  read_rising(in, numbers, size);
  for (size_t at = 0; at < size; ++at) buckets_[at].count = numbers[at + 1] - numbers[at] + 1;
  bucket_sum_ = Sum{shift_ > 0 ? in.bits(shift_ + std::bit_width(count)) : 0} - sum_within_buckets();
}

}  // namespace sojourn::results
