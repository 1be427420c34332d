// The reading end of the rings that the XDP program fills, one for each core (xdp/layout.h).
#pragma once

#include <vector>

#include "packet/capture.h"
#include "packet/xdp/layout.h"

namespace sojourn::packet {

struct XdpMemory {
  XdpPool* pool = nullptr;
  std::span<XdpCore> cores;
  std::span<XdpBlock> blocks;
};

/// How many blocks let the reader stall for 100 ms, at the highest rate that is likely on a link of this speed.
[[nodiscard]] size_t xdp_blocks_for(std::optional<uint32_t> link_mbps, size_t cores);

class CoreRings {
 public:
  /// The memory must be all zeros, with no writer yet, and must outlive this.
  explicit CoreRings(XdpMemory memory);

  /// Appends some of the frames stamped up to `through`, in order of stamp. False if it left any of them.
  bool take(Nanos through, std::vector<Frame>& frames);
  /// Hands back the memory of all frames taken, which become invalid.
  void release();
  /// Frames that found no room since the last call.
  [[nodiscard]] uint64_t take_drops();

 private:
  struct Reader {
    uint64_t read = 0;
    uint64_t written = 0;  ///< When the core was last asked.
    XdpBlock* block = nullptr;
    uint32_t offset = 0;
  };
  /// A ring that has a frame to give.
  struct Turn {
    Nanos stamp{};
    Reader* reader = nullptr;
  };

  /// Only while it has one.
  [[nodiscard]] const XdpRecord& next_record(Reader& reader);

  XdpMemory memory_;
  std::vector<Reader> readers_;
  std::vector<Turn> turns_;
  std::vector<XdpBlock*> spent_;
  uint64_t blocks_freed_ = 0;
  uint64_t drops_ = 0;
};

}  // namespace sojourn::packet
