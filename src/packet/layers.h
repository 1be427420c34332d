#pragma once

#include <array>

#include "packet/dissect.h"

namespace sojourn::packet {

/// A frame's packet, and those inside it if it is a tunnel.
class Layers {
 public:
  [[nodiscard]] Found read_outermost(const Frame& frame) {
    end_ = find_packet(frame, packets_.front());
    depth_ = end_ == Found::ip ? 0 : -1;
    return end_;
  }

  /// Follows tunnels inwards, calling `visit` on each packet inside. True if one is cut off unseen.
  template <typename Visit>
  [[gnu::always_inline]] bool open_tunnels(Visit visit) {
    return open_tunnels(visit, [](const IpPacket&) { return false; });
  }
  /// The same, but it stops at a tunnel that `stays_shut`.
  template <typename Visit, typename StaysShut>
  [[gnu::always_inline]] bool open_tunnels(Visit visit, StaysShut stays_shut) {
    while (depth_ < deepest_tunnel && innermost().proto != protocol::tcp && !stays_shut(innermost())) {
      end_ = find_tunnelled(innermost(), packets_[depth_ + 1]);
      if (end_ != Found::ip) return end_ == Found::cut_short;
      visit(packets_[++depth_]);
    }
    return false;
  }

  [[nodiscard]] bool has_packet() const { return depth_ >= 0; }
  [[nodiscard]] const IpPacket& outermost() const { return packets_.front(); }
  [[nodiscard]] const IpPacket& innermost() const { return packets_[depth_]; }
  [[nodiscard]] bool is_tunnel() const { return depth_ > 0; }
  /// Those around the innermost packet.
  [[nodiscard]] std::span<const IpPacket> tunnels() const { return std::span(packets_).first(depth_); }
  /// What the last attempt to go further in found.
  [[nodiscard]] Found end() const { return end_; }
  /// If that is Found::unknown.
  [[nodiscard]] Obstacle obstacle() const { return packets_[depth_ + 1].obstacle; }

 private:
  /// Each is read in place. A copy would stall on what was just written in small pieces.
  std::array<IpPacket, deepest_tunnel + 1> packets_;
  int depth_ = 0;
  Found end_ = Found::not_ip;
};

}  // namespace sojourn::packet
