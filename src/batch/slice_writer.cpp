#include <cassert>

#include "base/codec.h"
#include "batch/slice_layout.h"

namespace sojourn::batch {
namespace {

/// Cuts `items` into stretches of equal `style_of`, and writes each one's length before calling `write` with it.
template <typename Item, typename StyleOf, typename Write>
void write_stretches(BitWriter& out, std::span<Item> items, StyleOf style_of, Write write) {
  while (!items.empty()) {
    const auto style = style_of(items.front());
    size_t length = 1;
    while (length < items.size() && style_of(items[length]) == style) ++length;
    out.bits(length == items.size() ? 1 : 0, 1);
    if (length < items.size()) out.code(length - 1);
    write(style, items.first(length));
    items = items.subspan(length);
  }
}

class SliceWriter {
 public:
  SliceWriter(const Slice& slice, std::span<const uint32_t> numbers) : slice_(slice) {
    uint64_t all_digests = 0;
    for (const Record& record : slice.records) all_digests |= record.digest;
    zero_bits_ = std::min<int>(slice.shed_bits, std::countl_zero(all_digests));
    runs_.reserve(slice.runs.size());
    bool all_fit = true;
    for (size_t index = 0; index < slice.runs.size(); ++index) {
      const FlowRun& run = slice.runs[index];
      if (run.count == 0) continue;
      const size_t family = family_of(run.flow);
      runs_.push_back({&run, numbers.empty() ? family_runs_[family] : numbers[index], static_cast<uint8_t>(family)});
      ++family_runs_[family];
      checks_ += run.has_checks ? run.count : 0;
      all_fit &= excess_bits(run) == 0;
    }
    if (!all_fit) make_room_for_digests();
  }

  [[gnu::flatten]] Bytes write() {
    thread_local Bytes number_memory;
    thread_local Bytes shape_memory;
    thread_local Bytes column_memory;
    const size_t columns = slice_.records.size() * (sizeof(uint64_t) + spill_bytes_) + checks_ * sizeof(uint16_t);
    const size_t rest = columns + SliceFront{family_runs_}.bytes_of_keys();
    column_memory.resize(std::max(column_memory.size(), rest));
    const ByteView number_bytes = write_numbers(BitWriter(number_memory));
    const ByteView shape_bytes = write_records(write_shape(BitWriter(shape_memory)), column_memory.data());
    write_keys(column_memory.data() + columns);
    ByteWriter out;
    out.reserve(32 + number_bytes.size() + shape_bytes.size() + rest);
    out.fixed(slice_version);
    out.sized(number_bytes);
    out.sized(shape_bytes);
    write_evidence(out, slice_.evidence);
    out.raw(ByteView(column_memory).first(rest));
    return out.take();
  }

 private:
  struct Run {
    const FlowRun* run;
    uint32_t number;
    uint8_t family;
    uint8_t own_zeros = 0;  // Left out of its digests, after the slice's.
  };

  [[nodiscard]] int excess_bits(const FlowRun& run) const {
    return std::max(run.digest_bits - digest_capacity(run.count, zero_bits_, spill_bytes_), 0);
  }

  /// A spill byte costs every record, so a run first leaves out the zeros that thinning gave its own digests.
  void make_room_for_digests() {
    for (const Run& entry : runs_) {
      if (excess_bits(*entry.run) == 0) continue;
      uint64_t all_digests = 0;
      for (const Record& record : records_of(*entry.run)) all_digests |= record.digest;
      const int spare = std::min(std::countl_zero(all_digests), most_shed_bits) - zero_bits_;
      while (excess_bits(*entry.run) > spare && spill_bytes_ < most_spill_bytes) ++spill_bytes_;
    }
    for (Run& entry : runs_) {
      entry.own_zeros = excess_bits(*entry.run);
      has_own_zeros_ |= entry.own_zeros > 0;
    }
  }

  [[nodiscard]] std::span<const Record> records_of(const FlowRun& run) const {
    return std::span(slice_.records).subspan(run.first, run.count);
  }

  [[nodiscard]] ByteView write_numbers(BitWriter out) const {
    for (const uint32_t count : family_runs_) out.code(count);
    for (size_t family = 0; family < family_count; ++family) {
      uint32_t next = 0;
      for (const Run& run : runs_) {
        if (run.family == family) out.code(run.number - std::exchange(next, run.number + 1));
      }
    }
    return out.view();
  }

  [[nodiscard]] BitWriter write_shape(BitWriter out) const {
    out.code(slice_.shed_bits);
    out.code(slice_.watch_shed_bits);
    out.code(zero_bits_);
    const bool lists_flows = slice_.thinned != decltype(slice_.thinned)();
    out.code(spill_bytes_ | (lists_flows ? thinned_flows_bit : 0) |
             (slice_.shared_cores.empty() ? 0 : shared_cores_bit) | (has_own_zeros_ ? own_zeros_bit : 0));
    out.code(slice_.largest_segment | (slice_.has_large_datagram ? large_datagram_bit : 0));
    if (lists_flows) {
      for (const ThinnedFlows& thinned : slice_.thinned) write_thinned(out, thinned);
    }
    if (!slice_.shared_cores.empty()) out.code(slice_.shared_cores.size());
    for (const uint32_t core : slice_.shared_cores) out.bits(core, packet::core_bits);

    const auto run_style = [&](const Run& entry) {
      const FlowRun& run = *entry.run;
      const bool full = run.digest_bits == digest_capacity(run.count, zero_bits_ + entry.own_zeros, spill_bytes_);
      return std::tuple(entry.family, run.has_checks, run.one_in_log2 | (run.is_watched ? watched_bit : 0),
                        full ? 0 : run.digest_bits);
    };
    write_stretches(out, std::span(runs_), run_style, [&](const auto& style, std::span<const Run> runs) {
      const auto [family, has_checks, one_in_log2, digest_bits] = style;
      out.bits(family | has_checks << 1, 2);
      out.code(one_in_log2);
      out.code(digest_bits);
      for (const Run& entry : runs) out.code(entry.run->count - 1);
    });
    for (const Run& entry : std::span(runs_).first(has_own_zeros_ ? runs_.size() : 0)) out.code(entry.own_zeros);
    const auto record_style = [](const Record& record) {
      return std::array<int, 5>{record.copies << 1 | (record.watch_only ? 1 : 0), record.hop_limit, record.fall.hops,
                                record.fall.copies, record.later_fragments << 1 | (record.is_late_repeat ? 1 : 0)};
    };
    write_stretches(out, std::span(slice_.records), record_style, [&](const auto& style, auto) {
      for (const int number : style) out.code(number);
    });

    out.code(slice_.floods.size());
    for (const Flood& flood : slice_.floods) {
      out.code(flood.record);
      out.code(flood.unrecorded);
    }
    return out;
  }

  /// Writes the columns, and adds the high bits of each time to the shape.
  [[nodiscard]] ByteView write_records(BitWriter shape, uint8_t* words) const {
    // Locals, because the compiler must assume that storing a byte can change anything else.
    const int spill_bytes = spill_bytes_;
    uint8_t* spill = words + slice_.records.size() * sizeof(uint64_t);
    uint8_t* checks = spill + slice_.records.size() * spill_bytes;
    for (const Run& entry : runs_) {
      const FlowRun& run = *entry.run;
      const bool has_checks = run.has_checks;
      const int zero_bits = zero_bits_ + entry.own_zeros;
      const int time_bits = time_bits_for(run.count);
      const uint64_t carried = ~low_bits(64 - run.digest_bits);
      uint32_t previous_us = 0;
      for (const Record record : records_of(run)) {
        assert(record.offset_us >= previous_us);
        shape.unary((record.offset_us >> time_bits) - (std::exchange(previous_us, record.offset_us) >> time_bits));
        const uint64_t digest = (record.digest & carried) << zero_bits;
        const uint64_t word = (digest & ~low_bits(time_bits)) | (record.offset_us & low_bits(time_bits));
        std::memcpy(std::exchange(words, words + sizeof word), &word, sizeof word);
        for (int byte = 0; byte < spill_bytes; ++byte) *spill++ = digest << (63 - time_bits) << 1 >> (56 - 8 * byte);
        if (has_checks)
          std::memcpy(std::exchange(checks, checks + sizeof record.check), &record.check, sizeof record.check);
      }
    }
    return shape.view();
  }

  void write_keys(uint8_t* keys) const {
    std::array<uint8_t*, family_count> next{keys, keys + family_runs_[0] * key_bytes[0]};
    for (const Run& entry : runs_) {
      write_key(entry.run->flow, entry.family, next[entry.family]);
      next[entry.family] += key_bytes[entry.family];
    }
  }

  const Slice& slice_;
  std::vector<Run> runs_;
  std::array<uint32_t, family_count> family_runs_{};
  size_t checks_ = 0;
  int zero_bits_ = 0;
  int spill_bytes_ = 0;
  bool has_own_zeros_ = false;
};

}  // namespace

Bytes encode_slice(const Slice& slice, std::span<const uint32_t> numbers) {
  return SliceWriter(slice, numbers).write();
}
Bytes encode_slice(const Slice& slice) { return encode_slice(slice, {}); }

}  // namespace sojourn::batch
