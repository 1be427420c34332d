// A tap may hold one copy of a packet whole, and only the head of another. With no checksum to go by, the two would get
// different checks, and so pass for two packets.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/invariant.h"
#include "packet/sampler.h"

namespace sojourn::packet {

/// Where a sample's check comes from.
struct CheckBasis {
  enum class Kind : uint8_t {
    same,         ///< Any copy of the packet gives the same, however much of it is held.
    payload,      ///< It was computed from the whole packet, and a copy that is cut would give another.
    nothing,      ///< The frame is cut, and its checksum is absent or unfinished.
    whole_frame,  ///< It was computed from the whole packet, and is the `field` unless that is wrong.
    field         ///< The frame is cut, and has a finished checksum.
  };

  Kind kind = Kind::same;
  uint16_t field = 0;  ///< For the last two.
};

/// What check_of() gives for the head of a packet that has a checksum.
[[nodiscard]] inline uint16_t check_when_cut(IpPacket packet) {
  packet.held = std::min<uint32_t>(packet.held, packet.length - 1);
  return check_of(packet, UINT32_MAX);
}

/// Of what check_of() gives for the same arguments.
[[nodiscard]] inline CheckBasis basis_of(const IpPacket& packet, uint32_t udp_bytes) {
  using enum CheckBasis::Kind;
  // A frame that is cut within the bytes that count gives no sample.
  if (packet.length <= most_hashed_bytes || (packet.proto == protocol::udp && packet.held >= udp_bytes)) return {};
  const bool is_cut = packet.held < packet.length;
  if (!has_finished_checksum(packet)) return {is_cut ? nothing : payload};
  return {is_cut ? field : whole_frame, check_when_cut(packet)};
}

/// For one tap. Give it the samples in order, once they have their digests.
class CutCopies {
 public:
  /// Gives it the check of an earlier sample, if all that may differ is how much of each was held.
  void reconcile(Sample& sample, CheckBasis basis) {
    using enum CheckBasis::Kind;
    if (basis.kind == payload || basis.kind == nothing) return follow(sample, basis.kind == payload);
    if (basis.kind == field ? !wrong_ones_.empty() : basis.kind == whole_frame && sample.check != basis.field)
      allow_for_a_wrong_checksum(sample, basis);
  }

 private:
  struct Checks {
    uint16_t given = 0;
    std::optional<uint16_t> of_payload;

    /// The check for a later sample that has these of its own. A whole one with another payload takes its place.
    uint16_t give(const Checks& later);
  };

  void follow(Sample& sample, bool is_whole);
  void allow_for_a_wrong_checksum(Sample& sample, CheckBasis basis);

  // By digest and flow. The newer take the place of the older at intervals.
  boost::unordered_flat_map<uint64_t, Checks> newer_;
  boost::unordered_flat_map<uint64_t, Checks> older_;
  int64_t period_ = 0;
  // By digest and field. It is empty unless a whole frame has lately had a wrong checksum.
  boost::unordered_flat_map<uint64_t, Checks> wrong_ones_;
  Nanos last_wrong_one_{};
};

}  // namespace sojourn::packet
