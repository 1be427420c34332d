// A tap's frames as the bytes of a capture file or stream, with nanosecond stamps.
#pragma once

#include "emulator/emulation.h"
#include "packet/capture.h"

namespace sojourn::emulator {

/// Writes pcap, or pcapng for a tap that declares drops, which pcap cannot record.
class CaptureWriter {
 public:
  explicit CaptureWriter(const Tap& tap);

  /// The first call also appends the file's header.
  void append(const packet::CaptureBlock& block, Bytes& out);
  [[nodiscard]] const char* extension() const { return next_generation_ ? ".pcapng" : ".pcap"; }

 private:
  void append_header(Bytes& out) const;
  void append_packet_block(const packet::Frame& frame, Bytes& out);

  uint16_t link_type_;
  uint32_t snap_length_;
  bool next_generation_;
  bool started_ = false;
  std::vector<packet::Impairment> drops_;  ///< Those that no frame has closed yet.
};

}  // namespace sojourn::emulator
