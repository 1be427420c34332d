// Catches a tap that misses frames, by TCP acknowledgements of data that it never saw (journal/caught-taps.md).
//
// The matcher needs a second tap to have seen the missed packet, unchanged and on the lane that it is judging. This
// needs none, so it speaks for all of a tap's lanes, behind a NAT and at a site with one probe. It holds only for a tap
// with no partner, which the data could have passed instead.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/dissect.h"

namespace sojourn::probe {

class AckAudit {
 public:
  /// `frames` follow those of the last call. Appends the times for which the tap cannot vouch, by the frames' stamps.
  void follow(std::span<const packet::Frame> frames, std::vector<packet::Impairment>& out);
  /// Frames are known to be missing here, so the next ones prove nothing against the last.
  void start_over() { streams_.clear(); }

 private:
  /// One direction of a connection.
  struct Stream {
    uint32_t next = 0;   ///< The byte after the last that was seen.
    uint32_t ahead = 0;  ///< How far past that the receiver has acknowledged.
    uint32_t in_order = 0;
  };

  /// Whether it shows that a segment before it was missed.
  bool take(const packet::IpPacket& packet);

  boost::unordered_flat_map<FlowKey, Stream> streams_;
  Nanos round_began_ = Nanos::min();
  size_t frames_left_ = 0;
  std::optional<uint64_t> since_miss_;  // Segments that came in order.
};

}  // namespace sojourn::probe
