// Where frames come from. A live interface, a capture file and a live stream all deliver the same blocks.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/reason.h"
#include "base/result.h"
#include "base/time.h"

namespace sojourn::packet {

inline constexpr size_t most_interfaces = 16;

struct Frame {
  Nanos stamp{};  ///< On the capture's own clock.
  ByteView bytes;
  uint32_t wire_length = 0;
  uint16_t link_type = 1;     ///< A LINKTYPE_ number; 1 is Ethernet.
  bool merged = false;        ///< Offload made it of several: the kernel says so, or its interface could not carry it.
  bool own : 1 = false;       ///< A live interface sent it, or is its destination.
  bool live : 1 = false;      ///< It is from an interface, and not from a file or stream.
  uint8_t interface : 4 = 0;  ///< Its place in the block's `interfaces`, if there are any.
};

/// Stamps from `begin` to `end`, both included, during which the tap may have missed packets.
struct Impairment {
  Nanos begin{};
  Nanos end{};
  Reason reason = Reason::capture_drops;
};

/// A stream's writer or a NIC reports its drops at intervals, and has yet to for those after `since`. It should by
/// `due`.
struct Uncounted {
  Nanos since{};
  Nanos due{};
};

/// One of the interfaces of a live tap. Counts are since the capture began.
struct InterfaceState {
  std::string name;
  uint64_t frames = 0;
  uint64_t ring_drops = 0;
  bool is_up = false;
  bool is_silent = false;  ///< Only a sealer can tell, so a capture leaves it unset.
};

/// The spans are valid until the source's next read().
struct CaptureBlock {
  std::span<const Frame> frames;  ///< In order of stamp, or slightly out of it.
  /// One may end after these frames, and one from a stream or an interface may begin before them.
  std::span<const Impairment> impairments;
  std::span<const std::string> warnings;  ///< For the operator, such as a file that was cut off.
  /// Every frame and impairment before this stamp has been delivered. Only a live interface knows this; for files and
  /// streams the frames' own stamps are the evidence.
  std::optional<Nanos> read_through;
  bool caught_up =
      false;  ///< The capture has begun, and nothing more was waiting. A stream says so only with no frames.
  bool ended = false;
  std::optional<Uncounted> uncounted;
  uint32_t snap_length = 0;                    ///< The shortest that a file or stream declares, or 0.
  Nanos stamp_unit{};                          ///< The longest that it declares, or 0.
  Nanos stamp_error{};                         ///< Either way, from moving a NIC's stamps onto the system clock.
  std::span<const InterfaceState> interfaces;  ///< A file or stream says only which can carry IP, as `is_up`.
};

enum class CaptureKind : uint8_t { interface, stream, file };

/// One thread at a time may use a source.
class CaptureSource {
 public:
  virtual ~CaptureSource() = default;

  /// Waits at most `patience` for frames, and may return none.
  [[nodiscard]] virtual Result<CaptureBlock> read(Nanos patience) = 0;
  [[nodiscard]] virtual CaptureKind kind() const = 0;
  /// How long it can now go unread, and have room for the frames even if they surge.
  [[nodiscard]] virtual Nanos safe_pause() const { return 0ns; }
};

/// pcap or pcapng, plain or gzip, of any size. "-" is standard input. A pipe is a live stream.
[[nodiscard]] Result<std::unique_ptr<CaptureSource>> open_capture(const std::filesystem::path& path);
/// Of a capture that is a file, without the pass that a source first makes over all of it. Nothing if it has no frame.
[[nodiscard]] std::optional<Nanos> first_stamp_of(const std::filesystem::path& path);

}  // namespace sojourn::packet
