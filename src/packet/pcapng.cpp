#include "packet/drop_counts.h"
#include "packet/erf.h"
#include "packet/pcap.h"

namespace sojourn::packet {
namespace {

enum BlockType : uint32_t {
  interface_description = 1,
  obsolete_packet = 2,
  simple_packet = 3,
  interface_statistics = 5,
  enhanced_packet = 6,
  section_header = 0x0a0d0d0a
};

constexpr uint32_t byte_order_magic = 0x1a2b3c4d;
/// A block's type, its length, and its length again at the end.
constexpr size_t framing_bytes = 12;
constexpr size_t packet_header_bytes = 20;
constexpr size_t most_described = 65536;
constexpr size_t most_leading_unstamped = 65536;

using Wide = __int128;

/// Any more than a tap may have count as its last.
uint8_t place_of(uint32_t index) { return std::min<uint32_t>(index, most_interfaces - 1); }

/// What pcapng calls an interface.
struct Source {
  uint16_t link_type = 0;
  uint64_t ticks_per_second = 1'000'000;
  uint64_t nanos_per_tick = 1000;  ///< Zero if that is not a whole number.
  int64_t offset_seconds = 0;
  std::optional<Nanos> last_stamp;
  uint64_t drops_reported = 0;      ///< The running total in the last statistics block.
  uint64_t drops_placed = 0;        ///< Those since then that packet blocks have owned up to.
  std::optional<Nanos> counted_at;  ///< The last frame before that statistics block.
  DropCounts counts;
};

class PcapngParser final : public FormatParser {
 public:
  Result<> parse(ByteView& bytes, Records& out) override {
    while (bytes.size() >= framing_bytes) {
      if (!order_.swapped) read_plain_packets(bytes, out);
      if (bytes.size() < framing_bytes) break;
      const uint32_t type = order_.u32(bytes.data());
      if (type == section_header) {
        order_.swapped = load<uint32_t>(&bytes[8]) != byte_order_magic;
        if (order_.u32(&bytes[8]) != byte_order_magic) return fail("it is damaged: a section has no byte-order mark");
      }
      const uint32_t size = order_.u32(&bytes[4]);
      if (size < framing_bytes || size % 4 != 0 || size > longest_record) {
        return fail("it is damaged: a block claims {} bytes", size);
      }
      if (bytes.size() < size) break;
      if (order_.u32(&bytes[size - 4]) != size) return fail("it is damaged: a block's two lengths differ");
      SOJOURN_TRY(read_block(type, bytes.subspan(8, size - framing_bytes), out));
      bytes = bytes.subspan(size);
    }
    return {};
  }

  void finish(Records& out) override { add_unstamped(0ns, std::exchange(leading_unstamped_, 0), out); }

  [[nodiscard]] bool has_read_header() const override { return has_section_; }
  [[nodiscard]] bool records_drops_late() const override { return true; }

 private:
  /// Takes the blocks that make up nearly all of a file: sound packets with no options, from one interface that has had
  /// a packet before. Stops at anything else, which read_packet() judges.
  void read_plain_packets(ByteView& bytes, Records& out) {
    constexpr size_t front_bytes = 8 + packet_header_bytes;
    const uint32_t index = load<uint32_t>(&bytes[8]);
    if (index >= interfaces_.size() || drops_until_next_frame_) return;
    Source& source = interfaces_[index];
    if (!source.last_stamp || source.link_type == link::erf || source.nanos_per_tick == 0 || source.offset_seconds != 0)
      return;
    // Locals, because the compiler must assume that storing a frame can change anything else.
    const uint64_t nanos_per_tick = source.nanos_per_tick;
    const uint16_t link_type = source.link_type;
    const uint8_t place = place_of(index);
    const bool wants_frames = out.wants_frames;
    const uint8_t* at = bytes.data();
    const uint8_t* const end = at + bytes.size();
    while (end - at >= ptrdiff_t{front_bytes}) {
      prefetch_records(at);
      const size_t size = load<uint32_t>(at + 4);
      const uint32_t held = load<uint32_t>(at + 20);
      const Wide nanos = Wide{uint64_t{load<uint32_t>(at + 12)} << 32 | load<uint32_t>(at + 16)} * nanos_per_tick;
      if (load<uint32_t>(at) != enhanced_packet || load<uint32_t>(at + 8) != index ||
          size != front_bytes + padded(held) + 4 || size > std::min<size_t>(end - at, longest_record) ||
          load<uint32_t>(at + size - 4) != size || nanos >= start_of(latest_slot).count())
        break;
      const Nanos stamp = last_stamp_ = *source.last_stamp = Nanos(static_cast<int64_t>(nanos));
      if (wants_frames)
        out.frames.emplace_back(stamp, ByteView(at + front_bytes, held), std::max(held, load<uint32_t>(at + 24)),
                                link_type, false, false, false, place);
      at += size;
    }
    bytes = {at, end};
  }

  Result<> read_block(uint32_t type, ByteView body, Records& out) {
    switch (type) {
      case enhanced_packet:
      case obsolete_packet:
        return read_packet(type, body, out);
      case simple_packet:
        read_unstamped(out);
        return {};
      case interface_description:
        return read_interface(body, out);
      case interface_statistics:
        return read_statistics(body, out);
      case section_header:
        if (body.size() < 16) return too_short();
        if (const uint16_t major = order_.u16(&body[4]); major != 1) {
          return fail("pcapng version {} is not supported", major);
        }
        interfaces_.clear();
        has_readable_interface_ = false;
        has_section_ = true;
        return {};
      default:
        return {};
    }
  }

  static Result<> too_short() { return fail("it is damaged: a block is too short for its content"); }
  static Result<> undeclared(uint32_t index) { return fail("it is damaged: interface {} was never described", index); }

  /// Calls `visit` with each option's code and value, up to the first that does not fit.
  template <typename Visit>
  void for_each_option(ByteView options, Visit visit) const {
    while (options.size() >= 4 && order_.u16(options.data()) != 0) {
      const size_t size = order_.u16(&options[2]);
      if (4 + padded(size) > options.size()) return;
      visit(order_.u16(options.data()), options.subspan(4, size));
      options = options.subspan(4 + padded(size));
    }
  }
  static size_t padded(size_t size) { return (size + 3) & ~size_t{3}; }

  Result<> read_interface(ByteView body, Records& out) {
    enum Option : uint16_t { resolution = 9, offset = 14 };
    if (body.size() < 8) return too_short();
    if (interfaces_.size() == most_described) return fail("it has more than {} interfaces", most_described);
    Source source{.link_type = order_.u16(body.data())};
    uint8_t exponent = 6;
    for_each_option(body.subspan(8), [&](uint16_t code, ByteView value) {
      if (code == resolution && value.size() == 1) exponent = value[0];
      if (code == offset && value.size() == 8) source.offset_seconds = static_cast<int64_t>(order_.u64(value.data()));
    });
    const bool binary = (exponent & 0x80) != 0;
    if ((exponent & 0x7f) > (binary ? 63 : 19)) return fail("it is damaged: an interface's stamps have no usable unit");
    source.ticks_per_second = 1;
    for (int left = exponent & 0x7f; left > 0; --left) source.ticks_per_second *= binary ? 2 : 10;
    source.nanos_per_tick =
        std::nano::den % source.ticks_per_second == 0 ? std::nano::den / source.ticks_per_second : 0;
    const bool readable = is_known_link_type(source.link_type);
    has_readable_interface_ |= readable;
    const size_t place = place_of(interfaces_.size());
    out.interfaces.resize(std::max(out.interfaces.size(), place + 1));
    out.interfaces[place].is_up |= readable && std::ranges::count(link::without_ip, source.link_type) == 0;
    interfaces_.push_back(source);
    if (readable) out.stamp_unit = std::max(out.stamp_unit, Nanos(std::nano::den / source.ticks_per_second));
    if (const uint32_t snap = order_.u32(&body[4]); snap != 0 && readable) {
      out.snap_length = out.snap_length == 0 ? snap : std::min(out.snap_length, snap);
    }
    return {};
  }

  Result<> read_packet(uint32_t type, ByteView body, Records& out) {
    constexpr uint16_t drop_count_option = 4;
    if (body.size() < packet_header_bytes) return too_short();
    const uint32_t index = type == enhanced_packet ? order_.u32(body.data()) : order_.u16(body.data());
    const uint32_t held = order_.u32(&body[12]);
    if (index >= interfaces_.size()) return undeclared(index);
    if (held > body.size() - packet_header_bytes) return too_short();
    Source& source = interfaces_[index];
    // A capture with nothing readable would pass for a tap that saw no traffic.
    if (!has_readable_interface_)
      return fail("its link type, {}, is not supported; capture {}", source.link_type, known_link_types);
    if (!source.last_stamp && std::ranges::count(link::without_ip, source.link_type) > 0)
      out.warnings.push_back(fmt::format("frames of link type {} hold no IP, and are skipped", source.link_type));

    // Some writers let a stamp before 1970 wrap around. Only a unit under a nanosecond needs the top bit.
    const uint64_t field = uint64_t{order_.u32(&body[4])} << 32 | order_.u32(&body[8]);
    const Wide ticks = source.ticks_per_second > std::nano::den ? Wide{field} : Wide{static_cast<int64_t>(field)};
    const Wide nanos =
        Wide{source.offset_seconds} * std::nano::den +
        (source.nanos_per_tick != 0 ? ticks * source.nanos_per_tick : ticks * std::nano::den / source.ticks_per_second);
    if (nanos <= start_of(earliest_slot).count() || nanos >= start_of(latest_slot).count()) {
      read_unstamped(out);
      return {};
    }
    const Nanos stamp(static_cast<int64_t>(nanos));

    uint64_t drops = type == obsolete_packet && order_.u16(&body[2]) != UINT16_MAX ? order_.u16(&body[2]) : 0;
    for_each_option(body.subspan(packet_header_bytes + padded(held)), [&](uint16_t code, ByteView value) {
      if (code == drop_count_option && value.size() == 8) drops = order_.u64(value.data());
    });
    if (drops == 0 && source.link_type == link::erf)
      drops = erf::losses_before(body.subspan(packet_header_bytes, held));
    advance_to(stamp, out);
    if (drops > 0) impair(source.last_stamp.value_or(*first_stamp_), stamp, out);
    source.drops_placed += drops;
    source.last_stamp = stamp;
    out.frames.push_back({.stamp = stamp,
                          .bytes = body.subspan(packet_header_bytes, held),
                          .wire_length = std::max(held, order_.u32(&body[16])),
                          .link_type = source.link_type,
                          .interface = place_of(index)});
    return {};
  }

  void advance_to(Nanos stamp, Records& out) {
    if (!first_stamp_) {
      first_stamp_ = last_stamp_ = stamp;
      add_unstamped(stamp, std::exchange(leading_unstamped_, 0), out);
    }
    if (std::exchange(drops_until_next_frame_, false)) impair(last_stamp_, stamp, out);
    last_stamp_ = stamp;
  }

  void read_unstamped(Records& out) {
    if (!std::exchange(warned_of_unstamped_, true)) {
      out.warnings.emplace_back("some frames have no usable stamp, so they cannot be measured");
    }
    if (first_stamp_) {
      add_unstamped(last_stamp_, 1, out);
      drops_until_next_frame_ = true;
    } else if (leading_unstamped_ < most_leading_unstamped) {
      ++leading_unstamped_;
    }
  }

  /// A borrowed stamp would give a wrong delay, so such a frame is delivered with no bytes: it counts as cut short.
  static void add_unstamped(Nanos stamp, size_t count, Records& out) {
    out.frames.insert(out.frames.end(), count, {.stamp = stamp, .wire_length = UINT16_MAX});
  }

  /// Writers disagree on the unit of this block's own stamp, so the frames around it give its time.
  Result<> read_statistics(ByteView body, Records& out) {
    constexpr size_t header_bytes = 12;
    enum Option : uint16_t { interface_drops = 5, system_drops = 7 };
    if (body.size() < header_bytes) return too_short();
    const uint32_t index = order_.u32(body.data());
    if (index >= interfaces_.size()) return undeclared(index);
    std::optional<uint64_t> total;
    for_each_option(body.subspan(header_bytes), [&](uint16_t code, ByteView value) {
      if ((code != interface_drops && code != system_drops) || value.size() != 8) return;
      if (const uint64_t drops = order_.u64(value.data()); drops != UINT64_MAX) total = total.value_or(0) + drops;
    });
    if (!total) return {};

    Source& source = interfaces_[index];
    const uint64_t fresh = *total - (*total >= source.drops_reported ? source.drops_reported : 0);
    if (first_stamp_ && fresh > source.drops_placed) {
      impair(source.counted_at.value_or(*first_stamp_), last_stamp_, out);
      drops_until_next_frame_ = true;
    }
    if (const Nanos since = source.counted_at.value_or(first_stamp_.value_or(last_stamp_)); since < last_stamp_) {
      out.uncounted = source.counts.add(since, last_stamp_, fresh > source.drops_placed);
    }
    source.drops_reported = *total;
    source.drops_placed = 0;
    if (first_stamp_) source.counted_at = last_stamp_;
    return {};
  }

  static void impair(Nanos one_end, Nanos other_end, Records& out) {
    out.impairments.push_back({std::min(one_end, other_end), std::max(one_end, other_end), Reason::capture_drops});
  }

  ByteOrder order_;
  std::vector<Source> interfaces_;
  std::optional<Nanos> first_stamp_;
  Nanos last_stamp_{};
  size_t leading_unstamped_ = 0;
  bool has_section_ = false;
  bool has_readable_interface_ = false;
  bool drops_until_next_frame_ = false;
  bool warned_of_unstamped_ = false;
};

}  // namespace

std::unique_ptr<FormatParser> make_pcapng_parser() { return std::make_unique<PcapngParser>(); }

}  // namespace sojourn::packet
