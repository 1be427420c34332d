#include "results/sketch.h"

#include <algorithm>

namespace sojourn::results {
namespace {

/// Limits on what is read, which keep every sum inside its type. Delays are 32-bit, so nothing real comes near them.
constexpr uint64_t longest_span = uint64_t{1} << 40;
constexpr uint64_t largest_count = uint64_t{1} << 44;
constexpr unsigned widest_shift = 36;
constexpr size_t most_stored_buckets = 256;

/// Unsettled buckets are folded at this many, which bounds a long merge's memory.
constexpr size_t most_loose_buckets = 4096;

uint64_t read_up_to(ByteReader& in, uint64_t limit) {
  const uint64_t value = in.varint();
  if (value <= limit) return value;
  in.reject();
  return 0;
}

}  // namespace

void Sketch::clear() {
  buckets_.clear();
  count_ = 0;
  min_ = max_ = 0;
  sum_ = 0;
  shift_ = 0;
  settled_ = true;
}

void Sketch::assign(std::span<const int32_t> sorted, size_t most_buckets) {
  clear();
  int64_t sum = 0;
  for (const int32_t value : sorted) {
    buckets_.push_back({value, 1});
    sum += value;
  }
  add_totals(sorted.size(), sorted.front(), sorted.back(), sum);
  fold(most_buckets);
}

void Sketch::assign_one(int64_t value) {
  clear();
  buckets_.push_back({value, 1});
  count_ = 1;
  sum_ = min_ = max_ = value;
}

void Sketch::add_totals(uint64_t count, int64_t min, int64_t max, Sum sum) {
  min_ = count_ == 0 ? min : std::min(min_, min);
  max_ = count_ == 0 ? max : std::max(max_, max);
  count_ += count;
  sum_ += sum;
  settled_ = false;
  // No caller asks for more buckets than this, so folding early gives what folding last would.
  if (buckets_.size() > most_loose_buckets) settle(most_stored_buckets);
}

void Sketch::add(const Sketch& other) {
  if (other.count_ == 0) return;
  if (other.shift_ > shift_) widen(other.shift_);
  for (const Bucket& bucket : other.buckets_)
    buckets_.push_back({bucket.index >> (shift_ - other.shift_), bucket.count});
  add_totals(other.count_, other.min_, other.max_, other.sum_);
}

void Sketch::add_above_minimum(const Sketch& other) {
  if (other.count_ == 0) return;
  for (const Bucket& bucket : other.buckets_) {
    buckets_.push_back({(other.middle_of(bucket) - other.min_) >> shift_, bucket.count});
  }
  add_totals(other.count_, other.middle_of(other.buckets_.front()) - other.min_,
             other.middle_of(other.buckets_.back()) - other.min_, 0);
}

void Sketch::widen(unsigned shift) {
  for (Bucket& bucket : buckets_) bucket.index >>= shift - shift_;
  shift_ = shift;
}

void Sketch::settle(size_t most_buckets) {
  if (settled_ && buckets_.size() <= most_buckets) return;
  std::ranges::sort(buckets_, {}, &Bucket::index);
  fold(most_buckets);
}

void Sketch::fold(size_t most_buckets) {
  for (;; widen(shift_ + 1)) {
    size_t kept = 0;
    for (const Bucket& bucket : buckets_) {
      if (kept > 0 && buckets_[kept - 1].index == bucket.index) {
        buckets_[kept - 1].count += bucket.count;
      } else {
        buckets_[kept++] = bucket;
      }
    }
    buckets_.resize(kept);
    if (kept <= most_buckets) break;
  }
  settled_ = true;
}

int64_t Sketch::middle_of(const Bucket& bucket) const {
  return std::clamp((bucket.index << shift_) + error(), min_, max_);
}

int64_t Sketch::mean_tenths() const {
  const Sum above_min = sum_ - Sum{min_} * count_;
  return min_ * 10 + static_cast<int64_t>((above_min * 10 + count_ / 2) / count_);
}

int64_t Sketch::percentile(unsigned percent) const {
  uint64_t before = rank_of(percent, count_);
  for (const Bucket& bucket : buckets_) {
    if (before < bucket.count) return middle_of(bucket);
    before -= bucket.count;
  }
  return max_;
}

void Sketch::write(ByteWriter& out, int64_t base) const {
  out.varint(buckets_.size() << 1 | (shift_ > 0 ? 1 : 0));
  if (buckets_.empty()) return;
  out.varint(zigzag(min_ - base));
  if (shift_ > 0) {
    out.varint(shift_);
    out.varint(max_ - min_);
    put(out, static_cast<int64_t>(sum_ - Sum{min_} * count_));
  }
  int64_t previous = min_ >> shift_;
  for (const Bucket& bucket : buckets_) {
    out.varint((bucket.index - previous) << 1 | (bucket.count > 1 ? 1 : 0));
    if (bucket.count > 1) out.varint(bucket.count - 2);
    previous = bucket.index;
  }
}

void Sketch::read(ByteReader& in, int64_t base) {
  clear();
  const uint64_t form = read_up_to(in, most_stored_buckets << 1 | 1);
  if (form < 2) return;
  min_ = base + unzigzag(read_up_to(in, longest_span));
  const bool exact = (form & 1) == 0;
  if (!exact) {
    shift_ = static_cast<unsigned>(read_up_to(in, widest_shift));
    max_ = min_ + static_cast<int64_t>(read_up_to(in, longest_span));
    sum_ = unzigzag(in.varint());
  }
  int64_t index = min_ >> shift_;
  for (uint64_t left = form >> 1; left > 0; --left) {
    const uint64_t step = read_up_to(in, longest_span >> shift_);
    const uint64_t count = (step & 1) != 0 ? read_up_to(in, largest_count) + 2 : 1;
    index += static_cast<int64_t>(step >> 1);
    buckets_.push_back({index, count});
    count_ += count;
    if (exact) sum_ += Sum{index - min_} * count;
  }
  if (exact) max_ = index;
  sum_ += Sum{min_} * count_;
}

}  // namespace sojourn::results
