#include "batch/slice_reader.h"

#include "base/codec.h"
#include "base/scratch.h"
#include "base/vectors.h"
#include "batch/batch.h"

namespace sojourn::batch {
namespace {

/// A run's first record is marked with the run's index, and below that the bit width of its count.
constexpr uint32_t mark_widths = 32;
constexpr uint8_t first_version_with_falls = 5;
constexpr uint8_t first_version_with_fragments = 6;
constexpr size_t most_records = UINT32_MAX / mark_widths;

/// For each byte of unary codes, how many zeros precede each of its ones.
constexpr auto zeros_in_bytes = [] {
  std::array<std::array<uint32_t, 8>, 256> table{};
  for (unsigned byte = 0; byte < table.size(); ++byte) {
    for (unsigned one = 0, left = byte; left != 0; left &= left - 1, ++one)
      table[byte][one] = std::countr_zero(left) - one;
  }
  return table;
}();

bool is_readable(uint8_t version) { return oldest_slice_version <= version && version <= slice_version; }

bool holds_short_addresses(const uint8_t* long_key) {
  return std::memcmp(long_key, ipv4_prefix.data(), ipv4_start) == 0 &&
         std::memcmp(long_key + offsetof(FlowKey, dst), ipv4_prefix.data(), ipv4_start) == 0;
}

uint64_t load_word(const uint8_t* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

/// A copy with enough zeros after it for one number that starts within it, and a load beyond that.
const uint8_t* padded(ByteView bytes, Bytes& memory) {
  const std::span<uint8_t> copy = room_for(memory, bytes.size() + 2 * sizeof(uint64_t));
  std::copy_n(bytes.data(), bytes.size(), copy.data());
  std::ranges::fill(copy.last<2 * sizeof(uint64_t)>(), 0);
  return copy.data();
}

Slice slice_of(const SliceView& view, Slice slice) {
  slice.shed_bits = view.shed_bits;
  slice.watch_shed_bits = view.watch_shed_bits;
  slice.largest_segment = view.largest_segment;
  slice.has_large_datagram = view.has_large_datagram;
  slice.runs.clear();
  slice.records.clear();
  for (const LikeRuns& stretch : view.stretches) {
    for (uint32_t record = stretch.records.begin; record < stretch.records.end; ++record) {
      const uint32_t run = view.run_of[record];
      if (run == slice.runs.size()) {
        slice.runs.push_back({flow_of(stretch.flow(run)), record, 0, view.digest_bits[run], stretch.one_in_log2,
                              stretch.checks != nullptr, stretch.is_watched});
      }
      ++slice.runs.back().count;
      slice.records.push_back({view.digests[record], view.offsets_us[record],
                               stretch.checks != nullptr ? stretch.check(record) : uint16_t{}});
    }
  }
  for (const auto& [records, copies, watch_only] : view.marked) {
    for (Record& record : std::span(slice.records).first(records.end).subspan(records.begin)) {
      record.copies = copies;
      record.watch_only = watch_only;
    }
  }
  for (const auto& [records, hop_limit] : view.short_lived) {
    for (uint32_t record = records.begin; record < records.end; ++record) slice.records[record].hop_limit = hop_limit;
  }
  for (const auto& [records, fall, later_fragments, is_late_repeat] : view.noted) {
    for (Record& record : std::span(slice.records).first(records.end).subspan(records.begin)) {
      record.fall = fall;
      record.later_fragments = later_fragments;
      record.is_late_repeat = is_late_repeat;
    }
  }
  slice.floods.assign(view.floods.begin(), view.floods.end());
  slice.evidence = view.evidence;
  slice.thinned = view.thinned;
  slice.shared_cores = view.shared_cores;
  return slice;
}

}  // namespace

class SliceReader::Pass {
 public:
  Pass(SliceReader& memory, const SliceFront& front, ByteView shape, ByteView columns, ByteView keys)
      : memory_(memory),
        shape_(shape),
        padded_shape_(padded(shape, memory.shape_)),
        columns_(columns),
        keys_{keys.first(front.runs[0] * key_bytes[0]), keys.last(front.runs[1] * key_bytes[1])},
        digest_bits_(room_for(memory.digest_bits_, front.runs[0] + front.runs[1])),
        run_of_(room_for(memory.run_of_, columns.size() / sizeof(uint64_t))) {
    memory.stretches_.clear();
    memory.marked_.clear();
    memory.short_lived_.clear();
    memory.noted_.clear();
    std::ranges::fill(run_of_, 0);
  }

  std::optional<SliceView> read(uint8_t version) {
    SliceView view{.digest_bits = digest_bits_};
    view.shed_bits = shape_.number(most_shed_bits);
    view.watch_shed_bits = shape_.number(most_shed_bits);
    zero_bits_ = static_cast<int>(shape_.number(view.shed_bits));
    const uint32_t spill_code = shape_.number(most_spill_bytes | thinned_flows_bit | shared_cores_bit | own_zeros_bit);
    spill_bytes_ = static_cast<int>(spill_code & most_spill_bytes);
    const uint16_t sizes = shape_.number(UINT16_MAX);
    view.largest_segment = sizes & ~large_datagram_bit;
    view.has_large_datagram = (sizes & large_datagram_bit) != 0;
    for (ThinnedFlows& thinned : std::span(view.thinned).first((spill_code & thinned_flows_bit) != 0 ? 2 : 0)) {
      auto read = read_thinned(shape_);
      if (!read) return std::nullopt;
      thinned = std::move(*read);
    }
    if ((spill_code & shared_cores_bit) != 0) {
      view.shared_cores.resize(shape_.number(shape_.left() / packet::core_bits));
      for (uint32_t& core : view.shared_cores) core = shape_.bits(packet::core_bits);
      if (!std::ranges::is_sorted(view.shared_cores)) return std::nullopt;
    }
    if (run_of_.size() > most_records || !read_runs() || !find_checks()) return std::nullopt;
    if ((spill_code & own_zeros_bit) != 0) read_own_zeros();
    view.stretches = memory_.stretches_;
    view.run_of = run_of_ = run_of_.first(count_);
    view.marked = read_marks(version);
    view.noted = memory_.noted_;
    view.short_lived = memory_.short_lived_;
    view.floods = read_floods();
    const std::span<uint64_t> digests = room_for(memory_.digests_, count_);
    const std::span<uint32_t> offsets_us = room_for(memory_.offsets_us_, count_);
    uint32_t* const zeros = room_for(memory_.zeros_, 1 + count_ + bit_window).data();
    if (shape_.failed() || !count_zeros(zeros)) return std::nullopt;
    spread_marks(zeros, offsets_us.data());
    const uint64_t latest_us = read_words(digests.data(), offsets_us.data());
    if (latest_us > UINT32_MAX) return std::nullopt;
    if (!own_zeros_.empty()) {
      for (uint32_t record = 0; record < count_; ++record) digests[record] >>= own_zeros_[run_of_[record]];
    }
    if (spill_bytes_ > 0 || has_narrow_digests_) finish_digests(digests);
    view.latest_offset_us = latest_us;
    view.digests = digests;
    view.offsets_us = offsets_us;
    return view;
  }

 private:
  /// The length of the next stretch of like items, of which `left` remain.
  uint32_t read_stretch(uint32_t left) { return shape_.bits(1) != 0 ? left : shape_.number(left - 1) + 1; }

  bool read_runs() {
    for (uint32_t run = 0; run < digest_bits_.size();) {
      const uint32_t length = read_stretch(digest_bits_.size() - run);
      LikeRuns& stretch = memory_.stretches_.emplace_back(LikeRuns{.runs = {run, run + length}, .records = {count_}});
      stretch.family = shape_.bits(1);
      stretch.checks = shape_.bits(1) != 0 ? columns_.data() : nullptr;  // find_checks() moves it to its place.
      const uint32_t rate_code = shape_.number(most_one_in_log2 | watched_bit);
      stretch.one_in_log2 = rate_code & ~watched_bit;
      stretch.is_watched = (rate_code & watched_bit) != 0;
      const uint32_t narrow_bits = shape_.number(64);
      ByteView& keys = keys_[stretch.family];
      if (shape_.failed() || keys.size() < length * key_bytes[stretch.family]) return false;
      if (narrow_bits != 0 && narrow_bits < least_digest_bits) return false;
      stretch.keys = keys.data();
      keys = keys.subspan(length * key_bytes[stretch.family]);
      if (!read_counts(stretch.runs)) return false;
      stretch.records.end = count_;
      if (narrow_bits != 0) std::ranges::fill(digest_bits_.subspan(run, length), narrow_bits);
      stretch.is_narrow = narrow_bits != 0;
      has_narrow_digests_ |= stretch.is_narrow;
      for (const uint8_t* key = stretch.keys; stretch.family == 1 && key != keys.data(); key += key_bytes[1]) {
        if (holds_short_addresses(key)) return false;
      }
      run += length;
    }
    return true;
  }

  /// Marks each run's first record, in run_of_. This loop runs for most records, so it reads its numbers without
  /// BitReader's checks: the zeros after the shape make a count that is too large.
  SOJOURN_VECTORISED bool read_counts(IndexRange runs) {
    constexpr unsigned widest = bit_window / 2;
    const uint64_t lone_record_bits = digest_capacity(1, zero_bits_, spill_bytes_);
    const uint8_t* const shape = padded_shape_;
    uint8_t* const digest_bits = digest_bits_.data();
    uint32_t* const marks = run_of_.data();
    const size_t room = run_of_.size();
    size_t position = shape_.position();
    size_t first = count_;
    for (size_t run = runs.begin; run < runs.end; ++run) {
      const uint64_t word = load_word(shape + position / 8) >> position % 8;
      if ((word & low_bits(widest)) == 0 || first >= room) return false;
      const size_t width = std::countr_zero(word);
      const uint64_t top = word & -word;
      marks[first] = run * mark_widths + width;
      digest_bits[run] = std::min<uint64_t>(lone_record_bits + width, 64);
      first += top + (word >> 1 >> width & (top - 1));
      position += 2 * width + 1;
    }
    shape_.skip(position - shape_.position());
    count_ = first;
    return first <= room;
  }

  void read_own_zeros() {
    own_zeros_ = room_for(memory_.own_zeros_, digest_bits_.size());
    for (const LikeRuns& stretch : memory_.stretches_) {
      for (uint32_t run = stretch.runs.begin; run < stretch.runs.end; ++run) {
        own_zeros_[run] = shape_.number(most_shed_bits - zero_bits_);
        if (!stretch.is_narrow) digest_bits_[run] = std::min(digest_bits_[run] + own_zeros_[run], 64);
      }
    }
  }

  /// False unless the columns are just as long as the runs need.
  bool find_checks() {
    size_t size = count_ * (sizeof(uint64_t) + spill_bytes_);
    for (LikeRuns& stretch : memory_.stretches_) {
      if (stretch.checks == nullptr || size > columns_.size()) continue;
      stretch.checks += size;
      size += (stretch.records.end - stretch.records.begin) * sizeof(uint16_t);
    }
    return size == columns_.size();
  }

  std::span<const MarkedRecords> read_marks(uint8_t version) {
    for (uint32_t record = 0; record < count_ && !shape_.failed();) {
      const uint32_t end = record + read_stretch(count_ - record);
      const uint32_t style = shape_.number(UINT8_MAX << 1 | 1);
      if (style != 0) memory_.marked_.push_back({{record, end}, static_cast<uint8_t>(style >> 1), (style & 1) != 0});
      const uint8_t hop_limit = version > oldest_slice_version ? shape_.number(UINT8_MAX) : 0;
      if (hop_limit != 0) memory_.short_lived_.push_back({{record, end}, hop_limit});
      if (version >= first_version_with_falls) {
        const Fall fall{static_cast<uint8_t>(shape_.number(UINT8_MAX)),
                        static_cast<uint8_t>(shape_.number(style >> 1))};
        const uint32_t more = version >= first_version_with_fragments ? shape_.number(UINT8_MAX << 1 | 1) : 0;
        if (fall != Fall() || more != 0)
          memory_.noted_.push_back({{record, end}, fall, static_cast<uint8_t>(more >> 1), (more & 1) != 0});
      }
      record = end;
    }
    return memory_.marked_;
  }

  std::span<const Flood> read_floods() {
    const std::span<Flood> floods = room_for(memory_.floods_, shape_.number(count_));
    for (Flood& flood : floods) {
      flood.record = shape_.number(count_ - 1);
      flood.unrecorded = shape_.number();
    }
    return floods;
  }

  /// Counts the zeros of all unary codes so far, for each record, after a leading 0. It may write a window's worth of
  /// numbers more.
  SOJOURN_VECTORISED bool count_zeros(uint32_t* zeros) {
    if (shape_.left() > INT32_MAX) return false;
    *zeros++ = 0;
    uint32_t before = 0;
    for (const uint32_t* const end = zeros + count_; zeros < end;) {
      if (shape_.left() == 0) return false;
      const uint64_t codes = shape_.bits(bit_window);
      for (unsigned shift = 0; shift < bit_window; shift += 8) {
        const auto byte = static_cast<uint8_t>(codes >> shift);
        SOJOURN_INDEPENDENT_TURNS
        for (size_t one = 0; one < 8; ++one) zeros[one] = before + zeros_in_bytes[byte][one];
        zeros += std::popcount(byte);
        before += 8 - std::popcount(byte);
      }
    }
    return true;
  }

  /// Most runs have a record or two, so a loop for each run would mispredict its end. One loop gives every record its
  /// run's mark, and the high part of its time: the zeros since the run began.
  SOJOURN_VECTORISED void spread_marks(const uint32_t* zeros, uint32_t* highs) {
    uint32_t* const marks = run_of_.data();
    const size_t count = count_;
    uint32_t mark = 0;
    uint32_t before_run = 0;
#pragma omp simd reduction(inscan, max : mark, before_run)
    for (size_t record = 0; record < count; ++record) {
      {
        const uint32_t own = marks[record];
        const uint32_t before = zeros[record] & (own != 0 ? UINT32_MAX : 0);
        mark = mark > own ? mark : own;
        before_run = before_run > before ? before_run : before;
      }
#pragma omp scan inclusive(mark, before_run)
      {
        marks[record] = mark;
        highs[record] = zeros[record + 1] - before_run;
      }
    }
  }

  /// `offsets_us` comes holding the high parts, and run_of_ the marks. Returns the latest offset.
  SOJOURN_VECTORISED uint64_t read_words(uint64_t* digests, uint32_t* offsets_us) {
    const uint8_t* const words = columns_.data();
    uint32_t* const run_of = run_of_.data();
    const size_t count = count_;
    const int zero_bits = zero_bits_;
    uint64_t latest_us = 0;
    SOJOURN_INDEPENDENT_TURNS
    for (size_t record = 0; record < count; ++record) {
      const uint32_t mark = run_of[record];
      const uint64_t time_bits = time_bits_at(static_cast<int>(mark % mark_widths));
      const uint64_t word = load_word(words + record * sizeof word);
      const uint64_t digest = word >> time_bits << time_bits;
      const uint64_t offset_us = (uint64_t{offsets_us[record]} << time_bits) + (word - digest);
      run_of[record] = mark / mark_widths;
      digests[record] = digest >> zero_bits;
      offsets_us[record] = offset_us;
      latest_us = std::max(latest_us, offset_us);
    }
    return latest_us;
  }

  void finish_digests(std::span<uint64_t> digests) const {
    const uint8_t* spill = columns_.data() + count_ * sizeof(uint64_t);
    for (size_t first = 0, end = 0; first < count_; first = end) {
      while (end < count_ && run_of_[end] == run_of_[first]) ++end;
      const int zero_bits = zero_bits_ + (own_zeros_.empty() ? 0 : own_zeros_[run_of_[first]]);
      for (uint64_t& digest : digests.subspan(first, end - first)) {
        uint64_t spilt = 0;
        for (int byte = 0; byte < spill_bytes_; ++byte) spilt |= uint64_t{*spill++} << (56 - 8 * byte);
        digest |= spilt >> (63 - time_bits_for(end - first)) >> 1 >> zero_bits;
        digest &= ~low_bits(64 - digest_bits_[run_of_[first]]);
      }
    }
  }

  SliceReader& memory_;
  BitReader shape_;
  const uint8_t* padded_shape_;
  ByteView columns_;
  std::array<ByteView, family_count> keys_;
  std::span<uint8_t> digest_bits_;
  std::span<uint8_t> own_zeros_;
  std::span<uint32_t> run_of_;  // As many as the columns could hold, until the runs are read.
  uint32_t count_ = 0;
  int zero_bits_ = 0;
  int spill_bytes_ = 0;
  bool has_narrow_digests_ = false;
};

std::optional<SliceView> SliceReader::read(ByteView bytes) {
  if (bytes.empty() || !is_readable(bytes[0])) return std::nullopt;
  const auto front = SliceFront::read(bytes.subspan(1));
  if (!front || front->rest.size() < front->bytes_of_keys()) return std::nullopt;
  ByteReader in(front->rest.first(front->rest.size() - front->bytes_of_keys()));
  const ByteView shape = in.sized();
  const bool is_old = bytes[0] == oldest_slice_version;
  Evidence evidence;
  if (!is_old) read_evidence(in, evidence);
  if (in.failed()) return std::nullopt;
  auto view = Pass(*this, *front, shape, in.rest(), front->rest.last(front->bytes_of_keys())).read(bytes[0]);
  if (view) view->evidence = std::move(evidence);
  return view;
}

std::optional<SliceFront> SliceFront::read(ByteView after_version) {
  ByteReader in(after_version);
  SliceFront front{.numbers = BitReader(in.sized()), .rest = in.rest()};
  // Each run has at least one word.
  const size_t most_runs = std::min<size_t>(front.rest.size() / sizeof(uint64_t), UINT32_MAX);
  front.runs[0] = front.numbers.number(most_runs);
  front.runs[1] = front.numbers.number(most_runs - front.runs[0]);
  if (front.numbers.failed()) return std::nullopt;
  return front;
}

Result<> decode_slice(ByteView bytes, Slice& out) {
  if (!bytes.empty() && !is_readable(bytes[0])) {
    return fail("a slice has format version {}, but this release reads versions {} to {}", bytes[0],
                oldest_slice_version, slice_version);
  }
  SliceReader reader;
  const std::optional<SliceView> view = reader.read(bytes);
  if (!view) return fail("a slice is damaged or cut short");
  out = slice_of(*view, std::move(out));
  for (const FlowRun& run : out.runs) {
    if (!std::ranges::is_sorted(std::span(out.records).subspan(run.first, run.count), {}, &Record::offset_us))
      return fail("a slice is damaged: a flow's times are out of order");
  }
  return {};
}

}  // namespace sojourn::batch
