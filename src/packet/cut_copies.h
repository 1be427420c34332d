// A tap may hold one copy of a packet whole, and only the head of another. With no checksum to go by, the two would get
// different checks, and so pass for two packets.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/invariant.h"
#include "packet/sampler.h"

namespace sojourn::packet {

/// Where a sample's check comes from.
enum class CheckBasis : uint8_t {
  field,    ///< Any copy of the packet gives the same, however much of it is held.
  payload,  ///< It was computed from the whole packet, and a copy that is cut would give another.
  nothing   ///< The frame is cut, and its checksum is absent or unfinished.
};

/// Of what check_of() gives for the same arguments.
[[nodiscard]] inline CheckBasis basis_of(const IpPacket& packet, uint32_t udp_bytes) {
  // A frame that is cut within the bytes that count gives no sample.
  if (packet.length <= most_hashed_bytes || (packet.proto == protocol::udp && packet.held >= udp_bytes) ||
      has_finished_checksum(packet))
    return CheckBasis::field;
  return packet.held < packet.length ? CheckBasis::nothing : CheckBasis::payload;
}

/// For one tap. Give it the samples in order, once they have their digests.
class CutCopies {
 public:
  /// Gives it the check of an earlier sample, if all that may differ is how much of each was held.
  void reconcile(Sample& sample, CheckBasis basis) {
    if (basis != CheckBasis::field) follow(sample, basis == CheckBasis::payload);
  }

 private:
  struct Checks {
    uint16_t given = 0;
    std::optional<uint16_t> of_payload;
  };

  void follow(Sample& sample, bool is_whole);

  // By digest and flow. The newer take the place of the older at intervals.
  boost::unordered_flat_map<uint64_t, Checks> newer_;
  boost::unordered_flat_map<uint64_t, Checks> older_;
  int64_t period_ = 0;
};

}  // namespace sojourn::packet
