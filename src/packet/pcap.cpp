#include "packet/pcap.h"

#include "packet/erf.h"

namespace sojourn::packet {
namespace {

constexpr size_t file_header_bytes = 24;
/// Above the largest frame that BIG TCP makes. A tight limit catches damage that would pass for a cut-off file.
constexpr uint32_t longest_frame = 1 << 20;

class PcapParser final : public FormatParser {
 public:
  PcapParser(ByteOrder order, Nanos tick, size_t record_header_bytes)
      : order_(order), tick_(tick), record_header_bytes_(record_header_bytes) {}

  Result<> parse(ByteView& bytes, Records& out) override {
    if (!link_type_) {
      if (bytes.size() < file_header_bytes) return {};
      SOJOURN_TRY(read_header(bytes.data()));
      out.snap_length = order_.u32(&bytes[16]);
      bytes = bytes.subspan(file_header_bytes);
    }
    const size_t known = out.frames.size();
    Result<> parsed = order_.swapped ? parse_frames<true>(bytes, out) : parse_frames<false>(bytes, out);
    if (link_type_ == link::erf) note_card_drops(std::span(out.frames).subspan(known), out);
    return parsed;
  }

  [[nodiscard]] bool has_read_header() const override { return link_type_.has_value(); }
  [[nodiscard]] bool records_drops_late() const override { return link_type_ == link::erf; }

 private:
  void note_card_drops(std::span<const Frame> frames, Records& out) {
    for (const Frame& frame : frames) {
      const Nanos previous = std::exchange(last_stamp_, frame.stamp).value_or(frame.stamp);
      if (erf::losses_before(frame.bytes) > 0)
        out.impairments.push_back({std::min(previous, frame.stamp), std::max(previous, frame.stamp)});
    }
  }

  template <bool Swapped>
  Result<> parse_frames(ByteView& bytes, Records& out) const {
    constexpr ByteOrder order{Swapped};
    // Locals, because the compiler must assume that storing a frame can change anything else.
    const int64_t tick_ns = tick_.count();
    const auto ticks_per_second = static_cast<uint32_t>(1s / tick_);
    const uint16_t link_type = *link_type_;
    const size_t record_header_bytes = record_header_bytes_;
    const uint8_t* at = bytes.data();
    const uint8_t* const end = at + bytes.size();
    while (at + record_header_bytes <= end) {
      prefetch_records(at);
      const uint32_t fraction = order.u32(at + 4);
      const uint32_t held = order.u32(at + 8);
      if (held - 1 >= longest_frame || fraction > ticks_per_second) [[unlikely]] {
        bytes = {at, end};
        // A crash can leave a file that ends in zeros.
        const bool blank = (load<uint64_t>(at) | load<uint64_t>(at + 8)) == 0;
        if (blank || held > longest_frame) return fail("it is damaged: a frame claims {} bytes", held);
        if (fraction > ticks_per_second) return fail("it is damaged: a stamp's fraction is more than a second");
      }
      const uint8_t* const content = at + record_header_bytes;
      if (held > static_cast<size_t>(end - content)) break;
      const uint32_t wire = order.u32(at + 12);
      out.frames.emplace_back(order.u32(at) * 1s + Nanos(fraction * tick_ns), ByteView(content, held),
                              held > wire ? +held : +wire, link_type);
      at = content + held;
    }
    bytes = {at, end};
    return {};
  }

  Result<> read_header(const uint8_t* header) {
    if (const uint16_t major = order_.u16(header + 4); major != 2)
      return fail("pcap version {} is not supported", major);
    // The upper bits say whether frames end in a check sequence, which the IP length leaves out anyway.
    const auto link_type = static_cast<uint16_t>(order_.u32(header + 20));
    if (!is_known_link_type(link_type)) {
      return fail("its link type, {}, is not supported; capture {}", link_type, known_link_types);
    }
    link_type_ = link_type;
    return {};
  }

  ByteOrder order_;
  Nanos tick_;
  size_t record_header_bytes_;
  std::optional<Nanos> last_stamp_;
  std::optional<uint16_t> link_type_;
};

}  // namespace

std::unique_ptr<FormatParser> make_pcap_parser(ByteOrder order, Nanos tick, size_t record_header_bytes) {
  return std::make_unique<PcapParser>(order, tick, record_header_bytes);
}

}  // namespace sojourn::packet
