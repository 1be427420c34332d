#include "base/codec.h"
#include "batch/batch.h"
#include "batch/slice_layout.h"

namespace sojourn::batch {
namespace {

class SliceReader {
 public:
  SliceReader(const SliceFront& front, ByteView shape, ByteView columns, ByteView keys, Slice& out)
      : shape_(shape),
        columns_(columns),
        keys_{keys.first(front.runs[0] * key_bytes[0]), keys.last(front.runs[1] * key_bytes[1])},
        out_(out) {
    out_.runs.resize(front.runs[0] + front.runs[1]);
  }

  bool read() {
    out_.shed_bits = shape_.number(most_shed_bits);
    out_.watch_shed_bits = shape_.number(most_shed_bits);
    zero_bits_ = static_cast<int>(shape_.number(out_.shed_bits));
    spill_bytes_ = static_cast<int>(shape_.number(most_spill_bytes));
    out_.largest_segment = shape_.number(UINT16_MAX);
    if (out_.shed_bits > out_.watch_shed_bits || !read_runs()) return false;
    if (columns_.size() != records_ * (sizeof(uint64_t) + spill_bytes_) + checks_ * sizeof(uint16_t)) return false;
    out_.records.resize(records_);
    read_record_styles();
    read_floods();
    return read_words();
  }

 private:
  /// The length of the next stretch of like items, of which `left` remain.
  size_t read_stretch(size_t left) { return shape_.bits(1) != 0 ? left : shape_.number(left - 1) + size_t{1}; }

  bool read_runs() {
    for (std::span runs(out_.runs); !runs.empty();) {
      const size_t length = read_stretch(runs.size());
      const size_t family = shape_.bits(1);
      FlowRun style{.has_checks = shape_.bits(1) != 0};
      style.one_in_log2 = shape_.number(most_one_in_log2);
      style.digest_bits = shape_.number(64);
      if (shape_.failed() || keys_[family].size() < length * key_bytes[family]) return false;
      if (style.digest_bits != 0 && style.digest_bits < least_digest_bits) return false;
      has_narrow_digests_ |= style.digest_bits != 0;
      if (family == 0) {
        read_like_runs<0>(style, runs.first(length));
      } else {
        read_like_runs<1>(style, runs.first(length));
      }
      runs = runs.subspan(length);
    }
    return records_ <= columns_.size();
  }

  template <size_t Family>
  void read_like_runs(const FlowRun& style, std::span<FlowRun> runs) {
    // Copies, because the compiler must assume that storing a byte can change any member.
    BitReader shape = shape_;
    const uint8_t* key = keys_[Family].data();
    const int extra_bits = zero_bits_ + 8 * spill_bytes_;
    const FlowRun like = style;
    uint64_t records = records_;
    for (FlowRun& run : runs) {
      const uint32_t count = shape.number(UINT32_MAX - 1) + 1;
      read_key<Family>(std::exchange(key, key + key_bytes[Family]), run.flow);
      run.first = std::exchange(records, records + count);
      run.count = count;
      run.digest_bits = like.digest_bits != 0 ? like.digest_bits : digest_capacity(count, extra_bits, 0);
      run.one_in_log2 = like.one_in_log2;
      run.has_checks = like.has_checks;
    }
    shape_ = shape;
    keys_[Family] = keys_[Family].subspan(runs.size() * key_bytes[Family]);
    checks_ += like.has_checks ? records - records_ : 0;
    records_ = records;
  }

  void read_record_styles() {
    for (std::span records(out_.records); !records.empty() && !shape_.failed();) {
      const size_t length = read_stretch(records.size());
      const uint32_t style = shape_.number(UINT8_MAX << 1 | 1);
      std::ranges::fill(records.first(length),
                        Record{.copies = static_cast<uint8_t>(style >> 1), .watch_only = (style & 1) != 0});
      records = records.subspan(length);
    }
  }

  void read_floods() {
    out_.floods.resize(shape_.number(records_));
    for (Flood& flood : out_.floods) {
      flood.record = shape_.number(records_ - 1);
      flood.unrecorded = shape_.number();
    }
  }

  /// Most runs have a record or two, so a loop for each run would mispredict its end. One loop takes all records, and
  /// finds each run's start by a mark in its first record.
  bool read_words() {
    if (shape_.left() > UINT32_MAX) return false;
    for (const FlowRun& run : out_.runs) out_.records[run.first].digest = ~low_bits(time_bits_for(run.count));
    Record* record = out_.records.data();
    const Record* const end = record + records_;
    const uint8_t* words = columns_.data();
    const int zero_bits = zero_bits_;
    BitReader unary = shape_;
    uint64_t digest_mask = 0;
    uint64_t previous_us = 0;
    uint64_t previous_one = UINT64_MAX;
    uint64_t faults = 0;
    for (uint64_t position = 0; record != end; position += BitReader::window, unary.skip(BitReader::window)) {
      if (unary.left() == 0) return false;
      for (uint64_t ones = unary.peek() & low_bits(BitReader::window); ones != 0 && record != end; ones &= ones - 1) {
        const uint64_t in_same_run = (record->digest >> 63) - 1;
        digest_mask = (digest_mask & in_same_run) | record->digest;
        previous_us &= in_same_run;
        const uint64_t one = position + std::countr_zero(ones);
        const uint64_t rise = (one - std::exchange(previous_one, one) - 1) * -digest_mask;
        uint64_t word = 0;
        std::memcpy(&word, std::exchange(words, words + sizeof word), sizeof word);
        const uint64_t offset_us = ((previous_us & digest_mask) + rise) | (word & ~digest_mask);
        // A time that is too large, or less than the one before, sets some of the upper bits.
        faults |= offset_us | (offset_us - std::exchange(previous_us, offset_us));
        record->offset_us = offset_us;
        record++->digest = (word & digest_mask) >> zero_bits;
      }
    }
    if (spill_bytes_ > 0 || checks_ > 0 || has_narrow_digests_) read_rare_columns();
    return faults <= UINT32_MAX && !shape_.failed();
  }

  void read_rare_columns() {
    const uint8_t* spill = columns_.data() + records_ * sizeof(uint64_t);
    const uint8_t* checks = spill + records_ * spill_bytes_;
    for (const FlowRun& run : out_.runs) {
      for (Record& record : std::span(out_.records).subspan(run.first, run.count)) {
        uint64_t spilt = 0;
        for (int byte = 0; byte < spill_bytes_; ++byte) spilt |= uint64_t{*spill++} << (56 - 8 * byte);
        record.digest |= spilt >> (63 - time_bits_for(run.count)) >> 1 >> zero_bits_;
        record.digest &= ~low_bits(64 - run.digest_bits);
        if (run.has_checks)
          std::memcpy(&record.check, std::exchange(checks, checks + sizeof record.check), sizeof record.check);
      }
    }
  }

  BitReader shape_;
  ByteView columns_;
  std::array<ByteView, family_count> keys_;
  Slice& out_;
  uint64_t records_ = 0;
  uint64_t checks_ = 0;
  int zero_bits_ = 0;
  int spill_bytes_ = 0;
  bool has_narrow_digests_ = false;
};

bool read_slice(ByteView after_version, Slice& out) {
  const auto front = SliceFront::read(after_version);
  if (!front || front->rest.size() < front->bytes_of_keys()) return false;
  ByteReader in(front->rest.first(front->rest.size() - front->bytes_of_keys()));
  const ByteView shape = in.sized();
  return !in.failed() && SliceReader(*front, shape, in.rest(), front->rest.last(front->bytes_of_keys()), out).read();
}

}  // namespace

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
  if (!bytes.empty() && bytes[0] != slice_version) {
    return fail("a slice has format version {}, but this release reads version {}", bytes[0], slice_version);
  }
  if (bytes.empty() || !read_slice(bytes.subspan(1), out)) return fail("a slice is damaged or cut short");
  return {};
}

}  // namespace sojourn::batch
