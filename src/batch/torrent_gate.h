// Under automatic rates a probe holds every packet of a slot until it seals it, which for a flow of millions of packets
// a second would take gigabytes. So a flow that alone has more than a batch could carry is thinned as it comes.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "batch/slice.h"

namespace sojourn::batch {

class TorrentGate {
 public:
  /// Thins the samples from index `first` on, which must span less than a batch. Those that are left have their flow's
  /// shed bits as `one_in_log2`, for AutoRates to go on from. The earliest and the latest that fail them stay too, so
  /// that every batch which lacks some of the flow learns of it.
  void thin(std::vector<packet::Sample>& samples, size_t first, size_t budget_bytes);

 private:
  Nanos since_{};
  boost::unordered_flat_map<uint64_t, uint64_t> packets_;  // Since then, by rate_hash().
};

}  // namespace sojourn::batch
