// Learns whether a tap sees each packet a second time, a little later, as a mirror of both sides of a queue does.
//
// A thin lane has too few samples to show that. The probe has all its lanes, and the packets that sampling passed over.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "batch/repeats.h"

namespace sojourn::batch {

/// As Header::copy_lag_us, it says that the tap may well make copies, but that too few packets show how.
inline constexpr Nanos longest_copy_lag = slot_length;

/// Serves one probe, slot after slot.
class CopyHabit {
 public:
  /// Takes the frames of the slot that lasts until `end`, in any order. Returns Header::copy_lag_us.
  [[nodiscard]] uint32_t learn(std::span<const packet::Sample> samples, std::span<const packet::Sample> unsampled,
                               Nanos end);

 private:
  /// The frames that had the same bytes.
  struct Frames {
    Nanos first = Nanos::max();
    Nanos last = Nanos::min();
    uint32_t count = 0;
    uint16_t flow = 0;
    packet::Direction direction{};
  };

  [[nodiscard]] Nanos lag_at(Nanos now) const;

  boost::unordered_flat_map<uint64_t, Frames> packets_;
  int skipped_bits_ = 0;  // In the last slot, one packet in 2 to this power was followed.
};

}  // namespace sojourn::batch
