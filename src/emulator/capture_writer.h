// A tap's frames as the bytes of a capture file or stream, with nanosecond stamps.
#pragma once

#include "emulator/emulation.h"
#include "packet/capture.h"

namespace sojourn::emulator {

/// Writes pcap, or pcapng for a tap that declares drops or has two link types, which pcap cannot record.
class CaptureWriter {
 public:
  explicit CaptureWriter(const Tap& tap);

  /// The first call also appends the file's header.
  void append(const packet::CaptureBlock& block, Bytes& out);
  /// The same, into room for most_bytes_for(block). Returns the end of what it wrote.
  uint8_t* write(const packet::CaptureBlock& block, uint8_t* at);
  [[nodiscard]] static size_t most_bytes_for(const packet::CaptureBlock& block);
  [[nodiscard]] const char* extension() const { return next_generation_ ? ".pcapng" : ".pcap"; }

 private:
  void write_header(uint8_t*& at) const;
  void write_packet_block(const packet::Frame& frame, uint8_t*& at);

  uint16_t link_type_;
  uint32_t snap_length_;
  bool two_interfaces_;
  bool next_generation_;
  bool started_ = false;
  std::vector<packet::Impairment> drops_;  ///< Those that no frame has closed yet.
};

}  // namespace sojourn::emulator
