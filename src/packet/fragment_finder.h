// Says which bytes of which datagram a fragment holds.
//
// A tunnel may cut up packets that are fragments already. The datagram that is measured is the inner one, so the
// tunnel's pieces are given as the bytes of it that they carry. Only the first piece says which datagram that is.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/dissect.h"
#include "packet/sampler.h"

namespace sojourn::packet {

/// Probes compare it, so it must never change.
[[nodiscard]] uint64_t name_of_datagram(const FlowKey& flow, uint32_t id);

// Fragments begin at multiples of 8, so the low bits of a piece's ends are free to say that a tunnel made the cut.
/// The cut is of a tunnel's packet.
[[nodiscard]] constexpr bool is_tunnels_cut(uint32_t offset) { return offset % 8 != 0; }
/// That packet holds a fragment, and the offset is in the inner datagram.
[[nodiscard]] constexpr bool is_cut_within_fragment(uint32_t offset) { return offset % 2 == 1; }

/// Among a batch's `outside_answers`, it counts the later pieces with no lane whose first the tap has not seen.
inline constexpr uint32_t orphans_end = 0;

/// For one tap.
class FragmentFinder {
 public:
  /// `split` is a fragment, and `innermost` is the same packet or one within it. `seen` has the stamp, the lane and the
  /// wrapping. What is appended last is of this frame. True if it is a later piece, whose first the tap has not seen.
  bool note(const IpPacket& split, const IpPacket& innermost, const FragmentFrame& seen, Nanos loss_wait,
            std::vector<FragmentFrame>& out);

 private:
  /// A datagram that is or may be a tunnel's, around a fragment.
  struct Wrapper {
    Nanos stamp{};
    std::optional<FragmentFrame> inner;
    uint32_t header_bytes = 0;  ///< Before the inner fragment's data.
    bool has_first = false;
    bool is_tunnel = false;
    boost::container::small_vector<uint32_t, 4> begins;  ///< Of the pieces seen, each once.
    uint32_t bytes_seen = 0;
    uint32_t bytes = UINT32_MAX;                             ///< Once the last piece has come.
    boost::container::small_vector<FragmentFrame, 1> early;  ///< Pieces that came before the first.

    [[nodiscard]] FragmentFrame carried_by(const FragmentFrame& piece, Nanos now);
  };

  Wrapper& wrapper_of(const FragmentFrame& piece, Nanos loss_wait);

  Nanos turned_at_{};
  // The older is dropped whole.
  boost::unordered_flat_map<uint64_t, Wrapper> newer_;
  boost::unordered_flat_map<uint64_t, Wrapper> older_;
};

}  // namespace sojourn::packet
