#include "results/sketch.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>

#include "base/vectors.h"

namespace sojourn::results {
namespace {

/// Like std::nth_element, but without a branch on each value, which for a few random ones is most of its time.
int64_t select(std::span<int64_t> values, uint64_t rank) {
  const auto move_to_front = [&](const auto& belongs) {
    size_t count = 0;
    for (int64_t& value : values) {
      const bool moves = belongs(value);
      std::swap(value, values[count]);
      count += moves ? 1 : 0;
    }
    return count;
  };
  while (values.size() > 1) {
    const int64_t pivot = values[values.size() / 2];
    size_t front = move_to_front([&](int64_t value) { return value < pivot; });
    if (front == 0) {
      front = move_to_front([&](int64_t value) { return value == pivot; });
      if (rank < front) return pivot;
    }
    values = rank < front ? values.first(front) : values.subspan(front);
    rank -= rank < front ? 0 : front;
  }
  return values.front();
}

SOJOURN_VECTORISED std::pair<int32_t, int32_t> range_of(std::span<const int32_t> values) {
  int32_t min = values.front();
  int32_t max = min;
  for (const int32_t value : values) {
    min = std::min(min, value);
    max = std::max(max, value);
  }
  return {min, max};
}

}  // namespace

void Sketch::assign(std::span<const int32_t> values, size_t most_buckets) {
  clear();
  count_ = values.size();
  std::tie(min_, max_) = range_of(values);
  if (values.size() > most_buckets) return absorb(values, most_buckets);
  values_.assign(values.begin(), values.end());
}

void Sketch::add(const Sketch& other) {
  if (other.count_ == 0) return;
  for (const int64_t value : other.values_) values_.push_back(value);
  if (other.has_buckets()) {
    if (other.shift_ > shift_) widen(other.shift_);
    const auto added = buckets_.insert(buckets_.end(), other.buckets_.begin(), other.buckets_.end());
    const unsigned extra = shift_ - other.shift_;
    for (Bucket& bucket : std::span(added, extra == 0 ? added : buckets_.end())) bucket.index >>= extra;
    bucket_sum_ += other.bucket_sum_;
  }
  add_totals(other.count_, other.min_, other.max_);
}

void Sketch::add_above_minimum(const Sketch& other) {
  if (other.count_ == 0) return;
  const int64_t least = other.min_;
  if (!other.has_buckets()) return add_list(other.values_, least, other.max_, least);
  const auto added = buckets_.insert(buckets_.end(), other.buckets_.begin(), other.buckets_.end());
  const int64_t width = int64_t{1} << other.shift_;
  const int64_t offset = other.error() - least;
  const int64_t range = other.max_ - least;
  Sum sum = 0;
  for (const unsigned shift = shift_; Bucket & bucket : std::span(added, buckets_.end())) {
    const int64_t value = std::clamp<int64_t>(bucket.index * width + offset, 0, range);
    bucket.index = value >> shift;
    sum += Sum{value} * static_cast<int64_t>(bucket.count);
  }
  bucket_sum_ += sum;
  add_totals(other.count_, other.middle_of(other.buckets_.front()) - least,
             other.middle_of(other.buckets_.back()) - least);
}

void Sketch::widen(unsigned shift) {
  for (Bucket& bucket : buckets_) bucket.index >>= shift - shift_;
  shift_ = shift;
}

void Sketch::settle(size_t most_buckets) {
  if (!has_buckets() && count_ <= most_buckets) return;
  absorb<int64_t>(values_, most_buckets);
  values_.clear();
}

void Sketch::scale(uint64_t weight) {
  if (count_ == 0) return;
  absorb<int64_t>(values_, most_sketch_buckets);
  values_.clear();
  for (Bucket& bucket : buckets_) bucket.count *= weight;
  bucket_sum_ *= weight;
  count_ *= weight;
}

template <typename Value>
void Sketch::absorb(std::span<const Value> values, size_t most_buckets) {
  bucket_sum_ += std::accumulate(values.begin(), values.end(), int64_t{0});
  if (values.size() + buckets_.size() >= 3 * most_buckets && settle_densely(values, most_buckets)) return;
  if (!sort_by_counting(values, most_buckets)) {
    for (const int64_t value : values) buckets_.push_back({value >> shift_, 1});
    boost::sort::pdqsort_branchless(buckets_.begin(), buckets_.end(),
                                    [](const Bucket& a, const Bucket& b) { return a.index < b.index; });
  }
  fold(most_buckets);
}

template <typename Value>
bool Sketch::settle_densely(std::span<const Value> values, size_t most_buckets) {
  constexpr int64_t most_cells = 8 * most_sketch_buckets;
  unsigned shift = std::max<unsigned>(shift_, std::bit_width(static_cast<uint64_t>(max_ - min_) / (most_cells - 2)));
  // With an empty cell on either side, since each halving pairs an even index with the next.
  std::array<uint64_t, most_cells + 2> padded;
  uint64_t* const cells = &padded[1];
  int64_t first = min_ >> shift;
  int64_t size = (max_ >> shift) - first + 1;
  std::fill_n(padded.begin(), size + 2, 0);
  for (const int64_t value : values) ++cells[(value >> shift) - first];
  for (const unsigned extra = shift - shift_; const Bucket& bucket : buckets_)
    cells[(bucket.index >> extra) - first] += bucket.count;

  size_t filled = 0;
  for (int64_t cell = 0; cell < size; ++cell) filled += cells[cell] != 0 ? 1 : 0;
  if (filled <= most_buckets && shift > shift_) return false;
  while (filled > most_buckets) {
    const uint64_t* const pairs = cells - (first & 1);
    first = min_ >> ++shift;
    size = (max_ >> shift) - first + 1;
    filled = 0;
    for (int64_t cell = 0; cell < size; ++cell) {
      cells[cell] = pairs[2 * cell] + pairs[2 * cell + 1];
      filled += cells[cell] != 0 ? 1 : 0;
    }
    cells[size] = 0;
  }
  buckets_.resize(filled + 1);
  Bucket* next = buckets_.data();
  for (int64_t cell = 0; cell < size; ++cell) {
    *next = {first + cell, cells[cell]};
    next += cells[cell] != 0 ? 1 : 0;
  }
  buckets_.pop_back();
  shift_ = shift;
  return true;
}

template <typename Value>
bool Sketch::sort_by_counting(std::span<const Value> values, size_t most_buckets) {
  // A bit for each filled cell lets the cells be many, and the grid fine, without a visit to the empty ones.
  constexpr size_t most_cells = 4096;
  thread_local std::array<uint64_t, most_cells> cells{};
  std::array<uint64_t, most_cells / 64> filled{};
  unsigned shift = shift_;
  while ((max_ >> shift) - (min_ >> shift) >= int64_t{most_cells}) ++shift;
  const int64_t first = min_ >> shift;
  const auto count_in = [&](size_t cell, uint64_t count) {
    cells[cell] += count;
    filled[cell / 64] |= uint64_t{1} << cell % 64;
  };
  for (const int64_t value : values) count_in((value >> shift) - first, 1);
  for (const Bucket& bucket : buckets_) count_in((bucket.index >> (shift - shift_)) - first, bucket.count);

  const size_t unsorted = buckets_.size();
  for (size_t word = 0; word <= static_cast<size_t>((max_ >> shift) - first) / 64; ++word) {
    for (uint64_t bits = filled[word]; bits != 0; bits &= bits - 1) {
      const size_t cell = word * 64 + std::countr_zero(bits);
      buckets_.push_back({first + static_cast<int64_t>(cell), std::exchange(cells[cell], 0)});
    }
  }
  if (shift > shift_ && buckets_.size() - unsorted <= most_buckets) {
    buckets_.resize(unsorted);
    return false;
  }
  buckets_.erase(buckets_.begin(), buckets_.begin() + static_cast<ptrdiff_t>(unsorted));
  shift_ = shift;
  return true;
}

void Sketch::fold(size_t most_buckets) {
  // Two neighbours stay apart until the shift passes the highest bit in which they differ.
  std::array<uint32_t, 65> parted_by{};
  for (size_t i = 1; i < buckets_.size(); ++i) {
    ++parted_by[std::bit_width(static_cast<uint64_t>(buckets_[i].index ^ buckets_[i - 1].index))];
  }
  unsigned extra = 0;
  for (size_t apart = buckets_.size() - parted_by[0]; apart > most_buckets;) apart -= parted_by[++extra];

  size_t last = 0;
  Bucket run{buckets_.front().index >> extra, 0};
  for (const Bucket bucket : buckets_) {
    const bool is_new = bucket.index >> extra != run.index;
    last += is_new ? 1 : 0;
    run = {bucket.index >> extra, bucket.count + (is_new ? 0 : run.count)};
    buckets_[last] = run;
  }
  buckets_.resize(last + 1);
  shift_ += extra;
}

int64_t Sketch::middle_of(const Bucket& bucket) const {
  return std::clamp((bucket.index << shift_) + error(), min_, max_);
}

int64_t Sketch::mean_tenths() const {
  if (count_ == 1) return min_ * 10;
  const Sum above_min = bucket_sum_ + std::accumulate(values_.begin(), values_.end(), int64_t{0}) - Sum{min_} * count_;
  return min_ * 10 + static_cast<int64_t>((above_min * 10 + count_ / 2) / count_);
}

std::pair<const Sketch::Bucket*, uint64_t> Sketch::locate(uint64_t rank) const {
  const Bucket* bucket = buckets_.data();
  for (; rank >= bucket->count && bucket != &buckets_.back(); ++bucket) rank -= bucket->count;
  return {bucket, rank};
}

int64_t Sketch::percentile(unsigned percent) const { return at_rank(rank_of(percent, count_)); }

int64_t Sketch::at_rank(uint64_t rank) const {
  if (has_buckets()) return middle_of(*locate(rank).first);
  if (count_ == 0 || rank == count_ - 1) return max_;
  if (rank == 0) return min_;
  std::array<int64_t, most_sketch_buckets> copy;
  return select({copy.begin(), std::copy(values_.begin(), values_.end(), copy.begin())}, rank);
}

int64_t Sketch::exact_percentile(unsigned percent, std::span<const int32_t> values,
                                 std::vector<int32_t>& scratch) const {
  if (rank_of(percent, count_) == count_ - 1) return max_;
  const auto [bucket, rank] = locate(rank_of(percent, count_));
  scratch.resize(bucket->count + 1);
  const int64_t index = bucket->index;
  size_t kept = 0;
  for (const unsigned shift = shift_; const int32_t value : values) {
    scratch[kept] = value;
    kept += int64_t{value} >> shift == index ? 1 : 0;
  }
  scratch.pop_back();
  std::ranges::nth_element(scratch, scratch.begin() + static_cast<ptrdiff_t>(rank));
  return scratch[rank];
}

}  // namespace sojourn::results
