// XDP's rings in ordinary memory, which tests and benchmarks fill as the kernel would.
#pragma once

#include <cstring>

#include "packet/xdp/core_rings.h"

namespace sojourn::packet {

class MemoryFeed {
 public:
  MemoryFeed(size_t cores, size_t blocks) : cores_(cores), blocks_(blocks) {}

  [[nodiscard]] XdpMemory memory() { return {pool_.get(), cores_, blocks_}; }

  /// One thread at a time may write for a core. `bytes` has all that is kept of the frame.
  void write(size_t core_number, Nanos stamp, ByteView bytes, uint32_t wire_length) {
    XdpCore& core = cores_[core_number];
    if (xdp_ends_block(core.offset) != 0 && xdp_extend(pool_.get(), &core, &blocks_[core.block]) == 0) {
      XDP_PUBLISH(core.dropped, core.dropped + 1);
      return;
    }
    const uint32_t held = xdp_bytes_to_hold(pool_.get(), wire_length);
    auto& record = *reinterpret_cast<XdpRecord*>(blocks_[core.block].records + core.offset);
    record.stamp = stamp.count();
    record.wire_length = wire_length;
    record.held = held;
    std::memcpy(record.bytes, bytes.data(), held);
    xdp_commit(&core, held);
  }

 private:
  std::unique_ptr<XdpPool> pool_ = std::make_unique<XdpPool>();
  std::vector<XdpCore> cores_;
  std::vector<XdpBlock> blocks_;
};

}  // namespace sojourn::packet
