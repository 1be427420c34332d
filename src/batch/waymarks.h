// A direction's stream tally (packet/stream_tally.h) as a few of its packets passed. Every tap picks those with the
// smallest digests, so two taps' tallies can be compared at the same packets.
#pragma once

#include <boost/container/static_vector.hpp>

#include "base/bytes.h"
#include "packet/sampler.h"

namespace sojourn::batch {

struct Waymark {
  static constexpr int tally_bits = 40;

  uint16_t name = 0;   ///< Bits of the packet's core.
  uint64_t tally = 0;  ///< Before the packet. Only its low `tally_bits` are kept.

  bool operator==(const Waymark&) const = default;
};

/// Picks one slice's waymarks.
class WaymarkPicker {
 public:
  /// A witness may be given too.
  void offer(const packet::Sample& sample) {
    ++offered_;
    if (sample.digest < bar_) keep(sample);
  }
  /// In order of time. Empty if no TCP data has passed.
  [[nodiscard]] Bytes encode() const;

 private:
  static constexpr size_t most = 8;

  void keep(const packet::Sample& sample);

  size_t offered_ = 0;
  uint64_t bar_ = UINT64_MAX;
  boost::container::static_vector<const packet::Sample*, most + 1> smallest_;  // In order of digest.
};

/// Appends to `out`.
void decode_waymarks(ByteView bytes, std::vector<Waymark>& out);

}  // namespace sojourn::batch
