// An AF_PACKET socket with a TPACKET_V3 ring, which the kernel fills a block at a time.
#pragma once

#include <memory>
#include <vector>

#include "packet/capture.h"
#include "packet/interface.h"
#include "packet/nic_clock.h"
#include "packet/sinks.h"

struct tpacket_block_desc;  // NOLINT(readability-identifier-naming): the kernel's name.
struct tpacket3_hdr;        // NOLINT(readability-identifier-naming)

namespace sojourn::packet {

class Ring {
 public:
  /// Sees both directions, and frames for other hosts too. With `clock`, it takes the NIC's stamps.
  [[nodiscard]] static Result<Ring> open(const std::string& name, const LinkState& link, std::optional<NicClock> clock);

  /// 0 or less once the interface has left this namespace or been removed, even if it is back with its old index.
  [[nodiscard]] int interface_index() const;

  /// Hands back the blocks of the last take(), whose frames become invalid.
  void release();
  /// It turns readable when a block is ready, or when the interface goes down.
  [[nodiscard]] int descriptor() const { return socket_.get(); }
  /// Appends the frames of some ready blocks. False if it left out some whose NIC stamps could not be converted.
  [[nodiscard]] bool take(uint32_t mtu, std::vector<Frame>& frames);
  /// Of the NIC's stamps that the last take() converted, or 0.
  [[nodiscard]] Nanos stamp_error() const { return clock_line_.error(); }

  [[nodiscard]] bool has_ready_block() const;
  /// No frame is waiting, not even in the block that the kernel is filling.
  [[nodiscard]] bool is_empty() const;
  /// Frames that found the ring full since the last call.
  [[nodiscard]] uint32_t take_drops();
  /// Whether the interface went down since the last call, however briefly.
  [[nodiscard]] bool take_link_loss();

 private:
  Ring(Descriptor socket, std::shared_ptr<uint8_t> memory, uint16_t link_type, std::optional<NicClock> clock);

  [[nodiscard]] tpacket_block_desc& block(uint64_t number) const;
  /// False if its stamp cannot be converted.
  [[nodiscard]] bool add_frame(tpacket3_hdr& header, uint32_t mtu, std::vector<Frame>& frames);

  Descriptor socket_;
  std::shared_ptr<uint8_t> memory_;
  uint16_t link_type_;
  std::optional<NicClock> clock_;
  ClockLine clock_line_;
  Sinks sinks_;
  uint64_t released_ = 0;
  uint64_t taken_ = 0;
  bool was_drained_ = true;
};

}  // namespace sojourn::packet
