// Parsers for pcap and pcapng. They do no input or output: each is handed the bytes read so far.
#pragma once

#include <memory>
#include <vector>

#include "packet/capture.h"

namespace sojourn::packet {

/// The frames point into the bytes that were parsed.
struct Records {
  std::vector<Frame> frames;
  std::vector<Impairment> impairments;
  std::vector<std::string> warnings;
  // As in CaptureBlock. These four outlast clear().
  std::vector<InterfaceState> interfaces;
  std::optional<Uncounted> uncounted;
  uint32_t snap_length = 0;
  Nanos stamp_unit{};
  bool wants_frames = true;  ///< A parser may leave them out otherwise.

  void clear() {
    frames.clear();
    impairments.clear();
    warnings.clear();
  }
};

/// No frame or block may be longer. It is what Wireshark allows a block.
inline constexpr size_t longest_record = 16 << 20;

class FormatParser {
 public:
  virtual ~FormatParser() = default;

  /// Appends the whole records at the front of `bytes` to `out`, and moves `bytes` past them. After an error `bytes`
  /// starts at the record to blame, and the records before it are in `out`.
  [[nodiscard]] virtual Result<> parse(ByteView& bytes, Records& out) = 0;
  /// Call once, when the input has ended.
  virtual void finish(Records& /*out*/) {}

  [[nodiscard]] virtual bool has_read_header() const = 0;
  /// Whether drops can be recorded long after the frames that they fell among.
  [[nodiscard]] virtual bool records_drops_late() const = 0;
};

inline constexpr size_t magic_bytes = 4;

/// A parser for the input that starts with `magic`.
[[nodiscard]] Result<std::unique_ptr<FormatParser>> parser_for(std::span<const uint8_t, magic_bytes> magic);

}  // namespace sojourn::packet
